#include "flow_control/link_fixture.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

class OutageTest : public LinkFixture, public testing::WithParamInterface<int> {};

// Epochs of 15 s follow each other without idle time, and one server is paused for 3 s.
TEST_P(OutageTest, FetchesOnlyTheMissedBytesBeforeTheNextCommit) {
  start_cluster({.server_mbit = 24, .epoch_bytes = 90'000'000, .write_buffer_bytes = 1 << 20});
  auto& metrics = server_nodes_[0]->get_metrics();
  run_checkpoint();
  const double epoch_bytes = metrics.get_series("client_write_bytes_total");
  const Duration start_delay = GetParam() * 1s;
  const auto pause_timer =
      client_nodes_[0]->start_timer(start_delay, [this] { server_nodes_[0]->pause(); });
  const auto resume_timer =
      client_nodes_[0]->start_timer(start_delay + 3s, [this] { server_nodes_[0]->resume(); });
  run_checkpoint();
  const CheckpointResult next = run_checkpoint();
  RecordProperty("next_seconds", std::to_string(next.seconds));
  EXPECT_EQ(next.min_copy_count, 3);

  const double missed_bytes = 3 * epoch_bytes - metrics.get_series("client_write_bytes_total");
  const double fetched_bytes =
      metrics.get_series("repaired_bytes_total") + metrics.get_series("transferred_bytes_total");
  RecordProperty("amplification", std::to_string(fetched_bytes / missed_bytes));
  EXPECT_GT(missed_bytes, 0);
  EXPECT_LE(fetched_bytes, 1.2 * missed_bytes);
  EXPECT_EQ(sum_metric("slow_servers_total"), 0);
}

INSTANTIATE_TEST_SUITE_P(StartSeconds, OutageTest, testing::Values(2, 11, 14, 12, 13));

using LongPauseTest = LinkFixture;

TEST_F(LongPauseTest, CatchUpBarelySlowsTheNextCheckpoint) {
  start_cluster({.server_mbit = 24, .epoch_bytes = 45'000'000});
  const double healthy_seconds = run_checkpoint().seconds;
  server_nodes_[0]->pause();
  run_checkpoint();
  server_nodes_[0]->resume();
  const double slowdown = run_checkpoint().seconds / healthy_seconds;
  RecordProperty("slowdown", std::to_string(slowdown));
  EXPECT_LT(slowdown, 1.15);
  simulation_.run_for(10s);
  EXPECT_EQ(run_checkpoint().min_copy_count, 3);
}

}  // namespace
}  // namespace epochstore::client
