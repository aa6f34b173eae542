#include <gtest/gtest.h>

#include "coordinator/placement/server_loads.h"
#include "coordinator/state/state_machine.h"
#include "coordinator/test_messages.h"
#include "protocol/name_digest.h"

namespace epochstore::coordinator {
namespace {

class NameDigestTest : public ::testing::Test {
 protected:
  NameDigestTest() {
    stored::Command format;
    *format.mutable_format() = *make_initial_map(make_cluster(3, 1));
    apply_command(format);
    apply_request(parse_text("create_container <name: 'ocean'>"));
  }

  void apply_command(const stored::Command& command) {
    Changes changes;
    EXPECT_THAT(state_.apply_command(command, 1, changes), is_ok());
    state_ = *StateMachine::restore_snapshot(save_snapshot(state_));
  }
  void apply_request(const wire::Message& request) {
    apply_command(make_request_command({}, request));
  }
  void commit_epoch(EpochNumber epoch, std::string_view name_change) {
    apply_request(make_join(epoch));
    apply_request(make_finish(epoch));
    apply_command(parse_text<stored::Command>(
        "commit_epoch <container: 1 epoch: {} base_epoch: {} name_change <{}>>", epoch, epoch - 1,
        name_change));
    apply_command(
        parse_text<stored::Command>("record_publication <container: 1 epoch: {}>", epoch));
  }
  void record_digest(EpochNumber epoch, uint64_t sum) {
    apply_request(parse_text("record_name_digest <container: 1 epoch: {} sum: {}>", epoch, sum));
  }
  // Leaves the state that an upgrade produces.
  void clear_digests() {
    stored::Snapshot snapshot;
    ASSERT_TRUE(snapshot.ParseFromString(save_snapshot(state_)));
    snapshot.mutable_containers(0)->mutable_info()->clear_name_digests();
    state_ = *StateMachine::restore_snapshot(snapshot.SerializeAsString());
  }

  wire::ContainerInfo get_info() const {
    return state_.get_containers().at(1).describe_container();
  }
  std::string describe_digest(EpochNumber epoch) const {
    const wire::ContainerInfo info = get_info();
    const wire::NameDigest* const digest = find_name_digest(info, epoch);
    if (digest == nullptr) return "unknown";
    return fmt::format("sum {}, assumed from {}", digest->sum(), digest->first_assumed_epoch());
  }

  StateMachine state_;
};

TEST_F(NameDigestTest, KeepsTheDigestsOfRetainedEpochsOnly) {
  EXPECT_FALSE(lacks_name_digest(get_info()));
  commit_epoch(1, "sum: 5");
  commit_epoch(2, "");
  apply_request(make_acquire(11));
  for (EpochNumber epoch = 3; epoch <= 50; ++epoch) commit_epoch(epoch, "sum: 1");
  EXPECT_EQ(describe_digest(2), "sum 5, assumed from 0");
  EXPECT_EQ(describe_digest(3), "unknown");
  EXPECT_EQ(describe_digest(49), "sum 52, assumed from 0");
  EXPECT_LE(get_info().name_digests_size(), 4);
}

TEST_F(NameDigestTest, FirstAssumptionHoldsUntilACompleteListing) {
  commit_epoch(1, "sum: 5");
  commit_epoch(2, "is_assumed: true");
  EXPECT_EQ(describe_digest(1), "sum 5, assumed from 0");
  commit_epoch(3, "sum: 1 is_assumed: true");
  EXPECT_EQ(describe_digest(3), "sum 6, assumed from 2");
  record_digest(3, 9);
  EXPECT_EQ(describe_digest(2), "sum 5, assumed from 2");
  EXPECT_EQ(describe_digest(3), "sum 9, assumed from 0");
}

TEST_F(NameDigestTest, ListingSetsAnUnknownSumUnlessALaterEpochHasChangedTheNames) {
  commit_epoch(1, "sum: 5");
  clear_digests();
  commit_epoch(2, "sum: 1");
  record_digest(1, 5);
  record_digest(7, 5);
  EXPECT_TRUE(lacks_name_digest(get_info()));
  EXPECT_EQ(describe_digest(2), "unknown");
  commit_epoch(3, "");
  record_digest(2, 6);
  EXPECT_FALSE(lacks_name_digest(get_info()));
  commit_epoch(4, "sum: 2");
  EXPECT_EQ(describe_digest(3), "sum 6, assumed from 0");
  EXPECT_EQ(describe_digest(4), "sum 8, assumed from 0");
}

}  // namespace
}  // namespace epochstore::coordinator
