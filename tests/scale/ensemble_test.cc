// Many jobs, each with a container of its own, on coordinators and servers with slow processors.
#include <gtest/gtest.h>

#include <deque>

#include "client/client_core.h"
#include "protocol/schema/message.pb.h"
#include "scale/scale_cluster.h"

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kServerCount = 40;
constexpr uint32_t kGroupCount = 12'000;
constexpr size_t kSlotCount = 4;  // Timeouts::max_sealing_group_count, divided by the groups.

class EnsembleTest : public testing::Test, protected ScaleCluster {
 protected:
  struct Job {
    std::unique_ptr<client::ContainerClient> container;
    std::unique_ptr<client::RankWriter> writer;
  };

  explicit EnsembleTest(uint32_t cost_factor = 1)
      : ScaleCluster({.server_count = kServerCount,
                      .coordinator_count = 3,
                      .group_count = kGroupCount,
                      .server_mbit = 10'000,
                      .coordinator_mbit = 10'000,
                      .cost_factor = cost_factor}) {
    EXPECT_EQ(start_cluster().to_string(), "ok");
    client_.emplace(simulation_.add_node("client"), cluster_, client::CoreOptions());
  }

  // Each of the chunks has one byte, and reaches a random group.
  Task<Status> write_epoch(Job& job, EpochNumber epoch, uint64_t chunk_count) {
    auto writer = co_await job.container->open_epoch(epoch, {.run_id = "run", .independent = true});
    CO_RETURN_IF_ERROR(writer);
    job.writer = *std::move(writer);
    const ArraySpec spec{.data_type = DataType::kUint8, .shape = {chunk_count}, .chunk_shape = {1}};
    const auto array = co_await job.writer->require_array("field", spec);
    CO_RETURN_IF_ERROR(array);
    const std::string bytes(chunk_count, 'x');
    const Selection selection = Hyperslab{{0}, {chunk_count}};
    const MemoryView source{bytes.data(), bytes.size()};
    co_return co_await job.writer->write(**array, selection, source);
  }

  Job& add_job(uint64_t chunk_count) {
    auto container =
        simulation_.run_task(client_->create_container(fmt::format("job-{}", jobs_.size())));
    Job& job = jobs_.emplace_back(std::make_unique<client::ContainerClient>(*std::move(container)));
    EXPECT_EQ(simulation_.run_task(write_epoch(job, 1, chunk_count)).to_string(), "ok");
    return job;
  }

  void start_commit(size_t index) {
    tasks_.spawn(jobs_[index].writer->commit(), [this, index](const auto& result) {
      EXPECT_EQ(result.status().to_string(), "ok");
      committed_jobs_.push_back(index);
    });
  }

  bool wait_for_commits(Duration timeout) {
    return simulation_.run_until([this] { return committed_jobs_.size() == jobs_.size(); },
                                 timeout);
  }

  void commit_all_jobs(Duration interval) {
    for (size_t index = 0; index < jobs_.size(); ++index) {
      start_commit(index);
      simulation_.run_for(interval);
    }
    ASSERT_TRUE(wait_for_commits(120s)) << committed_jobs_.size() << " jobs have committed";
  }

  double sum_metric(const std::string& name) const { return simulation_.sum_metrics()[name]; }

  std::optional<client::ClientCore> client_;
  std::deque<Job> jobs_;
  std::vector<size_t> committed_jobs_;  // In the order of their commits.
  TaskScope tasks_;
};

class SlowLeaderTest : public EnsembleTest {
 protected:
  SlowLeaderTest() : EnsembleTest(/*cost_factor=*/20) {}
};

// The seal reports of all jobs take the leader many election timeouts to parse.
TEST_F(SlowLeaderTest, JobsThatFinishAtOnceCommitOldestFirstWithoutAnElection) {
  for (int index = 0; index < 30; ++index) add_job(/*chunk_count=*/100);
  server_nodes_.back()->crash(CrashKind::kProcess);
  simulation_.run_for(2s);
  const Metrics::Values initial_metrics = simulation_.sum_metrics();
  commit_all_jobs(/*interval=*/1ms);
  for (const char* name : {"raft_elections_total", "server_sessions_total"}) {
    EXPECT_EQ(sum_metric(name), initial_metrics.at(name)) << name;
  }
  EXPECT_EQ(sum_metric("overdue_servers_total"), 0);
  for (size_t order = 0; order < committed_jobs_.size(); ++order) {
    EXPECT_LT(committed_jobs_[order], order + 2 * kSlotCount);
  }
}

TEST_F(EnsembleTest, NewLeaderSendsNoUnchangedHistories) {
  for (int index = 0; index < 4; ++index) add_job(/*chunk_count=*/kGroupCount);
  commit_all_jobs(/*interval=*/{});
  simulation_.run_for(5s);
  int history_count = 0;
  int container_count = 0;
  simulation_.get_network().set_frame_observer(
      [&](const Host& /*source*/, const Host& /*target*/, std::string_view header) {
        wire::Message message;
        ASSERT_TRUE(message.ParseFromArray(header.data(), static_cast<int>(header.size())));
        container_count += message.directive().unchanged_containers_size();
        for (const wire::ContainerDirective& container : message.directive().containers()) {
          history_count += container.groups_size();
          ++container_count;
        }
      });
  leader_node_->crash(CrashKind::kProcess);
  simulation_.run_for(2s);
  simulation_.get_network().set_frame_observer({});
  EXPECT_GE(container_count, kServerCount * jobs_.size());
  EXPECT_EQ(history_count, 0);
  Job& job = jobs_.front();
  ASSERT_EQ(simulation_.run_task(write_epoch(job, 2, kGroupCount)).to_string(), "ok");
  EXPECT_EQ(simulation_.run_task(job.writer->commit())->min_copy_count, 3);
}

// Epoch 1 of the first job stays open, so its later epochs cannot commit.
TEST_F(EnsembleTest, EpochsBehindAnOpenOneDelayNoOtherJob) {
  Job& blocked_job = add_job(/*chunk_count=*/1);
  std::vector<std::unique_ptr<client::RankWriter>> writers;
  TaskScope blocked_commits;
  for (EpochNumber epoch = 2; epoch < 2 + 3 * kSlotCount; ++epoch) {
    writers.push_back(std::move(blocked_job.writer));
    ASSERT_EQ(simulation_.run_task(write_epoch(blocked_job, epoch, 1)).to_string(), "ok");
    blocked_commits.spawn(blocked_job.writer->commit(), [](const auto&) { ADD_FAILURE(); });
  }
  add_job(/*chunk_count=*/1);
  start_commit(1);
  EXPECT_TRUE(simulation_.run_until([this] { return !committed_jobs_.empty(); }, 1s));
  EXPECT_EQ(sum_metric("queued_seals_total"), 0);
}

// Some groups have no live member, so no job that has written to all groups can commit.
TEST_F(EnsembleTest, EpochsThatAwaitDeadServersDelayNoOtherJob) {
  for (size_t index = 0; index < 4 * kSlotCount; ++index) add_job(/*chunk_count=*/1000);
  add_job(/*chunk_count=*/1);
  for (SimulatedNode* node : coordinator_nodes_) node->pause();
  TaskScope blocked_commits;
  for (size_t index = 0; index + 1 < jobs_.size(); ++index) {
    blocked_commits.spawn(jobs_[index].writer->commit(), [](const auto&) { ADD_FAILURE(); });
  }
  simulation_.run_for(1s);  // The servers acknowledge all batches.
  for (SimulatedNode* node : std::span(server_nodes_).last(8)) node->crash(CrashKind::kProcess);
  for (SimulatedNode* node : coordinator_nodes_) node->resume();
  simulation_.run_for(1s);
  ASSERT_GE(sum_metric("queued_seals_total"), 2 * kSlotCount);
  start_commit(jobs_.size() - 1);
  EXPECT_TRUE(simulation_.run_until([this] { return !committed_jobs_.empty(); }, 3s));
}

// A quarter of the servers is stopped at any time, as on hosts that are short of CPU, so some group
// always has two stopped members. Each stop exceeds the longest timeout of a single server.
TEST_F(EnsembleTest, ServersThatAllReportLateStillCommit) {
  add_job(/*chunk_count=*/2000);
  simulation_.run_for(1s);
  const auto stop_next_servers = [this](size_t round) {
    for (size_t index = 0; index < server_nodes_.size(); ++index) {
      if (index % 8 == (round + 6) % 8 && round >= 2) server_nodes_[index]->resume();
      if (index % 8 == round % 8) server_nodes_[index]->pause();
    }
    simulation_.run_for(1750ms);
  };
  size_t round = 0;
  while (round < 8) stop_next_servers(round++);
  const double learner_count = sum_metric("urgent_learners_total");
  start_commit(0);
  while (round < 16 && committed_jobs_.empty()) stop_next_servers(round++);
  EXPECT_EQ(committed_jobs_.size(), 1);
  EXPECT_EQ(sum_metric("urgent_learners_total"), learner_count);
}

}  // namespace
}  // namespace epochstore::simulation
