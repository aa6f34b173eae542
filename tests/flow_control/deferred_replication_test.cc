#include <numeric>

#include "flow_control/link_fixture.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

class DeferredReplicationTest : public LinkFixture {
 protected:
  // The time that the links need for three copies.
  static constexpr double kImmediateSeconds = 6;

  void start_deferred_cluster() {
    container_options_.replication = Replication::kDeferred;
    start_cluster({.server_count = 12, .server_mbit = 100, .epoch_bytes = 300'000'000});
  }

  double wait_for_third_copy() {
    const Duration start_time = simulation_.get_elapsed();

    const double record_count = sum_metric("replication_records_total");
    while (sum_metric("replication_records_total") == record_count &&
           simulation_.get_elapsed() < start_time + 60s) {
      simulation_.run_for(20ms);
    }
    return std::chrono::duration<double>(simulation_.get_elapsed() - start_time).count();
  }

  // Returns the most bytes that a server receives in a checkpoint, over the mean.
  double measure_peak_load() {
    std::vector<double> loads(server_nodes_.size());
    const auto add_loads = [&](double sign) {
      for (size_t index = 0; auto* const node : server_nodes_) {
        loads[index++] += sign * node->get_metrics().get_series("client_write_bytes_total");
      }
    };
    add_loads(-1);
    run_checkpoint();
    add_loads(1);
    return std::ranges::max(loads) * static_cast<double>(loads.size()) /
           std::accumulate(loads.begin(), loads.end(), 0.0);
  }

  double record_seconds(const std::string& name, double seconds) {
    RecordProperty(name, std::to_string(seconds));
    return seconds;
  }
};

TEST_F(DeferredReplicationTest, CommitTakesTheTimeOfTwoCopies) {
  start_deferred_cluster();
  for (const std::string name : {"first", "second"}) {
    const CheckpointResult result = run_checkpoint();
    EXPECT_LT(record_seconds(name, result.seconds), kImmediateSeconds / 1.35);
    EXPECT_EQ(result.min_copy_count, 2);
    EXPECT_LT(record_seconds(name + "_copy", wait_for_third_copy()), 1.3 * kImmediateSeconds / 3);
  }
  EXPECT_EQ(sum_metric("repair_orders_total") + sum_metric("transferred_bytes_total"), 0);
  EXPECT_EQ(sum_metric("client_write_bytes_total"), 2 * sum_metric("repaired_bytes_total"));
  run_restart();
}

// Each group has about ten chunks.
TEST_F(DeferredReplicationTest, SizesOfEarlierEpochsEvenOutTheLoads) {
  container_options_.replication = Replication::kDeferred;
  start_cluster({.server_count = 12, .epoch_bytes = 19'200'000});
  const double first_excess = measure_peak_load() - 1;
  wait_for_third_copy();
  EXPECT_LT(measure_peak_load() - 1, first_excess / 2);
}

TEST_F(DeferredReplicationTest, BackToBackEpochsTakeTheTimeOfThreeCopies) {
  start_deferred_cluster();
  run_checkpoint();
  double seconds = 0;
  for (int index = 0; index < 3; ++index) seconds += run_checkpoint().seconds;
  EXPECT_LT(record_seconds("mean", seconds / 3), 1.15 * kImmediateSeconds);
  // Only the last epoch lacks copies.
  EXPECT_GE(sum_metric("repaired_bytes_total"), 3.0 * static_cast<double>(get_array_bytes()));
}

// The whole epoch is pending when most groups lose a member for a second.
TEST_F(DeferredReplicationTest, BriefSilenceDoesNotEndTheDeferral) {
  container_options_.replication = Replication::kDeferred;
  start_cluster({.server_mbit = 24, .epoch_bytes = 90'000'000});
  const std::span silent_nodes = std::span(server_nodes_).first(3);
  const auto pause_timer = client_nodes_[0]->start_timer(
      1s, [&] { std::ranges::for_each(silent_nodes, &simulation::SimulatedNode::pause); });
  const auto resume_timer = client_nodes_[0]->start_timer(
      2s, [&] { std::ranges::for_each(silent_nodes, &simulation::SimulatedNode::resume); });
  run_checkpoint();
  EXPECT_GT(sum_metric("client_deferral_fallbacks_total"), 0);
  EXPECT_LT(sum_metric("client_write_bytes_total") / static_cast<double>(get_array_bytes()), 2.3);
}

TEST_F(DeferredReplicationTest, PausedServerCostsAFractionOfTheCheckpoint) {
  start_deferred_cluster();
  const double healthy_seconds = run_checkpoint().seconds;
  wait_for_third_copy();
  const auto timer = client_nodes_[0]->start_timer(2s, [this] { server_nodes_[0]->pause(); });
  EXPECT_LT(record_seconds("interrupted", run_checkpoint().seconds), 1.25 * healthy_seconds);
  simulation_.run_for(5s);
  EXPECT_LT(record_seconds("next", run_checkpoint().seconds), 1.25 * healthy_seconds);
  run_restart();
}

}  // namespace
}  // namespace epochstore::client
