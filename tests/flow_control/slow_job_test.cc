// A checkpoint beside another job, whose slow host has more large records in progress than fit into
// the servers' memory for pieces.
#include <gtest/gtest-spi.h>

#include "flow_control/link_fixture.h"

namespace epochstore::client {
namespace {

class SlowJobTest : public LinkFixture {
 protected:
  // Returns the checkpoint's duration as a multiple of its duration without the other job.
  double measure_slowdown(uint64_t writer_host_mbit, uint64_t other_job_mbit, uint64_t record_bytes,
                          uint32_t process_count) {
    start_cluster({.server_count = 3,
                   .writer_count = 3,
                   .server_mbit = 1000,
                   .writer_host_mbit = writer_host_mbit,
                   .queue_bytes = 2'000'000,
                   .epoch_bytes = 100'000'000,
                   .chunk_bytes = record_bytes});
    const double initial_seconds = run_checkpoint().seconds;
    start_other_job(other_job_mbit, process_count, 16 << 20);
    simulation_.run_for(std::chrono::seconds(5));
    const CheckpointResult result = run_checkpoint();
    EXPECT_EQ(result.min_copy_count, 3);
    return result.seconds / initial_seconds;
  }
};

TEST_F(SlowJobTest, FastHostsAreNotDelayed) {
  EXPECT_LT(measure_slowdown(100'000, 100, 16 << 20, 24), 1.5);
}

TEST_F(SlowJobTest, HostsLimitedByTheirOwnLinksAreNotDelayed) {
  EXPECT_LT(measure_slowdown(200, 20, 4 << 20, 16), 1.5);
}

// See journal/bugs/client/slow-hosts-wait-for-piece-memory.md.
TEST_F(SlowJobTest, KnownIssueManySlowHostsFillTheirLinksWithLargeRecords) {
  start_cluster({.server_count = 3,
                 .writer_count = 24,
                 .writer_host_count = 24,
                 .server_mbit = 1000,
                 .writer_host_mbit = 30,
                 .epoch_bytes = 24 * (16 << 20),
                 .chunk_bytes = 16 << 20});
  const double link_share = run_checkpoint().link_share;
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(link_share, 0.85), "link_share");
}

}  // namespace
}  // namespace epochstore::client
