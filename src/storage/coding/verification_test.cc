// The summaries that `epochstore verify` compares, for coded records.
#include "storage/coding/test_coded_store.h"

namespace epochstore::storage::testing {
namespace {

class VerificationTest : public CodedStoreTest {
 protected:
  VerificationTest() { start_group(4); }

  Result<ViewSummary> compute_summary(TestMember& member, const FetchPolicy& policy) {
    const std::shared_ptr<View> view = member.store->open_view(kReplica, epoch_, policy);
    return simulation_.run_task(view->compute_summary());
  }
  Digest compute_local_digest(TestMember& member) {
    return compute_summary(member, {.is_local_only = true})->digest;
  }
};

TEST_F(VerificationTest, LocalSummariesAgreeWithoutAnyFetch) {
  commit_epoch({make_write(0, 0, generate_bytes(random_, 50'000)), make_write(0, 700, "later"),
                make_put(0, generate_bytes(random_, 5000)), make_put(1, "whole")});
  for (const auto& member : members_) {
    const Result<ViewSummary> summary = compute_summary(*member, {.is_local_only = true});
    EXPECT_TRUE(summary->has_descriptors);
    EXPECT_NEAR(summary->byte_count, 55'000 / 4.0, 2 * kCellBytes);
    EXPECT_EQ(summary->digest, compute_local_digest(*members_[0]));
  }
  EXPECT_EQ(count_calls(), 0);
}

TEST_F(VerificationTest, LocalSummariesDifferInDataAndInVisibleBytes) {
  const OwnedRecord write = make_write(0, 0, generate_bytes(random_, 50'000));
  const OwnedRecord punch{RecordKind::kPunch, kObject, write.key, encode_region({{10, 10}})};
  const std::vector<std::vector<OwnedRecord>> variants{
      {write}, {write, punch}, {make_write(0, 0, generate_bytes(random_, 50'000))}};
  for (uint32_t slot = 0; slot < variants.size(); ++slot) {
    const std::vector<Batch> batches = make_epoch(variants[slot])[slot];
    ASSERT_TRUE(members_[slot]->store.commit_batches(kReplica, 1, batches).is_ok());
  }
  epoch_ = 1;
  EXPECT_NE(compute_local_digest(*members_[0]), compute_local_digest(*members_[1]));
  EXPECT_NE(compute_local_digest(*members_[0]), compute_local_digest(*members_[2]));
}

TEST_F(VerificationTest, WrongParityIsFoundAlthoughItsChecksumMatches) {
  commit_epoch({make_write(0, 0, generate_bytes(random_, 50'000))});
  EXPECT_TRUE(compute_summary(get_owner(0), {.verifies_parity = true}).is_ok());
  coding_.corrupts_parity = true;
  // All of it is in the first data fragment.
  commit_epoch({make_write(0, 0, generate_bytes(random_, kCellBytes))});
  EXPECT_TRUE(compute_summary(get_owner(0), {}).is_ok());
  EXPECT_EQ(compute_summary(get_owner(0), {.verifies_parity = true}).status().code(),
            ErrorCode::kCorruption);
}

}  // namespace
}  // namespace epochstore::storage::testing
