// Readers of large chunks behind slow links, beside a fast reader and servers with idle links.
#include "tests/flow_control/link_fixture.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

class SlowReaderTest : public LinkFixture {
 protected:
  // Each slow reader needs 10 s for its chunk. run_restart() reads one chunk over a fast link.
  void start_slow_readers(uint32_t reader_count, uint64_t chunk_bytes) {
    start_cluster({.server_count = 3,
                   .writer_count = 1,
                   .writer_host_count = 1,
                   .server_mbit = 100'000,
                   .writer_host_mbit = chunk_bytes / 1'250'000,
                   .first_host_mbit = 100'000,
                   .epoch_bytes = chunk_bytes,
                   .chunk_bytes = chunk_bytes});
    run_checkpoint();
    start_large_job(reader_count, chunk_bytes);
    start_large_restart(chunk_bytes);
  }
};

TEST_F(SlowReaderTest, ReaderOfTheLargestChunkStaysConnectedAndDelaysNoOther) {
  start_slow_readers(1, 64 << 20);
  simulation_.run_for(5s);
  EXPECT_LT(run_restart(), 1);
  EXPECT_EQ(sum_metric("stalled_readers_closed_total"), 0);
}

}  // namespace
}  // namespace epochstore::client
