// The end of credentials and of snapshot locks.
#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using namespace std::chrono_literals;
using enum ErrorCode;

class CredentialEndTest : public ClusterTest {
 protected:
  CredentialEndTest() { start_cluster(3, 3); }

  Principal issue_credential(std::string_view fields) {
    const wire::CredentialInfo info =
        call_leader(parse_text("issue_credential <{}>", fields))->message.credential_info();
    const Access access = info.can_write() ? Access::kReadWrite : Access::kReadOnly;
    return {info.is_monitor() ? Access::kMonitor : access, ContainerId(info.container()),
            info.id()};
  }

  Response call_as(const Principal& principal, wire::Message request) {
    return simulation_.run_task(start_call(*connect_client(principal), std::move(request)));
  }

  void revoke_credential(const Principal& principal) {
    expect_success(parse_text("revoke_credential <credential: {}>", principal.credential_id));
  }

  void shift_coordinator_clocks(Duration offset) {
    for (simulation::SimulatedNode* node : nodes_) node->shift_wall_clock(offset);
    simulation_.run_for(2s);
  }

  // Fills the limit of 262,144 listed containers, except for `free_count` entries.
  void issue_large_credentials(std::string_view fields, int free_count) {
    constexpr int kContainerCount = 512;
    for (int id = 2; id <= kContainerCount; ++id)
      expect_success(parse_text("create_container <name: 'container-{}' group_count: 1>", id));
    for (int count = (1 << 18) - free_count; count > 0; count -= kContainerCount) {
      wire::Message request = parse_text("issue_credential <container: 1 {}>", fields);
      for (int id = 2; id <= std::min(count, kContainerCount); ++id)
        request.mutable_issue_credential()->add_other_containers(id);
      expect_success(std::move(request));
    }
  }

  const wire::Message query_ = parse_text("get_container <container: 1>");
  const wire::Message deletion_ = parse_text("delete_named_snapshot <container: 1 name: 'paper'>");
};

TEST_F(CredentialEndTest, HolderReleasesOnlyItsOwnPinsAfterTheEnd) {
  const Principal revoked = issue_credential("container: 1");
  const Principal expired = issue_credential("container: 1 can_write: true lifetime_ms: 5000");
  EXPECT_THAT(call_as(revoked, make_acquire(1)), is_ok());
  EXPECT_THAT(call_as(expired, make_acquire(2)), is_ok());
  revoke_credential(revoked);
  simulation_.run_for(6s);
  EXPECT_THAT(call_as(revoked, make_release(2)), has_code(kPermissionDenied));
  EXPECT_THAT(call_as(expired, make_acquire(3)), has_code(kPermissionDenied));
  EXPECT_THAT(call_as(revoked, make_release(1)), is_ok());
  EXPECT_THAT(call_as(expired, parse_text("prune_pins <container: 1 pins: 2>")), is_ok());
  // It could end another credential's run.
  EXPECT_THAT(call_as(expired, parse_text("end_run <container: 1>")), has_code(kPermissionDenied));
  expect_success(parse_text("delete_container <container: 1>"));
}

TEST_F(CredentialEndTest, CorrectedClockRestoresACredentialUnlessItIsRevoked) {
  const Principal job = issue_credential("container: 1 can_write: true lifetime_ms: 60000");
  const Principal revoked = issue_credential("container: 1 lifetime_ms: 60000");
  shift_coordinator_clocks(48h);
  EXPECT_THAT(call_as(job, query_), has_code(kPermissionDenied));
  revoke_credential(revoked);
  shift_coordinator_clocks(-48h);
  EXPECT_THAT(call_as(job, make_join(1)), is_ok());
  EXPECT_THAT(call_as(revoked, query_), has_code(kPermissionDenied));
  simulation_.run_for(60s);
  EXPECT_THAT(call_as(job, query_), has_code(kPermissionDenied));
}

TEST_F(CredentialEndTest, EndedCredentialsMakeRoomAndStayEnded) {
  const Principal holder = issue_credential("container: 1");
  const Principal reader = issue_credential("container: 1");
  const Principal monitor = issue_credential("is_monitor: true");
  const Principal valid = issue_credential("container: 1");
  EXPECT_THAT(call_as(holder, make_acquire(1)), is_ok());
  issue_large_credentials("lifetime_ms: 3600000", /*free_count=*/3);
  for (const Principal& principal : {holder, monitor, reader}) revoke_credential(principal);
  const wire::Message request = parse_text("issue_credential <container: 1 other_containers: 2>");
  EXPECT_THAT(call_leader(request), has_code(kLimitExceeded));
  simulation_.run_for(5s);
  shift_coordinator_clocks(1h);
  expect_success(request);
  const wire::CredentialList list =
      call_leader(parse_text("list_credentials <>"))->message.credential_list();
  EXPECT_EQ(list.credentials_size(), 514);  // Revoked ones go first, and then one expired one.
  for (const Principal& principal : {holder, monitor, reader})
    EXPECT_THAT(call_as(principal, query_), has_code(kPermissionDenied));
  EXPECT_THAT(call_as(valid, query_), is_ok());
  EXPECT_THAT(call_as(holder, make_release(1)), is_ok());
}

TEST_F(CredentialEndTest, JumpOfTheLeadersClockEndsNoLock) {
  expect_success(parse_text("create_named_snapshot <container: 1 name: 'paper'>"));
  expect_success(parse_text("lock_named_snapshot <container: 1 name: 'paper' duration_ms: 60000>"));
  shift_coordinator_clocks(48h);
  EXPECT_THAT(call_leader(deletion_), has_code(kPermissionDenied));
  EXPECT_THAT(call_leader(parse_text("delete_container <container: 1 force: true>")),
              has_code(kPermissionDenied));
  simulation_.run_for(60s);
  expect_success(deletion_);
}

TEST_F(CredentialEndTest, LockLastsItsDurationIfTheLeadersClockWasBehind) {
  expect_success(parse_text("create_named_snapshot <container: 1 name: 'paper'>"));
  shift_coordinator_clocks(-48h);
  expect_success(parse_text("lock_named_snapshot <container: 1 name: 'paper' duration_ms: 60000>"));
  shift_coordinator_clocks(48h);
  EXPECT_THAT(call_leader(deletion_), has_code(kPermissionDenied));
  servers_[0]->get_node().shift_wall_clock(-48h);  // One server extends no lock.
  simulation_.run_for(60s);
  expect_success(deletion_);
}

}  // namespace
}  // namespace epochstore::coordinator
