// Hosts that lose part of their CPU time, as 3 to 8% of 400 virtual machines did. Their writes,
// flushes and reports are all late, and many groups have two of them.
#include "tests/flow_control/link_fixture.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

class BusyHostTest : public LinkFixture {
 protected:
  // A healthy checkpoint with 8+2 takes about 14 s.
  void start_hosts(uint32_t host_count, uint64_t first_writer_mbit = 100'000) {
    container_options_.code = "8+2";
    container_options_.retain_count = 1;
    start_cluster({.server_count = host_count,
                   .writer_count = 12,
                   .writer_host_count = 12,
                   .server_mbit = 12,
                   .first_host_mbit = first_writer_mbit,
                   .epoch_bytes = host_count * uint64_t{15'000'000},
                   .chunk_bytes = 25'000,
                   .rack_count = 10});
  }

  // Replaces the busy hosts. Host `first_host` + i runs for about `cpu_percents[i]` of the time.
  void set_busy_hosts(uint32_t first_host, const std::vector<int>& cpu_percents) {
    busy_tasks_.emplace();
    for (auto* const node : server_nodes_) node->resume();
    for (uint32_t host = first_host; const int percent : cpu_percents) {
      busy_tasks_->spawn(pause_periodically(*server_nodes_[host++], percent));
    }
  }

  CheckpointResult run_and_print_checkpoint() {
    const CheckpointResult result = run_checkpoint();
    fmt::print("{:.1f} s, commit {:.1f} s, {} copies; in all {} verdicts, {} repaired batches\n",
               result.seconds, result.commit_seconds, result.min_copy_count,
               sum_metric("slow_servers_total"), sum_metric("repaired_batches_total"));
    return result;
  }

  // The series of journal/design/slow-servers.md, which takes minutes and 9 GB.
  void print_checkpoints(Duration idle_duration) {
    start_hosts(100);
    for (uint32_t index = 0; index < 4; ++index) {
      set_busy_hosts(4 * index, index % 2 == 0 ? std::vector{80, 40, 70, 85, 60, 80, 88}
                                               : std::vector{75, 85, 50, 65, 80, 25, 88});
      EXPECT_GE(run_and_print_checkpoint().min_copy_count, 2);
      simulation_.run_for(idle_duration);
    }
  }

  int max_percent_change_ = 0;

 private:
  Task<> pause_periodically(simulation::SimulatedNode& node, int mean_percent) {
    Runtime& runtime = *client_nodes_.back();
    for (int count = 0, cpu_percent = mean_percent;; ++count) {
      if (max_percent_change_ != 0 && count % 10 == 0) {
        const auto change = static_cast<int>(runtime.generate_random() % (2 * max_percent_change_));
        cpu_percent = std::max(mean_percent + change - max_percent_change_, 25);
      }
      const auto period = 150ms + runtime.generate_random() % 300 * 1ms;
      // The granted bytes keep the link busy for the first 35 ms.
      const auto pause_duration = period * (100 - cpu_percent) / 100 + 35ms;
      node.pause();
      co_await runtime.sleep_for(pause_duration);
      node.resume();
      co_await runtime.sleep_for(period - pause_duration);
    }
  }

  std::optional<TaskScope> busy_tasks_;
};

TEST_F(BusyHostTest, NeitherTheHostsNorTheirCatchUpAddMuchToACheckpoint) {
  start_hosts(40);
  set_busy_hosts(0, {70, 45, 60});
  EXPECT_LT(run_and_print_checkpoint().seconds, 15);
  set_busy_hosts(0, {});
  EXPECT_LT(run_and_print_checkpoint().seconds, 17.5);
  EXPECT_EQ(sum_metric("slow_servers_total"), 3);
  simulation_.run_for(15s);
  EXPECT_EQ(run_and_print_checkpoint().min_copy_count, 3);
}

TEST_F(BusyHostTest, AHostThatBecomesNecessaryNeedsNoRepair) {
  start_hosts(20);
  set_busy_hosts(1, {45});
  const auto timer = client_nodes_[0]->start_timer(10s, [this] {
    cut_server_power(0);
    cut_server_power(10);
  });
  run_and_print_checkpoint();
  EXPECT_EQ(sum_metric("slow_servers_total"), 1);
  EXPECT_EQ(sum_metric("repaired_batches_total"), 0);
}

TEST_F(BusyHostTest, DISABLED_PrintCheckpointsWithIdleTime) { print_checkpoints(60s); }

// As on a bad day: 18% of the hosts, whose rates also change every few seconds, and one
// writer that needs 23 s.
TEST_F(BusyHostTest, DISABLED_PrintCheckpointsWithManyHosts) {
  start_hosts(100, /*first_writer_mbit=*/55);
  max_percent_change_ = 25;
  set_busy_hosts(0, {60, 25, 70, 45, 75, 55, 80, 40, 65, 70, 30, 75, 50, 60, 70, 55, 75, 65});
  for (int count = 0; count < 3; ++count) EXPECT_GE(run_and_print_checkpoint().min_copy_count, 2);
}

TEST_F(BusyHostTest, DISABLED_PrintConsecutiveCheckpoints) { print_checkpoints(0s); }

}  // namespace
}  // namespace epochstore::client
