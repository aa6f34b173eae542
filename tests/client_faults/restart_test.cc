// Many processes on several hosts read a checkpoint of many fields in another decomposition. The
// links are as slow as the share of one host among hundreds. All durations are simulated.

#include "client_faults/client_fixture.h"
#include "common/coding.h"
#include "simulated_agent/agent_host.h"

namespace epochstore::client {
namespace {

class RestartTest : public ClientFaultsTest {
 protected:
  static constexpr uint32_t kServerCount = 12;
  static constexpr uint32_t kHostCount = 4;
  static constexpr uint32_t kProcessCount = 32;
  static constexpr uint32_t kFieldCount = 40;
  static constexpr uint64_t kLinkBytesPerSecond = 1'000'000;
  static constexpr uint64_t kPartBytes = 60'000;  // Of one process and field.
  static constexpr uint64_t kFieldBytes = kProcessCount * kPartBytes;

  void SetUp() override {
    start_cluster(kServerCount, 5min, 10 * kServerCount);
    while (data_.size() < kFieldBytes + kFieldCount)
      append_fixed(data_, client_node_.generate_random());
    const auto writer = open_epoch(1);
    for (uint32_t field = 0; field < kFieldCount; ++field) {
      const auto array = *run(writer->require_array(std::to_string(field),
                                                    {DataType::kUint8, {kFieldBytes}, {33'000}}));
      const MemoryView source{data_.data() + field, kFieldBytes};
      ASSERT_TRUE(run(writer->write(*array, Hyperslab{{0}, {kFieldBytes}}, source)).is_ok());
    }
    ASSERT_TRUE(run(writer->commit()).is_ok());
  }

  // Returns the time that the links of `effective_server_count` servers need for the checkpoint,
  // over the duration of the restart.
  double run_restart(double effective_server_count) {
    for (SimulatedNode* node : server_nodes_) {
      node->attach_link(std::make_shared<simulation::SimulatedLink>(
          simulation::LinkOptions{kLinkBytesPerSecond, 2'000'000}));
    }
    for (uint32_t index = 0; index < kHostCount; ++index) {
      hosts_.emplace_back(simulation_, fmt::format("host-{}", index), cluster_,
                          simulation::AgentHostOptions());
    }
    std::vector<Task<Status>> reads;
    for (uint32_t index = 0; index < kProcessCount; ++index) {
      SimulatedNode& node = simulation_.add_node(fmt::format("process-{}", index));
      const auto connector = hosts_[index * kHostCount / kProcessCount].make_connector(node);
      ClientCore& core =
          processes_.emplace_back(node, cluster_, CoreOptions{.agent_connector = connector});
      reads.push_back(read_parts(*run(core.open_container("test")), index));
    }
    const std::chrono::duration<double> duration = measure_duration(
        [&] { EXPECT_EQ(run(wait_for_success(std::move(reads))).to_string(), "ok"); });
    return static_cast<double>(kFieldCount * kFieldBytes) / duration.count() /
           (effective_server_count * static_cast<double>(kLinkBytesPerSecond));
  }

  // Requests then wait in the server's sockets, where it cannot count them.
  void limit_processor(uint32_t server, double share_of_link_rate) {
    const std::chrono::duration<double> byte_time(1 / (share_of_link_rate * kLinkBytesPerSecond));
    server_nodes_[server]->limit_processor(
        {.per_copied_byte = std::chrono::duration_cast<Duration>(byte_time)});
  }

  Task<> measure_byte_read(ClientCore& core, Duration& duration) {
    const auto container = *co_await core.open_container("test");
    const auto snapshot = *co_await container.acquire_snapshot({});
    const ReadableObject array = *co_await snapshot->open_array("0");
    const Time start_time = client_node_.get_time();
    std::string bytes(1, '\0');
    const Selection selection = Hyperslab{{0}, {1}};
    EXPECT_TRUE((co_await read_part(*snapshot, array, selection, bytes)).is_ok());
    duration = client_node_.get_time() - start_time;
    EXPECT_EQ(bytes, data_.substr(0, 1));
    EXPECT_TRUE((co_await snapshot->release()).is_ok());
  }

  std::deque<simulation::AgentHost> hosts_;
  Callback<uint32_t> on_open_ = [](uint32_t /*field*/) {};

 private:
  static Task<Status> read_part(const SnapshotReader& snapshot, ReadableObject array,
                                Selection selection, std::string& bytes) {
    co_return co_await snapshot.read(array, selection, {bytes.data(), bytes.size()});
  }

  Task<Status> read_parts(ContainerClient container, uint32_t index) {
    const auto snapshot = *co_await container.acquire_snapshot({});
    const Selection selection = Hyperslab{{index * kPartBytes}, {kPartBytes}};
    std::vector parts(kFieldCount, std::string(kPartBytes, '\0'));
    std::vector<Task<Status>> reads;
    for (uint32_t field = 0; field < kFieldCount; ++field) {
      const std::string name = std::to_string(field);
      const ReadableObject array = *co_await snapshot->open_array(name);
      on_open_(field);
      reads.push_back(read_part(*snapshot, array, selection, parts[field]));
    }
    CO_RETURN_IF_ERROR(co_await snapshot->run_reads(std::move(reads)));
    for (uint32_t field = 0; field < kFieldCount; ++field) {
      EXPECT_TRUE(parts[field] == data_.substr(index * kPartBytes + field, kPartBytes));
    }
    co_return Status();
  }

  std::string data_;  // Field n starts at byte n.
  std::deque<ClientCore> processes_;
};

TEST_F(RestartTest, FillsTheLinksWithFewRequests) {
  EXPECT_GT(run_restart(kServerCount), 0.8);
  Metrics::Values metrics = simulation_.sum_metrics();
  // A process's read has about three items, on as many servers.
  EXPECT_LT(metrics["client_read_requests_total"], kProcessCount * kFieldCount * 2 / 3);
  EXPECT_LT(metrics["client_read_bytes_total"], 1.05 * kFieldCount * kFieldBytes);
}

TEST_F(RestartTest, FillsTheLinksWithOneServerDown) {
  server_nodes_[0]->crash(simulation::CrashKind::kPowerLoss);
  EXPECT_GT(run_restart(kServerCount - 1), 0.8);
}

TEST_F(RestartTest, ServersThatAreShortOfCpuCauseNoTail) {
  limit_processor(0, 0.5);
  limit_processor(1, 0.2);
  EXPECT_GT(run_restart(kServerCount - 1.3), 0.8);
}

TEST_F(RestartTest, AServerThatOnlyAnswersPingsCausesNoTail) {
  server_nodes_[0]->get_disk().get_options().failure = simulation::DiskFailure::kHung;
  EXPECT_GT(run_restart(kServerCount - 1), 0.8);
}

TEST_F(RestartTest, ProcessesUseACatalogListingThatArrivesLate) {
  std::unique_ptr<Timer> timer;
  // A process looks up three objects by name, and then waits for the listing.
  on_open_ = [&](uint32_t field) {
    if (field != 2 || timer) return;
    for (SimulatedNode* node : server_nodes_) node->pause();
    timer = client_node_.start_timer(2s, [&] {
      for (SimulatedNode* node : server_nodes_) node->resume();
    });
  };
  run_restart(kServerCount);
  EXPECT_LT(simulation_.sum_metrics()["client_catalog_lookups_total"],
            kProcessCount * kFieldCount / 4);
}

TEST_F(RestartTest, AListingDoesNotWaitForAServerThatIsFarSlowerThanTheOthers) {
  const auto snapshot = *run(container_->acquire_snapshot({}));
  // Each server has its turn, since a listing uses only some of them.
  for (uint32_t index = 0; SimulatedNode * node : server_nodes_) {
    node->crash(simulation::CrashKind::kProcess);  // Empties its cache.
    servers_[index].reset();
    node->restart();
    start_server(index++);
    node->get_disk().get_options().failure = simulation::DiskFailure::kHung;
    simulation_.run_for(2s);
    const Duration duration = measure_duration(
        [&] { EXPECT_EQ(run(snapshot->list_objects({}))->entries.size(), kFieldCount); });
    EXPECT_LT(duration, 1s);
    // Each of these is a listing of one group.
    for (uint32_t field = 0; field < kFieldCount; ++field) {
      const std::string name = std::to_string(field);
      EXPECT_LT(measure_duration([&] { EXPECT_TRUE(run(snapshot->get_attributes(name)).is_ok()); }),
                2s);
    }
    node->get_disk().get_options().failure = simulation::DiskFailure::kNone;
  }
  EXPECT_GT(get_counter("client_list_failovers_total"), 0);
}

TEST_F(RestartTest, ASmallReadDoesNotWaitForTheReadsOfOtherProcesses) {
  Duration duration = Duration::max();
  std::optional<ClientCore> core;
  TaskScope task;
  const auto timer = client_node_.start_timer(1s, [&] {
    core.emplace(client_node_, cluster_,
                 CoreOptions{.agent_connector = hosts_[0].make_connector(client_node_)});
    task.spawn(measure_byte_read(*core, duration));
  });
  run_restart(kServerCount);
  EXPECT_LT(duration / 1ms, 1000);  // The restart takes 6 s.
}

TEST_F(RestartTest, ANewAgentReadsWhatAKilledOneHasNotDelivered) {
  const auto timer = client_node_.start_timer(3s, [&] {
    for (simulation::AgentHost& host : hosts_) host.kill_agent(*host.list_agents().front());
  });
  EXPECT_GT(run_restart(kServerCount), 0.6);
  EXPECT_EQ(simulation_.sum_metrics()["client_agent_failures_total"], kProcessCount);
}

struct CodedRestart {
  std::string code;
  double min_degraded_share = 0;  // A chunk's missing fragment costs k on the links.
};

class CodedRestartTest : public RestartTest, public testing::WithParamInterface<CodedRestart> {
 protected:
  CodedRestartTest() { container_options_.code = GetParam().code; }

  double count_degraded_items_during_silence(uint32_t silent_server_count) {
    const auto set_links_blocked = [&](bool is_blocked) {
      for (const simulation::AgentHost& host : hosts_) {
        for (SimulatedNode* server : std::span(server_nodes_).first(silent_server_count)) {
          const simulation::Host& agent = host.list_agents().front()->get_host();
          if (is_blocked) {
            simulation_.get_network().block_link(server->get_host(), agent);
          } else {
            simulation_.get_network().unblock_link(server->get_host(), agent);
          }
        }
      }
    };
    double degraded_count = 0;
    const auto count_degraded_items = [&] {
      return simulation_.sum_metrics()["client_read_degraded_items_total"];
    };
    const auto start_timer = client_node_.start_timer(2s, [&] {
      degraded_count = -count_degraded_items();
      set_links_blocked(true);
    });
    const auto end_timer = client_node_.start_timer(4s, [&] {
      degraded_count += count_degraded_items();
      set_links_blocked(false);
    });
    run_restart(kServerCount);
    return degraded_count;
  }
};

// Beside a checkpoint, each of a handshake's three round trips waits in the server's queue.
TEST_P(CodedRestartTest, AnAgentConnectsToAllServersWhileItListsASnapshot) {
  hosts_.emplace_back(simulation_, "host", cluster_, simulation::AgentHostOptions());
  SimulatedNode& node = simulation_.add_node("process");
  ClientCore core(node, cluster_, CoreOptions{.agent_connector = hosts_[0].make_connector(node)});
  std::set<std::pair<const simulation::Host*, const simulation::Host*>> frame_routes;
  simulation_.get_network().set_frame_observer(
      [&](const simulation::Host& source, const simulation::Host& target, std::string_view) {
        frame_routes.emplace(&source, &target);
      });
  const ContainerClient container = *run(core.open_container("test"));
  const auto snapshot = *run(container.acquire_snapshot({}));
  for (uint32_t field = 0; field < kFieldCount; ++field) {
    ASSERT_TRUE(run(snapshot->open_array(std::to_string(field))).is_ok());
  }
  simulation_.run_for(10ms);  // The listing does not wait for the other servers' handshakes.
  simulation_.get_network().set_frame_observer({});
  const simulation::Host& agent = hosts_[0].list_agents().front()->get_host();
  for (SimulatedNode* server : server_nodes_) {
    EXPECT_TRUE(frame_routes.contains({&agent, &server->get_host()})) << server->get_name();
  }
}

TEST_P(CodedRestartTest, FillsTheLinksWithFewRequests) {
  EXPECT_GT(run_restart(kServerCount), 0.8);
  Metrics::Values metrics = simulation_.sum_metrics();
  EXPECT_LT(metrics["client_read_requests_total"], kProcessCount * kFieldCount * 5 / 4);
  EXPECT_LT(metrics["client_read_bytes_total"] + metrics["fetched_fragment_bytes_total"],
            1.1 * kFieldCount * kFieldBytes);
}

TEST_P(CodedRestartTest, OneServerIsDown) {
  server_nodes_[0]->crash(simulation::CrashKind::kPowerLoss);
  EXPECT_GT(run_restart(kServerCount - 1), GetParam().min_degraded_share);
}

TEST_P(CodedRestartTest, SlowOwnersKeepServingTheirCells) {
  limit_processor(0, 0.5);
  limit_processor(1, 0.2);
  EXPECT_GT(run_restart(kServerCount - 1.3), 0.38);
  EXPECT_GT(simulation_.sum_metrics()["client_read_stolen_items_total"], 0);
}

class FourPlusTwoRestartTest : public RestartTest {
 protected:
  FourPlusTwoRestartTest() { container_options_.code = "4+2"; }
};

// Waiting for the slow servers gives a share of about 0.1.
TEST_F(FourPlusTwoRestartTest, FasterMembersDecodeTheCellsOfThreeSlowServers) {
  for (const uint32_t server : {0, 1, 2}) limit_processor(server, 0.1);
  EXPECT_GT(run_restart(kServerCount - 2.7), 0.15);
}

// Decoding the cells would take k times the work, from servers that are as busy.
TEST_P(CodedRestartTest, CellsWaitWhileManyOwnersAreSilent) {
  EXPECT_EQ(count_degraded_items_during_silence(4), 0);
}

TEST_P(CodedRestartTest, CellsWaitWhileMostMembersAreSilent) {
  EXPECT_EQ(count_degraded_items_during_silence(kServerCount - 3), 0);
}

// Each degraded item can also wait for such a server, which then has to be avoided too.
TEST_P(CodedRestartTest, AServerThatOnlyAnswersPingsStallsNoOther) {
  server_nodes_[0]->get_disk().get_options().failure = simulation::DiskFailure::kHung;
  EXPECT_GT(run_restart(kServerCount - 1), 0.42);
}

INSTANTIATE_TEST_SUITE_P(Codes, CodedRestartTest,
                         testing::Values(CodedRestart{"4+2", 0.55}, CodedRestart{"8+2", 0.42}));

}  // namespace
}  // namespace epochstore::client
