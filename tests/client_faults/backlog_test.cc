// Epochs that exceed the write buffer, and wait in the backlog.
#include "client/host/backlog_budget.h"
#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

struct FakeBudget final : BacklogBudget {
  bool try_reserve(size_t byte_count, size_t added_bytes) override {
    return byte_count + added_bytes <= max_bytes;
  }
  Result<Duration> check_pressure(size_t /*byte_count*/) override {
    if (has_pressure) return Status(ErrorCode::kLimitExceeded, "simulated memory pressure");
    return Duration(10ms);
  }

  size_t max_bytes = SIZE_MAX;
  bool has_pressure = false;
};

class BacklogTest : public ClientFaultsTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    container_.reset();
    core_.emplace(client_node_, cluster_,
                  CoreOptions{.write_buffer_bytes = kWriteBufferBytes, .backlog_budget = budget_});
    container_ = *run(core_->open_container("test"));
  }

  void commit_in_background(EpochNumber epoch) {
    const auto writer = open_epoch(epoch);
    ASSERT_TRUE(write_array(*writer).is_ok());
    writer->finish();
    writer->size_backlog();
    ASSERT_TRUE(run(writer->commit()).is_ok());
  }

  // Returns the number of the `write_count` writes that return while the servers are paused.
  int count_writes_without_servers(RankWriter& writer, int write_count = 1) {
    bytes_.assign(kArrayBytes, static_cast<char>(writer.get_epoch()));
    array_ = *run(writer.require_array("array", kSpec));
    for (SimulatedNode* node : server_nodes_) node->pause();
    completed_count_ = 0;
    tasks_.spawn(write_repeatedly(writer, write_count));
    simulation_.run_for(200ms);
    return completed_count_;
  }

  void resume_servers() {
    for (SimulatedNode* node : server_nodes_) node->resume();
    simulation_.run_for(10s);
  }

  const std::shared_ptr<FakeBudget> budget_ = std::make_shared<FakeBudget>();
  int completed_count_ = 0;

 private:
  Task<> write_repeatedly(RankWriter& writer, int write_count) {
    for (; completed_count_ < write_count; ++completed_count_) {
      const Status status =
          co_await writer.write(*array_, kEverything, {bytes_.data(), bytes_.size()});
      EXPECT_TRUE(status.is_ok()) << status.to_string();
    }
  }

  std::string bytes_;
  RankWriter::Object array_;
  TaskScope tasks_;
};

TEST_F(BacklogTest, HoldsAnEpochLikeThePreviousAndIsFreedAfterwards) {
  commit_in_background(1);
  EXPECT_EQ(get_counter("client_backlog_bytes"), 0);
  const auto writer = open_epoch(2);
  EXPECT_EQ(count_writes_without_servers(*writer), 1);
  EXPECT_GE(get_counter("client_backlog_bytes"), kArrayBytes - kWriteBufferBytes);
  writer->finish();
  resume_servers();
  EXPECT_TRUE(run(writer->commit()).is_ok());
  EXPECT_TRUE(verify_array().is_ok());
  EXPECT_EQ(get_counter("client_backlog_bytes"), 0);
}

TEST_F(BacklogTest, IsUnusedAfterABlockingCommit) {
  ASSERT_TRUE(commit_array(1).is_ok());
  const auto writer = open_epoch(2);
  EXPECT_EQ(count_writes_without_servers(*writer), 0);
  resume_servers();
  EXPECT_EQ(completed_count_, 1);
}

TEST_F(BacklogTest, LargerEpochBlocksAndThenCommits) {
  commit_in_background(1);
  const auto writer = open_epoch(2);
  EXPECT_EQ(count_writes_without_servers(*writer, 5), 1);
  resume_servers();
  EXPECT_EQ(completed_count_, 5);
  EXPECT_TRUE(run(writer->commit()).is_ok());
  EXPECT_TRUE(verify_array().is_ok());
}

TEST_F(BacklogTest, RefusedReservationBlocksOnlyThatEpoch) {
  commit_in_background(1);
  budget_->max_bytes = 0;
  auto writer = open_epoch(2);
  EXPECT_EQ(count_writes_without_servers(*writer), 0);
  resume_servers();
  writer->finish();
  writer->size_backlog();
  ASSERT_TRUE(run(writer->commit()).is_ok());

  budget_->max_bytes = SIZE_MAX;
  writer = open_epoch(3);
  EXPECT_EQ(count_writes_without_servers(*writer), 1);
  resume_servers();
}

TEST_F(BacklogTest, MemoryPressureAbortsOneEpochAndEndsItsUse) {
  commit_in_background(1);
  auto writer = open_epoch(2);
  ASSERT_EQ(count_writes_without_servers(*writer), 1);
  writer->finish();
  budget_->has_pressure = true;
  simulation_.run_for(30ms);
  EXPECT_EQ(get_counter("client_backlog_bytes"), 0);
  const Status status = run(writer->commit()).status();
  EXPECT_EQ(status.code(), ErrorCode::kEpochAborted);
  EXPECT_THAT(status.message(), testing::HasSubstr("simulated memory pressure"));

  budget_->has_pressure = false;
  resume_servers();
  commit_in_background(3);
  writer = open_epoch(4);
  EXPECT_EQ(count_writes_without_servers(*writer), 0);
  resume_servers();
  EXPECT_TRUE(run(writer->commit()).is_ok());
  EXPECT_TRUE(verify_array().is_ok());
}

TEST_F(BacklogTest, AbortFreesItWithoutServers) {
  commit_in_background(1);
  const auto writer = open_epoch(2);
  ASSERT_EQ(count_writes_without_servers(*writer), 1);
  ASSERT_TRUE(run(writer->abort("test")).is_ok());
  simulation_.run_for(1s);
  EXPECT_EQ(get_counter("client_backlog_bytes"), 0);
}

}  // namespace
}  // namespace epochstore::client
