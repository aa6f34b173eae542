// The checkpoint time of erasure-coded containers, against the least that three copies can take.
#include "tests/flow_control/link_fixture.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

class ErasureCodeTest : public LinkFixture {
 protected:
  void start_coded_cluster(std::string code, uint64_t epoch_bytes, uint32_t slow_server_count = 0) {
    container_options_.code = std::move(code);
    start_cluster({.server_count = kServerCount,
                   .writer_count = 12,
                   .server_mbit = kServerMbit,
                   .slow_server_count = slow_server_count,
                   .epoch_bytes = epoch_bytes,
                   .chunk_bytes = 25'000});
  }

  // Over three copies that fill the nominal rates of all links.
  double measure_speedup(uint32_t expected_copy_count) {
    const CheckpointResult result = run_checkpoint();
    EXPECT_EQ(result.min_copy_count, expected_copy_count);
    return 3.0 * static_cast<double>(get_array_bytes()) /
           convert_to_rate(kServerCount * kServerMbit) / result.seconds;
  }

 private:
  static constexpr uint32_t kServerCount = 24;
  static constexpr uint64_t kServerMbit = 40;
};

TEST_F(ErasureCodeTest, FourPlusTwoFillsTheLinks) {
  start_coded_cluster("4+2", 200'000'000);
  EXPECT_GT(measure_speedup(3), 1.75);
}

TEST_F(ErasureCodeTest, EightPlusTwoFillsTheLinksAlsoIfAServerFails) {
  start_coded_cluster("8+2", 200'000'000);
  const double healthy_speedup = measure_speedup(3);
  EXPECT_GT(healthy_speedup, 2.05);
  const auto timer =
      client_nodes_[0]->start_timer(1s, [this] { simulation_.isolate_node(*server_nodes_[0]); });
  EXPECT_GT(measure_speedup(2), healthy_speedup / 1.1);
}

// It is 1.35 if each of the two also receives the batches that wait only for the other.
TEST_F(ErasureCodeTest, TwoSlowServersDivideTheirCommonGroups) {
  start_coded_cluster("4+2", 500'000'000, /*slow_server_count=*/2);
  EXPECT_GT(measure_speedup(2), 1.5);
}

}  // namespace
}  // namespace epochstore::client
