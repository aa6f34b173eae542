#include "coordinator/test_cluster.h"

namespace epochstore::coordinator {
namespace {

using RegistrationTest = ClusterTest;

TEST_F(RegistrationTest, LateRegistrationOfADeadProcessDoesNotReplaceTheLiveOne) {
  start_cluster(3, 1);
  const uint32_t leader = find_leader();
  const auto late_channel = connect_coordinator(leader);
  const auto live_channel = connect_coordinator(leader);
  const auto start_registration = [this](Channel& channel, std::string_view fields) {
    auto call = start_call(
        channel, parse_text("requires_leader: true register_server <server: 0 {}>", fields));
    simulation_.run_for(std::chrono::milliseconds(20));
    return call;
  };
  // Without its followers, the leader proposes the second before it has applied the first.
  for (const uint32_t offset : {1, 2}) nodes_[(leader + offset) % kCoordinatorCount]->pause();
  const Completion<Response> late = start_registration(*late_channel, "start_nonce: 1");
  Completion<Response> live =
      start_registration(*live_channel, "start_nonce: 2 previous_incarnation: 1");
  for (const uint32_t offset : {1, 2}) nodes_[(leader + offset) % kCoordinatorCount]->resume();
  EXPECT_THAT(simulation_.run_task(std::move(live)), is_ok());
}

TEST_F(RegistrationTest, FollowerWithoutALeaderRefusesToRelayAndKeepsTheConnection) {
  start_cluster(3, 1);
  const uint32_t leader = find_leader();
  const auto channel = connect_coordinator((leader + 1) % kCoordinatorCount);
  for (const uint32_t offset : {0, 2}) stop_coordinator((leader + offset) % kCoordinatorCount);
  simulation_.run_for(std::chrono::seconds(5));
  EXPECT_THAT(call_coordinator(*channel, parse_text("register_server <server: 0 start_nonce: 1>")),
              has_code(ErrorCode::kNotLeader));
  simulation_.run_for(std::chrono::seconds(5));
  EXPECT_FALSE(channel->is_closed());
}

}  // namespace
}  // namespace epochstore::coordinator
