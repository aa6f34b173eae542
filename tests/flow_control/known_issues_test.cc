// Open bugs of speed. The journal's files name these tests.
#include <gtest/gtest-spi.h>

#include "tests/flow_control/link_fixture.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;
using SpeedBugTest = LinkFixture;

TEST_F(SpeedBugTest, KnownIssueCodedRestartWaitsForNoSlowServer) {
  container_options_.code = "8+2";
  start_cluster({.server_count = 40,
                 .writer_count = 20,
                 .server_mbit = 10,
                 .slow_server_count = 5,
                 .epoch_bytes = 120'000'000,
                 .chunk_bytes = 250'000});
  run_checkpoint();
  simulation_.run_for(2min);
  const double link_seconds = static_cast<double>(get_array_bytes()) / (35 * convert_to_rate(10));
  const double slowdown = run_restart() / link_seconds;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(slowdown, 2), "slowdown");
}

}  // namespace
}  // namespace epochstore::client
