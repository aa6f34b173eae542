// The backlog with real threads, above all for ThreadSanitizer.
#include <csignal>
#include <thread>

#include "integration/cluster_fixture.h"

namespace epochstore::integration {
namespace {

constexpr uint32_t kRankCount = 4;
constexpr uint64_t kRankBytes = uint64_t{44} << 20;

using BacklogTest = ClusterTest;

TEST_F(BacklogTest, ThreadsFinishTheSecondEpochWhileServersArePaused) {
  for (EpochNumber number = 1; number <= 2; ++number) {
    const std::vector<uint8_t> values(kRankBytes, static_cast<uint8_t>(number));
    const ArraySpec spec{.data_type = DataType::kUint8,
                         .shape = {kRankCount * kRankBytes},
                         .chunk_shape = {1'000'000},
                         .compression = false};
    std::vector<Epoch> epochs;
    std::vector<ArrayWriter> arrays;
    for (uint32_t rank = 0; rank < kRankCount; ++rank) {
      arrays.push_back(
          *epochs.emplace_back(open_rank(number, rank, kRankCount)).require_array("array", spec));
    }
    if (number == 2) signal_nodes(cluster::Role::kServer, SIGSTOP);
    std::vector<Future<Result<CommitResult>>> decisions(kRankCount);
    std::vector<std::jthread> threads;
    threads.reserve(kRankCount);
    for (uint32_t rank = 0; rank < kRankCount; ++rank) {
      threads.emplace_back([&, rank] {
        const Hyperslab selection{{rank * kRankBytes}, {kRankBytes}};
        EXPECT_EQ(arrays[rank].write(selection, make_view(values)).to_string(), "ok");
        decisions[rank] = epochs[rank].commit_async();
      });
    }
    threads.clear();
    if (number == 2) EXPECT_GT((*client_->get_metrics())["client_backlog_bytes"], 0);
    signal_nodes(cluster::Role::kServer, SIGCONT);
    for (const auto& decision : decisions) ASSERT_OK(decision.get());
  }
  const auto stored = read_array<uint8_t>(*container_->acquire_snapshot(), "array");
  ASSERT_OK(stored);
  EXPECT_TRUE(*stored == std::vector<uint8_t>(kRankCount * kRankBytes, 2));
}

}  // namespace
}  // namespace epochstore::integration
