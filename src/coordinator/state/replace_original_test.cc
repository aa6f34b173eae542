#include <gtest/gtest.h>

#include "coordinator/placement/server_loads.h"
#include "coordinator/state/state_machine.h"
#include "coordinator/test_messages.h"

namespace epochstore::coordinator {
namespace {

constexpr uint64_t kOriginal = 1;
constexpr uint64_t kCopy = 2;

class ReplaceOriginalTest : public ::testing::Test {
 protected:
  ReplaceOriginalTest() {
    stored::Command format;
    *format.mutable_format() = *make_initial_map(make_cluster(3, 1));
    EXPECT_THAT(apply_command(format), is_ok());
    expect_success(parse_text("create_container <name: 'ocean'>"));
    expect_success(parse_text("issue_credential <container: 1 can_write: true>"));
    commit_epoch(kOriginal, 1);
    expect_success(parse_text("create_named_snapshot <container: 1 name: 'first'>"));
    commit_epoch(kOriginal, 2);
    expect_success(
        parse_text("create_container <name: 'copy' original_id: 1 settings <retain_count: 9>>"));
  }

  Reply apply_command(const stored::Command& command) {
    Changes changes;
    Reply reply = state_.apply_command(command, ++unix_ms_, changes);
    state_ = *StateMachine::restore_snapshot(save_snapshot(state_));
    return reply;
  }
  void expect_success(const wire::Message& request) {
    EXPECT_THAT(apply_command(make_request_command({}, request)), is_ok());
  }
  void join_epoch(uint64_t container, EpochNumber epoch) {
    wire::Message join = make_join(epoch);
    join.mutable_join_epoch()->set_container(container);
    expect_success(join);
  }
  void commit_epoch(uint64_t container, EpochNumber epoch) {
    join_epoch(container, epoch);
    wire::Message finish = make_finish(epoch);
    finish.mutable_finish_epoch()->set_container(container);
    expect_success(finish);
    const EpochNumber base_epoch = state_.get_containers().at(container).get_committed_epoch();
    EXPECT_THAT(
        apply_command(parse_text<stored::Command>(
            "commit_epoch <container: {} epoch: {} base_epoch: {}>", container, epoch, base_epoch)),
        is_ok());
    EXPECT_THAT(apply_command(parse_text<stored::Command>(
                    "record_publication <container: {} epoch: {}>", container, epoch)),
                is_ok());
  }
  ErrorCode replace_original() {
    const wire::Message request = parse_text("replace_original <container: 2>");
    return apply_command(make_request_command({}, request)).status().code();
  }
  ErrorCode authorize_query(uint64_t container) const {
    const Principal principal{Access::kReadWrite, ContainerId(kOriginal), 1};
    return state_
        .authorize_request(principal, parse_text("get_container <container: {}>", container))
        .code();
  }

  StateMachine state_;
  uint64_t unix_ms_ = 0;
};

TEST_F(ReplaceOriginalTest, CopyTakesOverTheControlState) {
  const stored::Container expected = state_.get_containers().at(kOriginal).save_state();
  commit_epoch(kCopy, 1);
  commit_epoch(kCopy, 2);
  EXPECT_EQ(authorize_query(kCopy), ErrorCode::kPermissionDenied);
  ASSERT_EQ(replace_original(), ErrorCode::kOk);

  ASSERT_EQ(state_.get_containers().size(), 1);
  const Container& container = **state_.get_container_by_name("ocean");
  EXPECT_EQ(container.get_id(), kCopy);
  EXPECT_EQ(container.save_state().retention().DebugString(), expected.retention().DebugString());
  EXPECT_EQ(container.get_settings().retain_count(), 2);
  EXPECT_EQ(authorize_query(kCopy), ErrorCode::kOk);
  EXPECT_EQ(replace_original(), ErrorCode::kNotFound);

  expect_success(parse_text("revoke_credential <credential: 1>"));
  EXPECT_EQ(authorize_query(kCopy), ErrorCode::kPermissionDenied);
}

TEST_F(ReplaceOriginalTest, RefusesAPinnedCopy) {
  commit_epoch(kCopy, 1);
  commit_epoch(kCopy, 2);
  expect_success(parse_text("acquire_pin <container: 2 pin: 9 holder <client_id: 7>>"));
  EXPECT_EQ(replace_original(), ErrorCode::kConflict);
}

TEST_F(ReplaceOriginalTest, RefusesACopyWithoutTheNewestEpoch) {
  commit_epoch(kCopy, 1);
  EXPECT_EQ(replace_original(), ErrorCode::kConflict);
}

TEST_F(ReplaceOriginalTest, RefusesACopyWithoutAnOlderRetainedEpoch) {
  commit_epoch(kCopy, 2);
  EXPECT_EQ(replace_original(), ErrorCode::kConflict);
}

TEST_F(ReplaceOriginalTest, RefusesWhileTheOriginalHasAnOpenEpoch) {
  commit_epoch(kCopy, 1);
  commit_epoch(kCopy, 2);
  join_epoch(kOriginal, 3);
  EXPECT_EQ(replace_original(), ErrorCode::kConflict);
}

TEST_F(ReplaceOriginalTest, DeletingTheOriginalDeletesItsUnfinishedCopy) {
  expect_success(parse_text("delete_container <container: 1 force: true>"));
  EXPECT_TRUE(state_.get_containers().empty());
}

TEST_F(ReplaceOriginalTest, DeletionOfTheCopyIsRefusedOnceItHasReplacedTheOriginal) {
  commit_epoch(kCopy, 1);
  commit_epoch(kCopy, 2);
  ASSERT_EQ(replace_original(), ErrorCode::kOk);
  const wire::Message deletion =
      parse_text("delete_container <container: 2 force: true expected_name: 'copy'>");
  EXPECT_THAT(apply_command(make_request_command({}, deletion)), has_code(ErrorCode::kConflict));
  EXPECT_THAT(state_.get_container_by_name("ocean"), is_ok());
}

}  // namespace
}  // namespace epochstore::coordinator
