#include "simulator/seed_runner.h"

#include "simulator/certificate_checker.h"
#include "simulator/disk_failure_phases.h"
#include "simulator/final_checks.h"
#include "simulator/full_disk_workload.h"
#include "simulator/log_restore_phase.h"
#include "simulator/majority_restart_phase.h"
#include "simulator/name_digest_checker.h"
#include "simulator/quota_workload.h"
#include "simulator/reader_workload.h"
#include "simulator/relaunch_workload.h"
#include "simulator/retention_workload.h"
#include "simulator/roster_phase.h"
#include "simulator/writer_workload.h"

namespace epochstore::simulation {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxFaultPhaseDuration = 30s;
// Below epoch_timeout and the default rebuild_delay, so that neither hides a stall.
constexpr Duration kPhaseTimeout = 200s;
constexpr Duration kMaxAnswerInterval = 30s;
constexpr uint64_t kMaxMetadataBytes = uint64_t{128} << 10;  // Of a server that holds no data.

class SeedRun {
 public:
  SeedRun(Simulation& simulation, Profile profile, bool should_log_messages)
      : environment_(simulation, profile), faults_(environment_), readers_(environment_) {
    simulation.get_network().set_frame_observer(
        [this, should_log_messages](const Host& source, const Host& target,
                                    std::string_view header) {
          const auto& nodes = environment_.simulation.get_nodes();
          observe_frame(*nodes[source.index], *nodes[target.index], header, should_log_messages);
        });
  }
  ~SeedRun() {
    environment_.simulation.get_network().set_frame_observer({});
    // The clients' tasks refer to the workloads, and the phases to the clients' handles.
    phase_tasks_.reset();
    writing_tasks_.reset();
    environment_.writers.clear();
    environment_.readers.clear();
  }

  std::optional<std::string> run() {
    environment_.controller.log(LogLevel::kInfo, "{}", describe_scenario(environment_.scenario));
    run_phase("creating containers", create_containers());
    run_phase("injecting faults", run_workload_under_faults());
    run_phase("finishing the epochs", finish_writing());
    run_phase("waiting for health", wait_for_health());
    run_retained_epoch_phase();
    if (environment_.random.generate_bool(0.3)) {
      run_phase("writing with nodes down", write_with_nodes_down());
      run_phase("waiting for health", wait_for_health());
    }
    if (environment_.cluster.list_coordinators().size() > 1 &&
        environment_.random.generate_bool(0.15)) {
      run_phase("writing with a partitioned leader", write_with_partitioned_leader());
      run_phase("waiting for health", wait_for_health());
    }
    run_disk_failure_phases();
    const size_t coordinator_count = environment_.cluster.list_coordinators().size();
    if (coordinator_count >= 5 ||
        (coordinator_count > 1 && environment_.random.generate_bool(0.2))) {
      run_phase("writing after a power cycle", write_after_power_cycle());
      run_phase("waiting for health", wait_for_health());
    }
    if (coordinator_count > 1 && environment_.random.generate_bool(0.2)) {
      for (const size_t count : {coordinator_count + 2, coordinator_count}) {
        run_phase("writing during a resize", write_during_resize(count));
        run_phase("waiting for health", wait_for_health());
      }
    }
    run_phase("stopping readers", stop_readers(),
              [this] { return environment_.reader_answer_count; });
    if (environment_.random.generate_bool(0.08)) {
      run_phase("retaining epochs by age", run_retention_workload(environment_));
    }
    if (environment_.random.generate_bool(0.05)) {
      run_phase("filling a quota", run_quota_workload(environment_));
    }
    run_phase("freeing deleted objects", delete_objects());
    run_phase("freeing deleted containers", delete_containers());
    if (environment_.random.generate_bool(0.05)) {
      run_phase("waiting for health", wait_for_health());
      run_phase("filling the disks", run_full_disk_workload(environment_));
    } else if (environment_.random.generate_bool(0.3)) {
      run_phase("waiting for health", wait_for_health());
      run_phase("restoring the log from a backup", restore_log_from_backup(environment_));
    } else if (coordinator_count > 1 && environment_.random.generate_bool(0.7)) {
      run_phase("waiting for health", wait_for_health());
      run_phase("restarting a bare majority", restart_bare_majority(environment_));
    } else if (coordinator_count > 1) {
      run_phase("waiting for health", wait_for_health());
      run_phase("changing the coordinators with faults", change_roster_with_faults(environment_));
    }
    if (const size_t read_count = environment_.history.count_unchecked_reads()) {
      environment_.history.report_violation("{} reads are at epochs without an outcome",
                                            read_count);
    }
    certificates_.check_commits(environment_.scenario.layout, environment_.history);
    name_digests_.check_digests(environment_.history);
    return environment_.history.get_violation();
  }

 private:
  void observe_frame(const SimulatedNode& source, SimulatedNode& target, std::string_view header,
                     bool should_log) {
    wire::Message message;
    message.ParseFromArray(header.data(), static_cast<int>(header.size()));
    if (should_log) {
      target.log(LogLevel::kDebug, "from {}: {}", source.get_name(), message.ShortDebugString());
    }
    if (message.has_server_report()) {
      certificates_.record_report(source.get_name(), message.server_report());
    } else if (message.has_directive()) {
      certificates_.record_directive(target.get_name(), message.directive());
      name_digests_.record_directive(message.directive());
    }
  }

  // Returns the time that the disks need to serve all objects without a cache, or zero if the
  // servers have at least the memory that a config must give them.
  Duration estimate_uncached_read_time() const {
    constexpr int kReadsPerFileAndObject = 64;  // Four requests in each of 16 retained epochs.
    const Scenario& scenario = environment_.scenario;
    if (!scenario.lacks_server_cache()) return {};
    size_t file_count = 0;
    for (const ClusterNode* server : environment_.cluster.list_servers()) {
      file_count += server->get_node().get_disk().get_file_count();
    }
    const size_t object_count = scenario.workload.object_names.size();
    return kReadsPerFileAndObject * static_cast<int64_t>(file_count * object_count) *
           scenario.disk.max_latency;
  }

  uint64_t count_repaired_bytes() const {
    Metrics::Values sums = environment_.simulation.sum_metrics();
    return static_cast<uint64_t>(sums["salvaged_bytes_total"] + sums["transferred_bytes_total"]);
  }

  // A phase that reads all data passes `count_answers`. It may exceed kPhaseTimeout by
  // estimate_uncached_read_time(), but only while its reads or the servers' repairs advance.
  void run_phase(std::string_view name, Task<Status> task,
                 const std::function<uint64_t()>& count_answers = {}) {
    History& history = environment_.history;
    if (history.get_violation()) return;
    environment_.controller.log(LogLevel::kInfo, "phase: {}", name);
    phase_status_.reset();
    phase_tasks_->spawn(std::move(task),
                        [this](Status status) { phase_status_ = std::move(status); });
    Simulation& simulation = environment_.simulation;
    const auto has_ended = [&] { return phase_status_ || history.get_violation(); };
    const Duration deadline = simulation.get_elapsed() + kPhaseTimeout +
                              (count_answers ? estimate_uncached_read_time() : Duration::zero());
    std::ignore = simulation.run_until(has_ended, kPhaseTimeout - kMaxAnswerInterval);
    std::optional<uint64_t> progress;
    while (!has_ended() && simulation.get_elapsed() < deadline) {
      const uint64_t current = count_answers ? count_answers() + count_repaired_bytes() : 0;
      if (std::exchange(progress, current) == current) break;
      std::ignore = simulation.run_until(
          has_ended, std::min(kMaxAnswerInterval, deadline - simulation.get_elapsed()));
    }
    if (!has_ended()) {
      history.report_violation("no progress while {} {}", name,
                               environment_.administrator.get_health_problem());
    } else if (phase_status_ && !phase_status_->is_ok()) {
      history.report_violation("error while {}: {}", name, phase_status_->to_string());
    }
  }

  void run_retained_epoch_phase() {
    run_phase("checking retained epochs", check_all_retained_epochs(),
              [this] { return environment_.final_check_answer_count; });
  }

  void run_disk_failure_phases() {
    Random& random = environment_.random;
    if (environment_.history.get_violation()) return;
    if (environment_.scenario.layout.is_coded() && random.generate_bool(0.3)) {
      run_phase("erasing two domains",
                erase_two_domains(environment_, faults_.get_corrupted_server()));
      run_retained_epoch_phase();
      run_phase("waiting for health", wait_for_health());
    }
    if (random.generate_bool(0.1)) {
      const SimulatedCluster::NodeList servers = environment_.cluster.list_servers();
      ClusterNode* server = faults_.get_corrupted_server();
      if (!server) server = random.pick_element(servers);
      run_phase("writing with a failed disk",
                write_with_failed_disk(environment_, *server, jobs_.front()));
      run_phase("waiting for health", wait_for_health());
    }
    if (random.generate_bool(0.1)) {
      const auto count_no_answers = [] { return 0; };  // Only the salvage reads.
      run_phase("writing after disjoint corruption",
                write_after_disjoint_corruption(environment_, jobs_.front()), count_no_answers);
      run_phase("waiting for health", wait_for_health(), count_no_answers);
      run_retained_epoch_phase();
    }
    if (environment_.simulation.sum_metrics()["detected_losses_total"] != 0) {
      environment_.history.report_violation(
          "a server reported data as lost although a copy exists");
    }
  }

  void add_clients(TestEnvironment::ClientList& clients, std::string_view role, uint32_t count) {
    for (uint32_t index = 0; index < count; ++index) {
      SimulatedNode& node = environment_.simulation.add_node(fmt::format("{}-{}", role, index));
      const bool uses_agent =
          environment_.random.generate_bool(environment_.scenario.workload.agent_probability);
      clients.push_back(std::make_unique<ClientProcess>(
          node, environment_.scenario, uses_agent ? &environment_.agent_host : nullptr));
    }
  }

  Task<Status> create_containers() {
    const WorkloadOptions& options = environment_.scenario.workload;
    add_clients(environment_.writers, "writer", options.writer_process_count);
    add_clients(environment_.readers, "reader", options.reader_process_count);
    if (const GroupLayout& layout = environment_.scenario.layout; layout.is_coded()) {
      // The leader refuses a layout before it has formatted the cluster.
      co_await environment_.administrator.wait_until_ready(environment_.cluster.get_server(0));
      wire::Message request;
      request.mutable_add_layout()->set_data_count(layout.data_count);
      request.mutable_add_layout()->set_group_count(layout.group_count);
      CO_RETURN_IF_ERROR(co_await environment_.administrator.call_leader(std::move(request)));
    }
    for (uint32_t index = 0; index < options.container_count; ++index) {
      const std::string name = fmt::format("container-{}", index);
      const auto container = co_await environment_.writers.front()->get_core().create_container(
          name, options.container);
      CO_RETURN_IF_ERROR(container);
      environment_.containers.push_back({container->get_id(), name});
      jobs_.emplace_back(environment_, faults_, environment_.containers.back());
    }
    if (options.has_temporary_container) {
      const auto container = co_await environment_.writers.front()->get_core().create_container(
          "temporary", options.container);
      CO_RETURN_IF_ERROR(container);
      temporary_container_ = container->get_id();
      temporary_job_.emplace(environment_, faults_,
                             ContainerHandle{temporary_container_, "temporary"});
    }
    co_return Status();
  }

  Task<Status> run_workload_under_faults() {
    const WorkloadOptions& options = environment_.scenario.workload;
    // A voter's first recovery counts as the one rolled-back disk.
    for (const ClusterNode* coordinator : environment_.cluster.list_coordinators()) {
      co_await environment_.administrator.wait_until_ready(*coordinator);
    }
    faults_.start();
    readers_.start();
    for (WriterWorkload& job : jobs_) {
      writing_tasks_->spawn(job.write_epochs(options.epoch_count, options));
    }
    if (options.has_temporary_container) writing_tasks_->spawn(write_temporary_container());
    if (environment_.random.generate_bool(0.2)) {
      writing_tasks_->spawn(relaunches_.emplace(environment_).run_launches());
    }
    const Duration deadline = environment_.simulation.get_elapsed() + kMaxFaultPhaseDuration;
    while (writing_tasks_->get_task_count() != 0 &&
           environment_.simulation.get_elapsed() < deadline) {
      co_await environment_.controller.sleep_for(100ms);
    }
    // Faults continue while aggregation and catch-up work on the last epochs.
    co_await environment_.controller.sleep_for(environment_.random.generate_duration({}, 2s));
    co_await faults_.stop();
    co_return Status();
  }

  Task<Response> delete_container(ContainerId container) {
    wire::Message request;
    request.mutable_delete_container()->set_container(container.value);
    request.mutable_delete_container()->set_force(true);
    co_return co_await environment_.administrator.call_leader(std::move(request));
  }

  Task<> write_temporary_container() {
    co_await temporary_job_.value().write_epochs(3, environment_.scenario.workload);
    const Response response = co_await delete_container(temporary_container_);
    if (response.is_ok()) co_return;
    environment_.history.report_violation("delete_container: {}", response.status().to_string());
  }

  Task<Status> finish_writing() {
    while (writing_tasks_->get_task_count() != 0) co_await environment_.controller.sleep_for(100ms);
    co_return Status();
  }

  Task<Status> wait_for_health() {
    co_await environment_.administrator.wait_until_healthy();
    co_return Status();
  }

  Task<Status> check_all_retained_epochs() {
    for (const ContainerHandle& container : environment_.containers) {
      CO_RETURN_IF_ERROR(co_await check_retained_epochs(environment_, container));
    }
    co_return Status();
  }

  // One server and one coordinator that stay down must neither abort nor stall an epoch.
  Task<Status> write_with_nodes_down() {
    Random& random = environment_.random;
    const SimulatedCluster::NodeList servers = environment_.cluster.list_servers();
    const SimulatedCluster::NodeList coordinators = environment_.cluster.list_coordinators();
    SimulatedCluster::NodeList nodes = {faults_.get_corrupted_server()};
    if (!nodes.front()) nodes.front() = random.pick_element(servers);
    if (coordinators.size() > 1) nodes.push_back(random.pick_element(coordinators));
    for (ClusterNode* node : nodes) {
      if (random.generate_bool()) {
        node->crash(random.pick_value({CrashKind::kProcess, CrashKind::kPowerLoss}));
      } else {
        node->get_node().log(LogLevel::kInfo, "paused");
        node->get_node().pause();
      }
    }
    co_await write_healthy_epochs();
    for (ClusterNode* node : nodes) {
      node->get_node().resume();
      node->start();
    }
    co_return Status();
  }

  // One coordinator does not return, or returns with a wrong key.
  Task<Status> write_after_power_cycle() {
    environment_.count_event("power_cycles_without_a_coordinator");
    const SimulatedCluster::NodeList nodes = environment_.cluster.list_nodes();
    const SimulatedCluster::NodeList coordinators = environment_.cluster.list_coordinators();
    ClusterNode* const missing_node = environment_.random.pick_element(coordinators);
    const bool has_wrong_key = environment_.random.generate_bool();
    for (ClusterNode* node : nodes) node->crash(CrashKind::kPowerLoss);
    missing_node->get_node().set_wrong_key(has_wrong_key);
    for (ClusterNode* node : nodes) {
      if (node != missing_node || has_wrong_key) node->start();
    }
    co_await write_healthy_epochs();
    missing_node->get_node().set_wrong_key(false);
    missing_node->start();
    co_return Status();
  }

  // The change of the coordinators' number aborts no epoch, also if one of them crashes meanwhile.
  Task<Status> write_during_resize(uint32_t count) {
    Random& random = environment_.random;
    SimulatedCluster& cluster = environment_.cluster;
    const auto wait_briefly = [&] {
      return environment_.controller.sleep_for(random.generate_duration({}, 300ms));
    };
    writing_tasks_->spawn(write_healthy_epochs());
    co_await wait_briefly();
    const SimulatedCluster::NodeList old_nodes = cluster.list_coordinators();
    const auto pick_remaining_node = [&] {
      return old_nodes[random.generate_below(std::min<size_t>(count, old_nodes.size()))];
    };
    for (ClusterNode* node : cluster.resize_coordinators(count)) {
      node->start();
      co_await wait_briefly();
    }
    if (count < old_nodes.size()) {
      wire::Message request;
      request.mutable_replace_coordinators()->set_coordinator_count(count);
      request.mutable_replace_coordinators()->set_resize_count(cluster.get_resize_count());
      CO_RETURN_IF_ERROR(
          co_await environment_.administrator.call_node(*pick_remaining_node(), request));
    }
    ClusterNode* crashing_node = pick_remaining_node();
    crashing_node->crash(CrashKind::kPowerLoss);
    co_await wait_briefly();
    crashing_node->start();
    while (cluster.list_coordinators().size() != count) co_await wait_briefly();
    co_return co_await finish_writing();
  }

  // A leader that reaches only its peers must serve through them, and abort no epoch.
  Task<Status> write_with_partitioned_leader() {
    const ClusterNode* leader = co_await environment_.administrator.find_leader();
    if (!leader) co_return Status();
    const auto timer =
        environment_.controller.start_timer(environment_.random.generate_duration({}, 20ms),
                                            [&] { faults_.set_partitioned(*leader, true); });
    co_await write_healthy_epochs();
    faults_.set_partitioned(*leader, false);
    co_return Status();
  }

  Task<> write_healthy_epochs() {
    WorkloadOptions options = environment_.scenario.workload;
    options.rank_failure_probability = options.pipeline_probability = 0;
    co_await jobs_.front().write_epochs(2, options);
  }

  Task<Status> stop_readers() {
    co_await readers_.stop();
    for (const ContainerHandle& container : environment_.containers) {
      CO_RETURN_IF_ERROR(co_await release_leaked_pins(environment_, container));
    }
    co_return Status();
  }

  Task<Status> delete_objects() {
    for (size_t index = 0; index < jobs_.size(); ++index) {
      const auto& states =
          environment_.history.get_committed_states(environment_.containers[index].id);
      const auto container =
          co_await environment_.writers.front()->open_container(environment_.containers[index]);
      CO_RETURN_IF_ERROR(container);
      const uint32_t retain_count = environment_.scenario.workload.container.retain_count.value();
      CO_RETURN_IF_ERROR(co_await container->set_retention({retain_count}));
      OperationList deletions;
      for (const auto& [name, spec] : extract_schema(states.rbegin()->second)) {
        deletions.push_back({.kind = Operation::Kind::kDeleteObject, .object = name});
      }
      co_await jobs_[index].write_epoch(std::move(deletions));
      for (uint32_t count = 1; count < retain_count; ++count) {
        co_await jobs_[index].write_epoch({});
      }
    }
    co_await wait_for_freed_space(environment_, kMaxMetadataBytes * (1 + jobs_.size()));
    co_return Status();
  }

  Task<Status> delete_containers() {
    for (const ContainerHandle& container : environment_.containers) {
      CO_RETURN_IF_ERROR(co_await delete_container(container.id));
    }
    co_await wait_for_freed_space(environment_, kMaxMetadataBytes);
    co_return Status();
  }

  TestEnvironment environment_;
  CertificateChecker certificates_;
  NameDigestChecker name_digests_;
  FaultInjector faults_;
  ReaderWorkload readers_;
  std::deque<WriterWorkload> jobs_;  // One per container.
  ContainerId temporary_container_;
  std::optional<WriterWorkload> temporary_job_;
  std::optional<RelaunchWorkload> relaunches_;
  std::optional<Status> phase_status_;
  std::unique_ptr<TaskScope> writing_tasks_ = std::make_unique<TaskScope>();
  std::unique_ptr<TaskScope> phase_tasks_ = std::make_unique<TaskScope>();
};

}  // namespace

SeedResult run_seed(uint64_t seed, Profile profile, std::optional<LogOptions> log_options) {
  Simulation simulation(seed);
  if (log_options) simulation.enable_logging(log_options->level);
  SeedRun run(simulation, profile, log_options && log_options->should_log_messages);
  SeedResult result{.violation = run.run()};
  result.trace_hash = simulation.get_trace_hash();
  result.counters = simulation.sum_metrics();
  std::erase_if(result.counters, [](const auto& series) {
    return !series.first.ends_with("_total") || series.second == 0;
  });
  result.counters["simulator_events_total"] = static_cast<double>(simulation.get_event_count());
  result.counters["simulator_seconds_total"] =
      std::chrono::duration<double>(simulation.get_elapsed()).count();
  return result;
}

}  // namespace epochstore::simulation
