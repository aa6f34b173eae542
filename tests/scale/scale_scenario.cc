#include "scale/scale_scenario.h"

#include <deque>

#include "client/client_core.h"
#include "scale/scale_cluster.h"
#include "simulated_agent/agent_host.h"

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

class ScaleScenario : private ScaleCluster {
 public:
  explicit ScaleScenario(const ScaleOptions& options) : ScaleCluster(options) {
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

  uint64_t leader_received_frame_count_ = 0;
  uint64_t leader_received_bytes_ = 0;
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
