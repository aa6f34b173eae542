#include <gtest/gtest.h>

#include "coordinator/state/request_traits.h"
#include "coordinator/state/state_machine.h"
#include "coordinator/test_messages.h"
#include "protocol/rpc/call_sequencer.h"

namespace epochstore::coordinator {
namespace {

using enum ErrorCode;

constexpr std::string_view kCreateName = "create_named_snapshot <container: 1 name: 'best'>";
constexpr std::string_view kDeleteName = "delete_named_snapshot <container: 1 name: 'best'>";

class CallTableTest : public ::testing::Test {
 protected:
  CallTableTest() {
    EXPECT_THAT(apply_request(parse_text("create_container <name: 'ocean'>")), is_ok());
    Changes changes;
    state_.apply_entry(parse_text<stored::LogEntry>("leadership: 1"), changes);
  }

  // The caller's earlier calls have ended.
  wire::Message begin_call(std::string_view text, uint64_t caller = 1) {
    wire::Message request =
        parse_text("{0} call <caller: {1} sequence: {2} first_pending_sequence: {2}>", text, caller,
                   ++sequence_);
    *request.mutable_call()->mutable_position() = state_.get_position();
    return request;
  }
  Reply apply_request(const wire::Message& request, const Principal& principal = {}) {
    Changes changes;
    return state_.apply_command(make_request_command(principal, request), 1000, changes);
  }
  void reload_state() { state_ = *StateMachine::restore_snapshot(save_snapshot(state_)); }
  bool has_name() const {
    return !state_.get_containers().at(1).get_retention().get_named_snapshots().empty();
  }

  StateMachine state_;
  uint64_t sequence_ = 0;
};

TEST_F(CallTableTest, PendingCallKeepsItsResult) {
  const wire::Message deletion = begin_call(kDeleteName);
  const wire::Message creation = begin_call(kCreateName, /*caller=*/2);
  for (int copy = 0; copy < 2; ++copy) {
    EXPECT_THAT(apply_request(deletion), has_code(kNotFound));
    EXPECT_THAT(apply_request(creation), is_ok());
    reload_state();
  }
}

TEST_F(CallTableTest, CallThatTimedOutDoesNotFollowALaterOne) {
  const wire::Message deletion = begin_call(kDeleteName);
  ASSERT_THAT(apply_request(begin_call(kCreateName)), is_ok());
  reload_state();
  EXPECT_THAT(apply_request(deletion), has_code(kFenced));
  EXPECT_TRUE(has_name());
}

TEST_F(CallTableTest, CredentialEndsNoCallOfAnother) {
  const wire::Message creation = begin_call(kCreateName);
  ASSERT_THAT(apply_request(begin_call("end_calls <>"), {Access::kReadOnly, ContainerId(1), 1}),
              is_ok());
  EXPECT_THAT(apply_request(creation), is_ok());
}

TEST_F(CallTableTest, CallOfAForgottenCallerNeverApplies) {
  const wire::Message deletion = begin_call(kDeleteName);
  ASSERT_THAT(apply_request(deletion), has_code(kNotFound));
  state_.advance_uptime(CallTable::kRetentionMs + 1);
  for (uint64_t index = 0; index <= CallTable::kMinCallerCount; ++index) {
    ASSERT_THAT(apply_request(begin_call("end_calls <>", 2 + index)), is_ok());
  }
  ASSERT_TRUE(apply_request(begin_call(kCreateName, /*caller=*/2))->has_pin_info());
  reload_state();
  EXPECT_TRUE(apply_request(deletion)->has_call_forgotten());
  EXPECT_TRUE(has_name());
}

TEST_F(CallTableTest, CallOfAnotherLogNeverApplies) {
  for (const char* position : {"log_id: 3", "log_id: 1 call_count: 1000"}) {
    wire::Message creation = begin_call(kCreateName);
    *creation.mutable_call()->mutable_position() = parse_text<wire::LogPosition>("{}", position);
    EXPECT_TRUE(apply_request(creation)->has_call_forgotten()) << position;
  }
  EXPECT_FALSE(has_name());
}

TEST(CallIdentityTest, EveryLoggedRequestNeedsAPositionOrIsHarmless) {
  const auto* bodies = wire::Message::descriptor()->FindOneofByName("body");
  for (int index = 0; index < bodies->field_count(); ++index) {
    if (!bodies->field(index)->message_type()) continue;
    wire::Message request;
    wire::Message::GetReflection()->MutableMessage(&request, bodies->field(index));
    const bool is_harmless = request.has_check_conflict() || request.has_finish_epoch() ||
                             request.has_release_pin() || request.has_end_calls();
    const auto traits = get_request_traits(request);
    EXPECT_EQ(needs_log_position(request), traits && traits->is_logged && !is_harmless)
        << request.ShortDebugString();
  }
}

}  // namespace
}  // namespace epochstore::coordinator
