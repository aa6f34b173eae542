#include "scale/scale_scenario.h"

#include <deque>

#include "client/client_core.h"
#include "coordinator/coordinator.h"
#include "server/server.h"
#include "simulated_agent/agent_host.h"
#include "simulated_runtime/simulation.h"

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;
using Nodes = std::vector<SimulatedNode*>;

constexpr double kBytesPerMegabit = 125'000;
constexpr const char* kContainerName = "ocean";

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

class ScaleScenario {
 public:
  explicit ScaleScenario(const ScaleOptions& options)
      : options_(options), simulation_(options.seed) {
    if (options.log_level) simulation_.enable_logging(*options.log_level);
    simulation_.get_network().set_frame_observer(
        [this](const Host& /*source*/, const Host& target, std::string_view header) {
          if (!leader_node_ || &target != &leader_node_->get_host()) return;
          ++leader_received_frame_count_;
          leader_received_bytes_ += header.size();
        });
  }

  ScaleReport run_scenario() {
    if (options_.fault_target == FaultTarget::kAgent && !options_.uses_agents) {
      return {Status(ErrorCode::kInvalidArgument, "a fault of an agent needs uses_agents")};
    }
    ScaleReport report{.status = start_cluster()};
    if (!report.status.is_ok()) return report;
    report.idle = measure_wait();
    Metrics::Values initial_metrics = simulation_.sum_metrics();
    report.status = run_job(report);
    simulation_.run_for(1s);  // A commit can return before every server has found a new leader.
    Metrics::Values metrics = simulation_.sum_metrics();
    const auto get_increase = [&](const std::string& name) {
      return static_cast<uint64_t>(metrics[name] - initial_metrics[name]);
    };
    report.election_count = get_increase("raft_elections_total");
    report.reconnect_count = get_increase("leader_reconnects_total");
    report.server_session_count = get_increase("server_sessions_total");
    report.degraded_commit_count = get_increase("degraded_commits_total");
    report.agent_failure_count = get_increase("client_agent_failures_total");
    for (const SimulatedNode* node : coordinator_nodes_) {
      const Host& host = node->get_host();
      report.max_coordinator_sent_bytes =
          std::max(report.max_coordinator_sent_bytes, host.link->outbound.get_total_bytes());
      report.max_coordinator_cpu_seconds = std::max(
          report.max_coordinator_cpu_seconds, convert_to_seconds(host.processor->get_total_cost()));
    }
    return report;
  }

 private:
  struct Rank {
    SimulatedNode* node = nullptr;
    std::unique_ptr<client::ClientCore> core;
    std::unique_ptr<client::ContainerClient> container;
    std::unique_ptr<client::RankWriter> writer;
  };
  using RankStep = Task<Status> (ScaleScenario::*)(uint32_t);

  Nodes add_nodes(std::string_view role, uint32_t count, uint32_t count_per_host,
                  double host_mbit) {
    const LinkOptions link_options{static_cast<uint64_t>(host_mbit * kBytesPerMegabit),
                                   options_.queue_bytes};
    Nodes nodes;
    std::shared_ptr<SimulatedLink> link;
    for (uint32_t index = 0; index < count; ++index) {
      if (index % count_per_host == 0) link = std::make_shared<SimulatedLink>(link_options);
      nodes.push_back(&simulation_.add_node(
          fmt::format("{}-{}:{}", role, index / count_per_host, 7400 + index % count_per_host)));
      nodes.back()->attach_link(link);
    }
    return nodes;
  }

  static std::string get_host_name(const SimulatedNode& node) {
    return node.get_name().substr(0, node.get_name().find(':'));
  }

  Status start_cluster() {
    coordinator_nodes_ =
        add_nodes("coordinator", options_.coordinator_count, 1, options_.coordinator_mbit);
    server_nodes_ = add_nodes("server", options_.server_count, options_.servers_per_host,
                              options_.servers_per_host * options_.server_mbit);
    cluster_.group_count =
        options_.group_count != 0 ? options_.group_count : 10 * options_.server_count;
    ProcessorCosts costs;
    for (Duration* cost : {&costs.per_handshake, &costs.per_system_call, &costs.per_frame,
                           &costs.per_copied_byte, &costs.per_parsed_byte}) {
      *cost *= options_.cost_factor;
    }
    for (SimulatedNode* node : coordinator_nodes_) {
      node->limit_processor(costs);
      cluster_.coordinator_addresses.push_back(node->get_name());
    }
    for (SimulatedNode* node : server_nodes_) {
      node->limit_processor({});
      cluster_.initial_servers.push_back({node->get_name(), get_host_name(*node)});
    }
    for (uint32_t index = 0; SimulatedNode* const node : coordinator_nodes_) {
      auto coordinator = simulation_.run_task(coordinator::Coordinator::start(
          *node, node->get_disk(), {cluster_, index++, node->get_name()}));
      RETURN_IF_ERROR(coordinator);
      coordinators_.push_back(*std::move(coordinator));
    }
    for (uint32_t index = 0; SimulatedNode* const node : server_nodes_) {
      auto server = simulation_.run_task(server::Server::start(
          *node, node->get_disk(), {cluster_, ServerId(index++), node->get_name()}));
      RETURN_IF_ERROR(server);
      servers_.push_back(*std::move(server));
    }
    client::ClientCore administrator(simulation_.add_node("administrator"), cluster_, {});
    RETURN_IF_ERROR(simulation_.run_task(administrator.create_container(kContainerName)));
    simulation_.run_for(5s);
    leader_node_ = *std::ranges::max_element(coordinator_nodes_, {}, [](SimulatedNode* node) {
      return node->get_metrics().get_series("log_entries_total");
    });
    return {};
  }

  std::shared_ptr<client::AgentConnector> make_connector(const SimulatedNode& process) {
    if (ranks_.size() % options_.processes_per_host == 0) {
      agent_hosts_.emplace_back(
          simulation_, get_host_name(process), cluster_,
          AgentHostOptions{.link = process.get_host().link, .processor = ProcessorCosts()});
    }
    return agent_hosts_.back().make_connector(process);
  }

  Status run_job(ScaleReport& report) {
    for (SimulatedNode* node : add_nodes("client", options_.process_count,
                                         options_.processes_per_host, options_.client_host_mbit)) {
      client::CoreOptions core_options;
      core_options.process.set_host(get_host_name(*node));
      core_options.process.set_pid(ranks_.size() + 1);
      core_options.process.set_boot_id(std::string(36, 'b'));  // The length of a real one.
      if (options_.uses_agents) core_options.agent_connector = make_connector(*node);
      ranks_.push_back({node, std::make_unique<client::ClientCore>(*node, cluster_, core_options)});
    }
    StepCost unreported;
    RETURN_IF_ERROR(run_step("launch", &ScaleScenario::launch_rank, report.launch));
    RETURN_IF_ERROR(run_step("write", &ScaleScenario::write_rank, unreported));
    report.wait = measure_wait();
    RETURN_IF_ERROR(run_step("commit", &ScaleScenario::commit_rank, report.commit));
    if (options_.fault == Fault::kNone) return {};
    ++epoch_;
    RETURN_IF_ERROR(run_step("join", &ScaleScenario::join_rank, unreported));
    simulation_.run_for(1s);
    is_fault_pending_ = true;
    inject_fault_if_due();
    return run_step("commit", &ScaleScenario::write_and_commit_rank, report.fault_commit);
  }

  StepCost get_total_cost() const {
    return {convert_to_seconds(simulation_.get_elapsed()),
            static_cast<uint64_t>(leader_node_->get_metrics().get_series("log_entries_total")),
            convert_to_seconds(leader_node_->get_host().processor->get_total_cost()),
            leader_received_frame_count_, leader_received_bytes_};
  }

  StepCost get_cost_since(const StepCost& start) const {
    const StepCost end = get_total_cost();
    return {end.seconds - start.seconds, end.log_entry_count - start.log_entry_count,
            end.leader_cpu_seconds - start.leader_cpu_seconds,
            end.leader_received_frame_count - start.leader_received_frame_count,
            end.leader_received_bytes - start.leader_received_bytes};
  }

  StepCost measure_wait() {
    const StepCost start = get_total_cost();
    simulation_.run_for(1s);
    return get_cost_since(start);
  }

  // Runs `step` on all ranks at once, and sets `cost` if all succeed.
  Status run_step(std::string_view name, RankStep step, StepCost& cost) {
    const StepCost start = get_total_cost();
    size_t finished_count = 0;
    Status error;
    TaskScope tasks;
    for (uint32_t rank = 0; rank < ranks_.size(); ++rank) {
      tasks.spawn((this->*step)(rank), [&](const Status& status) {
        ++finished_count;
        if (error.is_ok()) error = status;
      });
    }
    const auto is_done = [&] {
      inject_fault_if_due();
      return finished_count == ranks_.size() || !error.is_ok();
    };
    if (!simulation_.run_until(is_done, std::chrono::seconds(options_.timeout_seconds))) {
      return make_error(ErrorCode::kTimeout, "{} of {} ranks finished the {} of epoch {} in {} s",
                        finished_count, ranks_.size(), name, epoch_, options_.timeout_seconds);
    }
    if (error.is_ok()) cost = get_cost_since(start);
    return error;
  }

  Task<Status> launch_rank(uint32_t rank) {
    if (const Duration spread = 1ms * options_.launch_spread_ms; spread != 0ms) {
      const uint32_t first_host_rank = rank - rank % options_.processes_per_host;
      co_await ranks_[rank].node->sleep_for(spread * first_host_rank / options_.process_count);
    }
    const auto container = co_await ranks_[rank].core->open_container(kContainerName);
    CO_RETURN_IF_ERROR(container);
    ranks_[rank].container = std::make_unique<client::ContainerClient>(*container);
    co_return co_await join_rank(rank);
  }

  Task<Status> join_rank(uint32_t rank) {
    const EpochOptions options{
        .run_id = "run", .rank = rank, .writer_count = options_.process_count};
    auto writer = co_await ranks_[rank].container->open_epoch(epoch_, options);
    CO_RETURN_IF_ERROR(writer);
    ranks_[rank].writer = *std::move(writer);
    co_return Status();
  }

  Task<Status> write_rank(uint32_t rank) {
    const uint64_t byte_count = options_.rank_bytes;
    if (byte_count == 0) co_return Status();
    client::RankWriter& writer = *ranks_[rank].writer;
    const ArraySpec spec{.data_type = DataType::kUint8,
                         .shape = {ranks_.size() * byte_count},
                         .chunk_shape = {byte_count},
                         .compression = false};
    for (uint32_t field = 1; field < options_.field_count; ++field)
      CO_RETURN_IF_ERROR(co_await writer.require_array(fmt::format("field-{}", field), spec));
    const auto array = co_await writer.require_array("temperature", spec);
    CO_RETURN_IF_ERROR(array);
    std::string bytes(byte_count, 0);
    for (char& byte : bytes) byte = static_cast<char>(simulation_.get_random().generate());
    const Selection selection = Hyperslab{{rank * byte_count}, {byte_count}};
    const MemoryView source{bytes.data(), bytes.size()};
    co_return co_await writer.write(**array, selection, source);
  }

  Task<Status> commit_rank(uint32_t rank) {
    if (const std::chrono::milliseconds spread(options_.commit_spread_ms); spread != 0ms) {
      co_await ranks_[rank].node->sleep_for(simulation_.get_random().generate_duration({}, spread));
    }
    co_return (co_await ranks_[rank].writer->commit()).status();
  }

  Task<Status> write_and_commit_rank(uint32_t rank) {
    CO_RETURN_IF_ERROR(co_await write_rank(rank));
    co_return co_await commit_rank(rank);
  }

  SimulatedNode& select_fault_target() const {
    if (options_.fault_target == FaultTarget::kServer) return *server_nodes_.front();
    if (options_.fault_target == FaultTarget::kAgent)
      return *agent_hosts_.front().list_agents().front();
    if (options_.fault_target == FaultTarget::kLeader) return *leader_node_;
    return *(coordinator_nodes_.front() == leader_node_ ? coordinator_nodes_.back()
                                                        : coordinator_nodes_.front());
  }

  void inject_fault_if_due() {
    if (!is_fault_pending_) return;
    const double seal_count = leader_node_->get_metrics().get_series("early_seals_total");
    if (options_.is_fault_at_seal && seal_count < static_cast<double>(epoch_)) return;
    is_fault_pending_ = false;
    SimulatedNode& target = select_fault_target();
    target.log(LogLevel::kWarning, "the fault begins");
    if (options_.fault == Fault::kKill) {
      target.crash(CrashKind::kProcess);
      if (options_.fault_target == FaultTarget::kAgent) agent_hosts_.front().kill_agent(target);
    }
    if (options_.fault == Fault::kPause) target.pause();
    if (options_.fault == Fault::kIsolate) simulation_.isolate_node(target);
  }

  const ScaleOptions options_;
  Simulation simulation_;
  ClusterDefinition cluster_;
  Nodes coordinator_nodes_;
  Nodes server_nodes_;
  SimulatedNode* leader_node_ = nullptr;  // The first one.
  uint64_t leader_received_frame_count_ = 0;
  uint64_t leader_received_bytes_ = 0;
  std::vector<std::unique_ptr<coordinator::Coordinator>> coordinators_;
  std::vector<std::unique_ptr<server::Server>> servers_;
  std::deque<AgentHost> agent_hosts_;
  std::deque<Rank> ranks_;
  EpochNumber epoch_ = 1;
  bool is_fault_pending_ = false;
};

}  // namespace

ScaleReport run_scale_scenario(const ScaleOptions& options) {
  return ScaleScenario(options).run_scenario();
}

}  // namespace epochstore::simulation
