// A slow server beside a rack that fails, is rebuilt or returns. Writers must give up only one
// member of each group, or else the commit waits for repairs.
#include <gmock/gmock.h>

#include "tests/flow_control/link_fixture.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

// It may wait for a third copy. The repair of a second member takes 7 to 15 s.
constexpr double kMaxCommitSeconds = 3;

class SkippedMemberTest : public LinkFixture {
 protected:
  // Each server is a rack, and server 1 is slow. A healthy checkpoint takes `link_seconds`.
  void start_racks(uint64_t slow_percent, const std::string& code = "8+2",
                   double link_seconds = 8) {
    constexpr uint64_t kServerMbit = 32;
    const bool is_coded = code == "8+2";
    const uint32_t server_count = is_coded ? 12 : 6;
    const double rate = convert_to_rate(kServerMbit * server_count) / (is_coded ? 1.33 : 3);
    container_options_.code = code;
    start_cluster({.server_count = server_count,
                   .writer_count = 12,
                   .server_mbit = kServerMbit,
                   .epoch_bytes = static_cast<uint64_t>(link_seconds * rate),
                   .chunk_bytes = 50'000,
                   .host_rate_percents = {100, slow_percent}});
  }

  void schedule_action(Duration delay, Callback<> action) {
    timers_.push_back(client_nodes_.back()->start_timer(delay, std::move(action)));
  }

  void schedule_outage(Duration start_delay, Duration end_delay) {
    schedule_action(start_delay, [this] { server_nodes_[3]->pause(); });
    schedule_action(end_delay, [this] { server_nodes_[3]->resume(); });
  }

  void schedule_leader_change(Duration delay) {
    schedule_action(delay, [this] {
      (*std::ranges::max_element(coordinator_nodes_, {}, [](simulation::SimulatedNode* node) {
        return node->get_metrics().get_series("slow_servers_total");
      }))->pause();
    });
  }

  CheckpointResult run_and_print_checkpoint() {
    const CheckpointResult result = run_checkpoint();
    fmt::print("{:.1f} s, commit {:.1f} s; in all {} repaired batches\n", result.seconds,
               result.commit_seconds, sum_metric("repaired_batches_total"));
    return result;
  }

  std::vector<std::string> list_problem_kinds() {
    const Response response = call_leader("get_cluster_status <>");
    std::vector<std::string> kinds;
    for (const wire::Problem& problem : response->message.cluster_status().problems()) {
      kinds.push_back(problem.kind());
    }
    return kinds;
  }

  std::vector<std::unique_ptr<Timer>> timers_;
};

TEST_F(SkippedMemberTest, ReturningRackRemainsTheOmittedMember) {
  start_racks(30);
  schedule_outage(0s, 10s);
  EXPECT_LT(run_and_print_checkpoint().commit_seconds, kMaxCommitSeconds);
}

TEST_F(SkippedMemberTest, RackThatFailsAfterTheVerdictBecomesTheOmittedMember) {
  start_racks(45, "8+2", /*link_seconds=*/14);
  schedule_outage(7s, 16s);
  EXPECT_LT(run_and_print_checkpoint().commit_seconds, kMaxCommitSeconds);
}

TEST_F(SkippedMemberTest, ChoiceSurvivesTheCommitsOfAnotherContainer) {
  start_racks(45, "8+2", /*link_seconds=*/14);
  start_periodic_job();
  schedule_outage(0s, 7s);
  EXPECT_LT(run_and_print_checkpoint().commit_seconds, kMaxCommitSeconds);
}

TEST_F(SkippedMemberTest, ChoiceOfAFailedMemberSurvivesALeaderChange) {
  start_racks(45, "8+2", /*link_seconds=*/14);
  schedule_outage(0s, 7s);
  schedule_leader_change(8s);
  EXPECT_LT(run_and_print_checkpoint().commit_seconds, kMaxCommitSeconds);
}

// Waiting for the slow server takes 27 s.
TEST_F(SkippedMemberTest, ChoiceOfASlowServerSurvivesALeaderChange) {
  start_racks(30);
  schedule_leader_change(7s);
  EXPECT_LT(run_and_print_checkpoint().seconds, 11);
}

TEST_F(SkippedMemberTest, MemberThatSomeWritersCannotReachIsTheOmittedMember) {
  start_racks(45);
  for (const auto* const node : std::span(client_nodes_).first(6)) {
    simulation_.get_network().damage_large_frames(node->get_host(), server_nodes_[3]->get_host(),
                                                  1);
  }
  EXPECT_LT(run_and_print_checkpoint().commit_seconds, kMaxCommitSeconds);
}

TEST_F(SkippedMemberTest, LearnerDoesNotReplaceASlowMember) {
  cluster_.settings.rebuild_delay = 3s;
  start_racks(40);
  run_and_print_checkpoint();
  simulation_.run_for(1min);
  schedule_outage(1s, 1h);
  EXPECT_LT(run_and_print_checkpoint().commit_seconds, kMaxCommitSeconds);
}

TEST_F(SkippedMemberTest, DrainOfAServerThatIsTooSlowEndsItsProblem) {
  start_racks(40, "1+2", /*link_seconds=*/6);
  for (int count = 0; count < 2; ++count) run_and_print_checkpoint();
  EXPECT_THAT(list_problem_kinds(), testing::Contains("server_too_slow"));
  ASSERT_TRUE(call_leader("set_server_state <servers: 1 state: DRAINING>").is_ok());
  simulation_.run_for(2min);
  EXPECT_THAT(list_problem_kinds(), testing::IsEmpty());
  EXPECT_EQ(run_and_print_checkpoint().min_copy_count, 3);
}

// In the later checkpoints, writers wait for server 1, and server 2 is idle meanwhile.
TEST_F(SkippedMemberTest, CommitDoesNotWaitForASkippedServerWhoseVerdictHasEnded) {
  start_cluster({.server_count = 12,
                 .writer_count = 12,
                 .server_mbit = 32,
                 .epoch_bytes = 128'000'000,
                 .chunk_bytes = 50'000,
                 .host_rate_percents = {100, 30, 65}});
  for (int count = 0; count < 5; ++count) {
    EXPECT_LT(run_and_print_checkpoint().commit_seconds, 1);
    simulation_.run_for(5s);
  }
}

class SlowBacklogTest : public SkippedMemberTest,
                        public testing::WithParamInterface<const char*> {};

TEST_P(SlowBacklogTest, ServerThatDoesNotCatchUpIsAwaitedAndReported) {
  start_racks(40, GetParam(), /*link_seconds=*/6);
  for (int count = 0; count < 5; ++count) run_and_print_checkpoint();
  EXPECT_THAT(list_problem_kinds(), testing::Contains("server_too_slow"));
  schedule_outage(0s, 1h);
  const CheckpointResult result = run_and_print_checkpoint();
  EXPECT_LT(result.commit_seconds, 15);  // With an unbounded backlog, over 30 s.
  EXPECT_LT(result.seconds, 30);         // The slow server's share takes 17 s, without a catch-up.
}

// Another container's small commits do not count as checkpoints.
TEST_P(SlowBacklogTest, ServerThatCatchesUpIsSkippedInEveryCheckpoint) {
  start_racks(40, GetParam(), /*link_seconds=*/6);
  start_periodic_job();
  for (int count = 0; count < 2; ++count) {
    EXPECT_LT(run_and_print_checkpoint().seconds, 8);
    simulation_.run_for(30s);
  }
  EXPECT_EQ(sum_metric("slow_server_backlogs_total"), 0);
}

// It lacks 35% of each checkpoint, and has no idle time in which to fetch that.
TEST_P(SlowBacklogTest, ServerIsAwaitedOnlyWhileItLacksMuchOfEarlierCheckpoints) {
  start_racks(65, GetParam(), /*link_seconds=*/8);
  for (int count = 0; count < 3; ++count) EXPECT_LT(run_and_print_checkpoint().seconds, 10.5);
  run_and_print_checkpoint();
  EXPECT_THAT(list_problem_kinds(), testing::Contains("server_too_slow"));
  const auto is_awaited = [this] {
    return std::ranges::count(list_problem_kinds(), "server_too_slow") != 0;
  };
  for (int count = 0; count < 120 && is_awaited(); ++count) simulation_.run_for(500ms);
  EXPECT_TRUE(call_leader("get_cluster_status <>")->message.cluster_status().servers(1).is_slow());
  EXPECT_LT(run_and_print_checkpoint().seconds, 10.5);
}

INSTANTIATE_TEST_SUITE_P(Codes, SlowBacklogTest, testing::Values("1+2", "8+2"));

}  // namespace
}  // namespace epochstore::client
