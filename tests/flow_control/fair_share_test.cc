// The checkpoint and the restart of a job of two processes beside that of a job of 48.
#include "flow_control/link_fixture.h"

namespace epochstore::client {
namespace {

struct FairShareCase {
  std::string name;
  uint64_t record_bytes = 0;
  uint64_t disk_mbit = 0;
};

class FairShareTest : public LinkFixture, public testing::WithParamInterface<FairShareCase> {};

TEST_P(FairShareTest, SmallJobTakesAtMostTwiceItsTimeAlone) {
  constexpr uint64_t kRankBytes = 12 << 20;
  start_cluster({.server_count = 3,
                 .writer_count = 2,
                 .writer_host_count = 1,
                 .server_mbit = GetParam().disk_mbit == 0 ? 100U : 1000U,
                 .disk_mbit = GetParam().disk_mbit,
                 .epoch_bytes = 2 * kRankBytes,
                 .chunk_bytes = GetParam().record_bytes});
  const double alone_seconds = run_checkpoint().seconds;
  start_large_job(48, kRankBytes / 2);
  simulation_.run_for(std::chrono::seconds(2));
  const CheckpointResult result = run_checkpoint();
  fmt::print("{:.2f} s alone, {:.2f} s beside the large job\n", alone_seconds, result.seconds);
  EXPECT_EQ(result.min_copy_count, 3);
  EXPECT_LE(result.seconds, 2 * alone_seconds);
  EXPECT_GE(result.seconds, 1.4 * alone_seconds) << "the large job has lost its share";
}

INSTANTIATE_TEST_SUITE_P(Limits, FairShareTest,
                         testing::Values(FairShareCase{"LinksAndSmallRecords", 64 << 10},
                                         FairShareCase{"LinksAndRecordsInPieces", 2 << 20},
                                         FairShareCase{"Disks", 64 << 10, 100}),
                         [](const auto& test) { return test.param.name; });

class FairRestartTest : public LinkFixture, public testing::WithParamInterface<uint64_t> {};

TEST_P(FairRestartTest, SmallJobKeepsItsShare) {
  constexpr uint64_t kRankBytes = 24 << 20;
  start_cluster({.server_count = 3,
                 .writer_count = 2,
                 .writer_host_count = 1,
                 .epoch_bytes = 2 * kRankBytes,
                 .chunk_bytes = GetParam()});
  run_checkpoint();
  const double alone_seconds = run_restart();
  start_large_job(48, kRankBytes / 4);
  start_large_restart(kRankBytes / 4);
  simulation_.run_for(std::chrono::seconds(1));
  const double seconds = run_restart();
  fmt::print("{:.2f} s alone, {:.2f} s beside the large job\n", alone_seconds, seconds);
  // Replies are not divided, and one of 2 MiB takes the link for an eighth of `alone_seconds`.
  EXPECT_LE(seconds, (GetParam() < 1 << 20 ? 2 : 3) * alone_seconds);
}

INSTANTIATE_TEST_SUITE_P(RecordBytes, FairRestartTest, testing::Values(64 << 10, 2 << 20));

}  // namespace
}  // namespace epochstore::client
