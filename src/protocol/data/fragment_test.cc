#include "protocol/data/fragment.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace epochstore {
namespace {

TEST(FragmentTest, AnyTwoDistinctFragmentsYieldTheBatch) {
  EXPECT_TRUE(rc::check([] {
    const auto value = *rc::gen::container<std::string>(*rc::gen::inRange<size_t>(1024, 3000),
                                                        rc::gen::arbitrary<char>());
    BatchBuilder builder;
    builder.add_record(
        {.kind = RecordKind::kPut, .object = {5, 5}, .key = "key", .payload = value});
    const Batch batch = builder.finish({ContainerId(1), 2, GroupId(3), {4, 5, 6}});
    const auto fragments = split_batch(batch.bytes).value();
    for (const Batch& first : fragments) {
      RC_ASSERT(get_digest_hash(first) == batch.hash);
      for (const Batch& second : fragments) {
        const Result<Batch> joined = join_fragments(first, second);
        RC_ASSERT(joined.is_ok() == (&first != &second));
        if (joined.is_ok()) RC_ASSERT(joined->encoding == batch.encoding);
      }
    }
  }));
}

}  // namespace
}  // namespace epochstore
