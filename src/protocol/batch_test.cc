#include "protocol/batch.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace epochstore {
namespace {

const BatchHeader kHeader{ContainerId(7), 300, GroupId(9), {20'000, 0xfeedULL << 40, 3}};

Batch build_batch(const Record& record) {
  BatchBuilder builder;
  builder.add_record(record);
  return builder.finish(kHeader);
}

RC_GTEST_PROP(Batch, RecordsRoundTrip, ()) {
  const auto pairs = *rc::gen::nonEmpty<std::vector<std::pair<std::string, std::string>>>();
  BatchBuilder builder;
  for (size_t index = 0; index < pairs.size(); ++index) {
    builder.add_record({.kind = RecordKind::kPut,
                        .object = {0, index / 3},
                        .key = pairs[index].first,
                        .order = {.sequence = 100 * index},
                        .payload = pairs[index].second});
  }
  const Batch built = builder.finish(kHeader);
  RC_ASSERT(builder.is_empty());

  const auto batches = *decode_batches(concatenate_buffers({built.bytes, built.bytes}));
  RC_ASSERT(batches.size() == 2U);
  RC_ASSERT(batches[1].hash == built.hash);
  RC_ASSERT(batches[1].header.key == kHeader.key);
  RecordReader reader(batches[1]);
  for (size_t index = 0; index < pairs.size(); ++index) {
    RC_ASSERT(reader.read_next());
    const Record& record = reader.get_record();
    RC_ASSERT((record.object == ObjectId{0, index / 3}));
    RC_ASSERT((record.order == OrderKey{300, 20'000, 100 * index}));
    RC_ASSERT(std::string(record.key) == pairs[index].first);
    RC_ASSERT(std::string(record.payload) == pairs[index].second);
  }
  RC_ASSERT_FALSE(reader.read_next());
}

TEST(Batch, DetectsEveryBitFlipAndTruncation) {
  const Batch batch = build_batch({.kind = RecordKind::kPut, .key = "key", .payload = "value"});
  for (size_t bit = 0; bit < 8 * batch.bytes.size(); ++bit) {
    std::string damaged(batch.bytes.view());
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    EXPECT_FALSE(decode_batch(Buffer::copy_from(damaged)).is_ok()) << bit;
    EXPECT_FALSE(decode_batch(batch.bytes.slice(0, bit / 8)).is_ok()) << bit;
  }
}

TEST(Batch, RefusesPayloadThatDoesNotMatchItsRegion) {
  const std::string region = encode_region({{0, 4}});
  EXPECT_TRUE(decode_batch(build_batch({.region = region, .payload = "four"}).bytes).is_ok());
  EXPECT_FALSE(decode_batch(build_batch({.region = region, .payload = "fives"}).bytes).is_ok());
}

}  // namespace
}  // namespace epochstore
