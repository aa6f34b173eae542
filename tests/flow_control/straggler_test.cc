// Slow hosts, and servers that share a host's link. These cases come from runs on 400 machines.
#include "tests/flow_control/link_fixture.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;

class StragglerTest : public LinkFixture, public testing::WithParamInterface<const char*> {
 protected:
  // The links need `link_seconds` for an epoch at their nominal rate.
  void start_hosts(LinkShape shape, uint32_t host_count, double link_seconds) {
    container_options_.code = GetParam();
    const double redundancy = container_options_.code == "8+2" ? 1.33 : 3;
    shape.server_count = host_count * shape.servers_per_host;
    shape.writer_count = 12;
    shape.server_mbit = shape.servers_per_host == 1 ? 20 : 50;
    shape.epoch_bytes = static_cast<uint64_t>(
        link_seconds * convert_to_rate(host_count * shape.server_mbit) / redundancy);
    shape.chunk_bytes = 25'000;
    start_cluster(shape);
  }

  CheckpointResult run_and_print_checkpoint() {
    const CheckpointResult result = run_checkpoint();
    fmt::print("{:.1f} s, commit {:.1f} s, {} copies; in all {} verdicts, {} repaired batches\n",
               result.seconds, result.commit_seconds, result.min_copy_count,
               sum_metric("slow_servers_total"), sum_metric("repaired_batches_total"));
    return result;
  }
};

// Waiting for them takes 19 s.
TEST_P(StragglerTest, ACheckpointDoesNotWaitForModeratelySlowHosts) {
  start_hosts({.host_rate_percents = {70, 75}}, 30, 13);
  EXPECT_LT(run_and_print_checkpoint().seconds, 16.5);
}

TEST_P(StragglerTest, ASlightlySlowHostKeepsItsCopy) {
  start_hosts({.host_rate_percents = {95}}, 12, 13);
  EXPECT_EQ(run_and_print_checkpoint().min_copy_count, 3);
}

TEST_P(StragglerTest, ALaterVerdictCausesNoRepairBeforeTheCommit) {
  start_hosts({.host_rate_percents = {25, 70}}, 30, 13);
  const CheckpointResult result = run_and_print_checkpoint();
  EXPECT_LT(result.seconds, 17);
  EXPECT_LT(result.commit_seconds, 1.5);
}

TEST_P(StragglerTest, WritersWaitForASlowHostWhereAnotherMemberCatchesUp) {
  start_hosts({.host_rate_percents = {100, 60}}, 20, 10);
  server_nodes_[0]->pause();
  run_and_print_checkpoint();
  server_nodes_[0]->resume();
  EXPECT_LT(run_and_print_checkpoint().commit_seconds, 1.5);
}

// Waiting for the slow host in their common groups takes 11.7 s, or 19.5 s with the code.
TEST_P(StragglerTest, AVerySlowHostIsSkippedAlthoughAnotherMemberLacksBatches) {
  start_hosts({.host_rate_percents = {100, 10}}, 10, 8);
  const auto pause = client_nodes_[0]->start_timer(200ms, [this] { server_nodes_[0]->pause(); });
  const auto resume = client_nodes_[0]->start_timer(2s, [this] { server_nodes_[0]->resume(); });
  EXPECT_LT(run_and_print_checkpoint().seconds, 11.2);
}

TEST_P(StragglerTest, ServersThatShareALinkAreNotSlow) {
  start_hosts({.servers_per_host = 8}, 10, 10);
  const CheckpointResult first = run_and_print_checkpoint();
  const CheckpointResult second = run_and_print_checkpoint();
  EXPECT_LT(std::max(first.seconds, second.seconds), 12);
  EXPECT_EQ(std::min(first.min_copy_count, second.min_copy_count), 3);
  EXPECT_EQ(sum_metric("slow_servers_total"), 0);
}

INSTANTIATE_TEST_SUITE_P(Codes, StragglerTest, testing::Values("1+2", "8+2"));

}  // namespace
}  // namespace epochstore::client
