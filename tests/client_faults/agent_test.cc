// Coordinator sessions through a production agent.
#include <ranges>

#include "client/epoch/sessions.h"
#include "client_faults/client_fixture.h"
#include "protocol/timeouts.h"
#include "simulated_agent/agent_host.h"

namespace epochstore::client {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class AgentSessionTest : public ClientFaultsTest {
 protected:
  struct Process {
    SimulatedNode& node;
    ClientCore core;
    std::optional<ContainerClient> container;
    std::unique_ptr<RankWriter> writer;
  };

  void start_processes(uint32_t count) {
    start_cluster(3);
    for (uint32_t index = 0; index < count; ++index) start_process(index);
  }

  void start_process(uint32_t index) {
    SimulatedNode& node = simulation_.add_node(fmt::format("process-{}", index));
    CoreOptions options{.agent_connector = host_.make_connector(node)};
    options.process.set_host("host");
    options.process.set_pid(index + 1);
    options.is_proven_dead = [this](const auto& holder) { return holder.pid() == exited_pid_; };
    Process& process =
        *processes_.emplace_back(new Process{node, ClientCore(node, cluster_, options)});
    process.container = *run(process.core.open_container("test"));
  }

  void join_epoch(EpochNumber epoch, std::optional<std::chrono::milliseconds> writer_timeout = {}) {
    for (uint32_t rank = 0; const auto& process : processes_) {
      const EpochOptions options{.run_id = "run",
                                 .rank = rank++,
                                 .writer_count = static_cast<uint32_t>(processes_.size()),
                                 .writer_timeout = writer_timeout};
      process->writer = *run(process->container->open_epoch(epoch, options));
    }
  }

  Status commit_epoch() {
    std::vector<Task<Result<CommitResult>>> commits;
    commits.reserve(processes_.size());
    for (const auto& process : processes_) commits.push_back(process->writer->commit());
    for (const auto& result : run(wait_for_all(std::move(commits)))) RETURN_IF_ERROR(result);
    return {};
  }

  // Records the requests that the coordinator receives from agents.
  void observe_requests() {
    simulation_.get_network().set_frame_observer([this](const simulation::Host& source,
                                                        const simulation::Host& target,
                                                        std::string_view header) {
      if (&target == &coordinator_node_.get_host() &&
          simulation_.get_nodes()[source.index]->get_name().starts_with("host-agent")) {
        requests_.emplace_back().ParseFromString(std::string(header));
      }
    });
  }

  size_t count_requests(wire::Message::BodyCase body) const {
    return static_cast<size_t>(std::ranges::count(requests_, body, &wire::Message::body_case));
  }

  std::vector<uint32_t> list_pin_holders() {
    LeaderChannel leader(client_node_, cluster_);
    wire::Message request;
    request.mutable_list_pins()->set_container(container_->get_id().value);
    Completion<Response> completion;
    leader.call(request, {}, completion.make_callback());
    const Response response = simulation_.run_task(std::move(completion));
    std::vector<uint32_t> pids;
    for (const wire::PinInfo& pin : response->message.pin_list().pins())
      pids.push_back(pin.holder().pid());
    return pids;
  }

  SimulatedNode& get_agent() const { return *host_.list_agents().back(); }
  double sum_counter(const std::string& name) const { return simulation_.sum_metrics()[name]; }

  uint32_t exited_pid_ = 0;
  std::vector<wire::Message> requests_;
  simulation::AgentHost host_{simulation_, "host", cluster_, {.worker_count = 2}};
  std::vector<std::unique_ptr<Process>> processes_;
};

TEST_F(AgentSessionTest, AHostSharesItsConnectionItsFinishesAndTheDecision) {
  start_processes(200);
  observe_requests();
  join_epoch(1);
  EXPECT_EQ(count_requests(wire::Message::kGetEpoch), 1);
  requests_.clear();
  simulation_.run_for(10s);
  EXPECT_LE(count_requests(wire::Message::kHeartbeat), 10s / 500ms + 2);
  EXPECT_EQ(commit_epoch().to_string(), "ok");
  EXPECT_LE(count_requests(wire::Message::kFinishEpoch), 2);
  EXPECT_EQ(sum_counter("client_direct_sessions_total"), 0);
}

class RestartedRankTest : public AgentSessionTest {
 protected:
  // A new process joins epoch 2 as rank 0 of 2. Returns the state after twice the writer_timeout.
  wire::EpochInfo join_with_new_rank(absl::FunctionRef<void()> stop_rank_one) {
    start_processes(2);
    join_epoch(1, 5s);
    EXPECT_EQ(commit_epoch().to_string(), "ok");
    stop_rank_one();
    start_process(2);
    const auto writer = run(processes_[2]->container->open_epoch(
        2, {.run_id = "run", .rank = 0, .writer_count = 2, .writer_timeout = 5s}));
    simulation_.run_for(10s);
    return call_leader("get_epoch <container: 1 epoch: 2>").epoch_info();
  }
};

TEST_F(RestartedRankTest, PausedRankCostsWriterTimeout) {
  EXPECT_THAT(join_with_new_rank([this] { processes_[1]->node.pause(); }).detail(),
              HasSubstr("writer_timeout"));
}

TEST_F(RestartedRankTest, SuccessorOfAnExitedRankMayBeLate) {
  const auto exit_process = [this] {
    processes_[1]->node.crash(simulation::CrashKind::kProcess);
    processes_[1].reset();
  };
  EXPECT_EQ(join_with_new_rank(exit_process).state(), wire::EpochInfo::OPEN);
}

TEST_F(AgentSessionTest, TheWorkersShareOneWriteConnectionPerServer) {
  start_processes(4);
  join_epoch(1);
  // The first message of a connection names its target.
  std::map<size_t, int> connection_counts;
  simulation_.get_network().set_frame_observer(
      [&](const simulation::Host&, const simulation::Host& target, std::string_view header) {
        wire::Message message;
        message.ParseFromString(std::string(header));
        if (message.has_write_credit() && message.has_target_index())
          ++connection_counts[target.index];
      });
  for (const auto& process : processes_) ASSERT_EQ(write_array(*process->writer).to_string(), "ok");
  EXPECT_EQ(commit_epoch().to_string(), "ok");
  simulation_.get_network().set_frame_observer(nullptr);
  EXPECT_THAT(connection_counts,
              testing::AllOf(testing::SizeIs(3), testing::Each(testing::Pair(testing::_, 1))));
}

TEST_F(AgentSessionTest, AMergedHeartbeatRenewsTheLeaseOfEachProcess) {
  start_processes(200);
  join_epoch(1, 5s);
  observe_requests();
  simulation_.run_for(15s);
  EXPECT_TRUE(std::ranges::any_of(
      requests_, [](const auto& request) { return request.heartbeat().merged_size() > 1; }));
  EXPECT_EQ(commit_epoch().to_string(), "ok");
  EXPECT_EQ(sum_counter("client_direct_sessions_total"), 0);
}

TEST_F(AgentSessionTest, BatchesOfAnAbortedCheckpointDoNotWaitForAPausedAgent) {
  start_processes(2);
  join_epoch(1);
  RankWriter& writer = *processes_[0]->writer;
  writer.defer_abort_to_commit();
  ASSERT_EQ(write_array(writer).to_string(), "ok");
  ASSERT_EQ(run(processes_[1]->writer->abort("the model diverged")).to_string(), "ok");
  simulation_.run_for(5s);
  get_agent().pause();
  ASSERT_EQ(write_array(writer).to_string(), "ok");
  simulation_.run_for(100ms);
  EXPECT_EQ(writer.get_session()->pending_batch_count, 0);
}

TEST_F(AgentSessionTest, AReadDoesNotWaitForTheQueuedReadsOfAnotherProcess) {
  start_cluster(3);
  for (SimulatedNode* const node : server_nodes_) {
    node->attach_link(
        std::make_shared<simulation::SimulatedLink>(simulation::LinkOptions{1'250'000, 2'000'000}));
  }
  // The first process and the last share a worker.
  for (uint32_t index = 0; index < 3; ++index) start_process(index);
  ASSERT_EQ(commit_array(1).status().to_string(), "ok");
  const auto large_snapshot = *run(processes_[0]->container->acquire_snapshot({}));
  const auto small_snapshot = *run(processes_[2]->container->acquire_snapshot({}));
  const ReadableObject array = *run(large_snapshot->open_array("array"));
  std::string large_bytes(kArrayBytes, '\0');
  const MutableMemoryView large_target{large_bytes.data(), large_bytes.size()};
  TaskScope large_reads;
  for (int index = 0; index < 8; ++index) {  // Together they take 18 s.
    large_reads.spawn(large_snapshot->read(array, kEverything, large_target),
                      [](const Status& /*status*/) {});
  }
  simulation_.run_for(1s);
  std::string small_bytes(128 << 10, '\0');
  const Selection selection = Hyperslab{{0}, {small_bytes.size()}};
  const Duration duration = measure_duration([&] {
    const MutableMemoryView target{small_bytes.data(), small_bytes.size()};
    EXPECT_EQ(run(small_snapshot->read(array, selection, target)).to_string(), "ok");
  });
  EXPECT_LT(duration, 2s);
  EXPECT_TRUE(small_bytes == std::string(small_bytes.size(), 1));
}

TEST_F(AgentSessionTest, SuccessorOfARankJoinsWithinItsLeaseDespiteAPausedAgent) {
  start_processes(2);
  join_epoch(1, 3s);
  ASSERT_EQ(commit_epoch().to_string(), "ok");
  processes_.pop_back();
  EpochOptions options{.run_id = "run", .writer_count = 2, .writer_timeout = 3s};
  processes_[0]->writer = *run(processes_[0]->container->open_epoch(2, options));
  get_agent().pause();
  start_process(2);
  ASSERT_TRUE(run(processes_[1]->container->acquire_snapshot({})).is_ok());
  options.rank = 1;
  auto writer = run(processes_[1]->container->open_epoch(2, options));
  ASSERT_EQ(writer.status().to_string(), "ok");
  processes_[1]->writer = *std::move(writer);
  EXPECT_EQ(commit_epoch().to_string(), "ok");
}

TEST_F(AgentSessionTest, RankLeavesAPausedAgentWithinAShortStallTimeout) {
  start_processes(2);
  call_leader("update_container <container: 1 settings <stall_timeout_ms: 3000>>");
  join_epoch(1);
  processes_[0]->writer->finish();
  simulation_.run_for(100ms);
  get_agent().pause();
  EXPECT_EQ(commit_epoch().to_string(), "ok");
}

TEST_F(AgentSessionTest, RankThatWasPausedForHalfOfWriterTimeoutLeavesAPausedAgentInTime) {
  start_processes(2);
  join_epoch(1, 10s);
  processes_[1]->node.pause();
  simulation_.run_for(5s);
  get_agent().pause();
  processes_[1]->node.resume();
  simulation_.run_for(20s);
  EXPECT_EQ(commit_epoch().to_string(), "ok");
}

TEST_F(AgentSessionTest, ANewProcessReturnsToAnAgentThatWasOnlySlow) {
  start_processes(1);
  get_agent().pause();
  start_process(1);
  simulation_.run_for(2s);
  get_agent().resume();
  observe_requests();
  join_epoch(1);
  EXPECT_EQ(count_requests(wire::Message::kJoinEpoch), 2);
  EXPECT_EQ(sum_counter("client_agent_failures_total"), 0);
}

TEST_F(AgentSessionTest, ALiveAgentDoesNotHideAPausedRank) {
  start_processes(3);
  join_epoch(1, 3s);
  simulation_.run_for(10s);
  processes_[1]->node.pause();
  const Status status = run(processes_[0]->writer->commit()).status();
  EXPECT_THAT(status.message(), HasSubstr("writer_timeout"));
  EXPECT_THAT(status.message(), HasSubstr("pid 2"));
  EXPECT_THAT(status.message(), testing::Not(HasSubstr("pid 3")));
  EXPECT_EQ(sum_counter("client_direct_sessions_total"), 0);
}

TEST_F(AgentSessionTest, RanksAndPinsSurviveEverySeriesOfAgentFailures) {
  start_processes(4);
  const auto snapshot = *run(processes_[2]->container->acquire_snapshot({}));
  EpochNumber epoch = 0;
  for (const auto writer_timeout : {30'000ms, 2400ms, 500ms}) {
    for (const bool is_pause : {true, false}) {
      simulation_.run_for(2min);  // The processes start to use agents again.
      join_epoch(++epoch, writer_timeout);
      // Each new agent fails too.
      for (Duration elapsed{}; elapsed < 2 * writer_timeout; elapsed += 50ms) {
        for (SimulatedNode* agent : host_.list_agents())
          is_pause ? agent->pause() : host_.kill_agent(*agent);
        simulation_.run_for(50ms);
      }
      EXPECT_EQ(commit_epoch().to_string(), "ok") << epoch;
      for (SimulatedNode* agent : host_.list_agents()) agent->resume();
    }
  }
  EXPECT_GT(sum_counter("client_agent_failures_total"), 4 * 4);
  EXPECT_THAT(list_pin_holders(), ElementsAre(3));
}

// The request has left the agent, so nothing on its host can stop it.
TEST_F(AgentSessionTest, TheRequestOfAnAbandonedAgentDoesNotRestoreAReleasedPin) {
  start_processes(1);
  SimulatedNode& agent = get_agent();
  simulation_.get_network().block_link(agent.get_host(), coordinator_node_.get_host());
  simulation_.schedule(50ms, [&] { agent.pause(); });
  EXPECT_TRUE(run(processes_[0]->container->acquire_snapshot({})).is_ok());
  simulation_.run_for(1s);
  // The log remembers only the last 8,192 releases, fewer than one restart of a large job makes.
  for (int count = 0; count < 8200; ++count)
    ASSERT_TRUE(run(container_->acquire_snapshot({})).is_ok());
  simulation_.run_for(1s);
  EXPECT_THAT(list_pin_holders(), IsEmpty());

  observe_requests();
  simulation_.get_network().unblock_link(agent.get_host(), coordinator_node_.get_host());
  simulation_.run_for(1s);
  EXPECT_EQ(count_requests(wire::Message::kAcquirePin), 1);
  EXPECT_THAT(list_pin_holders(), IsEmpty());
}

TEST_F(AgentSessionTest, AQueryDoesNotJoinOneThatWasSentBeforeACommit) {
  start_processes(2);
  simulation::SimulatedNetwork& network = simulation_.get_network();
  network.block_link(coordinator_node_.get_host(), get_agent().get_host());
  TaskScope tasks;
  std::vector<EpochNumber> epochs;
  const auto record_epoch = [&](const Result<EpochNumber>& epoch) { epochs.push_back(*epoch); };
  tasks.spawn(processes_[0]->container->get_committed_epoch(), record_epoch);
  simulation_.run_for(50ms);
  ASSERT_TRUE(run(open_epoch(1)->commit()).is_ok());
  tasks.spawn(processes_[1]->container->get_committed_epoch(), record_epoch);
  simulation_.run_for(50ms);
  network.unblock_link(coordinator_node_.get_host(), get_agent().get_host());
  simulation_.run_for(1s);
  EXPECT_THAT(epochs, testing::UnorderedElementsAre(0, 1));
}

TEST_F(AgentSessionTest, ACallThroughANewAgentDoesNotOvertakeADirectOne) {
  start_processes(1);
  Process& process = *processes_[0];
  auto snapshot = *run(process.container->acquire_snapshot({}));
  simulation::SimulatedNetwork& network = simulation_.get_network();
  network.block_link(process.node.get_host(), coordinator_node_.get_host());
  host_.kill_agent(get_agent());
  simulation_.run_for(1ms);
  snapshot.reset();  // Releases the pin in the background, and starts the next agent.
  simulation_.run_for(50ms);
  simulation_.schedule(
      50ms, [&] { network.unblock_link(process.node.get_host(), coordinator_node_.get_host()); });
  EXPECT_EQ(run(process.core.delete_container("test", /*force=*/false)).to_string(), "ok");

  observe_requests();
  EXPECT_TRUE(run(process.core.list_containers()).is_ok());
  EXPECT_EQ(count_requests(wire::Message::kListContainers), 1);
}

TEST_F(AgentSessionTest, AHeartbeatInAPausedAgentDoesNotDelayThoseOfAShortLease) {
  start_processes(1);
  get_agent().pause();
  simulation_.run_for(Timeouts(cluster_.settings).idle_client_heartbeat_interval + 100ms);
  join_epoch(1, 500ms);
  simulation_.run_for(2s);
  EXPECT_EQ(commit_epoch().to_string(), "ok");
}

TEST_F(AgentSessionTest, AllProcessesThatLackSpaceForAPinPruneThoseOfExitedHolders) {
  cluster_.settings.server_capacity_bytes = 12 * kArrayBytes;
  start_processes(20);
  std::vector<std::shared_ptr<SnapshotReader>> snapshots;
  for (EpochNumber epoch = 1;; ++epoch) {
    ASSERT_TRUE(commit_array(epoch).is_ok());
    simulation_.run_for(2s);
    const auto snapshot = run(processes_[0]->container->acquire_snapshot({}));
    if (snapshot.status().code() == ErrorCode::kNoSpace) break;
    snapshots.push_back(*snapshot);
  }
  exited_pid_ = 1;
  // The first caller of each shared request for the list of pins is descheduled.
  simulation_.get_network().set_frame_observer(
      [this](const simulation::Host&, const simulation::Host& target, std::string_view header) {
        wire::Message request;
        request.ParseFromString(std::string(header));
        if (&target != &coordinator_node_.get_host() || !request.has_get_container()) return;
        SimulatedNode& node = processes_.at(request.get_container().process().pid() - 1)->node;
        node.pause();
        simulation_.schedule(100ms, [&node] { node.resume(); });
      });
  std::vector<Task<Result<std::shared_ptr<SnapshotReader>>>> acquisitions;
  for (const auto& process : processes_ | std::views::drop(1))
    acquisitions.push_back(process->container->acquire_snapshot({}));
  for (const auto& snapshot : run(wait_for_all(std::move(acquisitions))))
    EXPECT_EQ(snapshot.status().to_string(), "ok");
}

TEST_F(AgentSessionTest, APausedAgentDoesNotExtendTheConnectTimeout) {
  start_processes(1);
  get_agent().pause();
  SimulatedNode& node = simulation_.add_node("late-process");
  ClientCore core(node, cluster_, {.agent_connector = host_.make_connector(node)});
  EXPECT_LT(measure_duration([&] { EXPECT_TRUE(run(core.connect(2s)).is_ok()); }), 2s);
}

TEST_F(AgentSessionTest, ANewAgentServesReadsWhileTheCoordinatorsAreDown) {
  start_processes(1);
  ASSERT_TRUE(commit_array(1).is_ok());
  const auto snapshot = *run(processes_[0]->container->acquire_snapshot({}));
  coordinator_node_.pause();
  host_.kill_agent(get_agent());
  simulation_.run_for(1ms);
  EXPECT_TRUE(run(snapshot->open_array("array")).is_ok());
  EXPECT_EQ(sum_counter("client_agent_failures_total"), 1);
}

}  // namespace
}  // namespace epochstore::client
