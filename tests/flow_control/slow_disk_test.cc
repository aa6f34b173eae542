// Copies between servers whose disks are slower than their links.
#include "flow_control/link_fixture.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

class SlowDiskTest : public LinkFixture {
 protected:
  void start_fast_cluster(uint32_t server_count) {
    start_cluster({.server_count = server_count,
                   .writer_count = 6,
                   .server_mbit = 10'000,
                   .epoch_bytes = 360'000'000,
                   .chunk_bytes = 250'000});
  }

  void limit_disk_rates() {
    for (auto* const node : server_nodes_) {
      node->get_disk().get_options().write_bytes_per_second = 3'000'000;
    }
  }

  // `copied_bytes_metric` has to grow before and after the commit.
  void expect_commit_during_copy(const std::string& copied_bytes_metric) {
    simulation_.run_for(3s);
    ASSERT_GT(sum_metric(copied_bytes_metric), 0);
    const double commit_count = sum_metric("committed_epochs_total");
    start_other_job(1000, 1, 1'000'000);
    const Duration start_time = simulation_.get_elapsed();
    while (sum_metric("committed_epochs_total") == commit_count) {
      ASSERT_LT(simulation_.get_elapsed() - start_time, 12s);
      simulation_.run_for(100ms);
    }
    RecordProperty("commit_ms", std::to_string((simulation_.get_elapsed() - start_time) / 1ms));
    const double copied_bytes = sum_metric(copied_bytes_metric);
    simulation_.run_for(5s);
    EXPECT_GT(sum_metric(copied_bytes_metric), copied_bytes);
  }
};

TEST_F(SlowDiskTest, CatchUpSharesTheDiskWithWriters) {
  start_fast_cluster(3);
  server_nodes_[0]->pause();
  simulation_.run_for(3s);
  run_checkpoint();
  limit_disk_rates();
  server_nodes_[0]->resume();
  expect_commit_during_copy("repaired_bytes_total");
}

TEST_F(SlowDiskTest, DeferredCopiesShareTheDisksWithWriters) {
  container_options_.replication = Replication::kDeferred;
  start_fast_cluster(3);
  run_checkpoint();
  limit_disk_rates();
  expect_commit_during_copy("repaired_bytes_total");
}

TEST_F(SlowDiskTest, RebuildSharesTheDisksWithWriters) {
  cluster_.settings.rebuild_delay = 3s;
  start_fast_cluster(4);
  run_checkpoint();
  simulation_.run_for(3s);
  limit_disk_rates();
  server_nodes_[0]->pause();
  simulation_.run_for(4s);
  expect_commit_during_copy("transferred_bytes_total");
}

}  // namespace
}  // namespace epochstore::client
