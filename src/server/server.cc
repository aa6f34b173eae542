#include "server/server.h"

#include <map>
#include <optional>
#include <set>

#include "protocol/cluster_version.h"
#include "protocol/directive_pages.h"
#include "protocol/problem.h"
#include "server/coding/fragment_fetcher.h"
#include "server/disk_monitor.h"
#include "server/leader_session.h"
#include "server/replication/reconciler.h"
#include "server/request_router.h"
#include "server/sealer.h"

namespace epochstore::server {
namespace {

// Servers on a loopback address have no link.
size_t count_link_servers(const ServerOptions& options) {
  const std::vector<ServerLocation>& servers = options.cluster.initial_servers;
  if (options.id.value >= servers.size()) return 1;
  const std::string& address = servers[options.id.value].address;
  const std::string host_prefix = address.substr(0, address.rfind(':')) + ':';
  if (host_prefix.starts_with("127.")) return 1;
  return std::max<size_t>(1, std::ranges::count_if(servers, [&](const ServerLocation& server) {
                            return !server.is_removed && server.address.starts_with(host_prefix);
                          }));
}

// Connects the components that run on an open store.
class ServerCore {
 public:
  ServerCore(Runtime& runtime, DiskMonitor& disk, storage::Store& store, ServerOptions options)
      : options_(std::move(options)),
        disk_(disk),
        context_{runtime,     store,
                 disk,        options_.cluster.settings,
                 options_.id, count_link_servers(options_)},
        peers_(context_),
        reconciler_(context_, fetches_, [this](ContainerId id) { schedule_update(id); }),
        sealer_(context_, fetches_, reconciler_.get_catch_up(), [this] { schedule_report(); }),
        router_(context_, peers_, [this] { return get_node_status(); }) {}

  Status start_serving() {
    RETURN_IF_ERROR(router_.start_listening(options_.listen_address));
    LeaderSession::Handlers handlers;
    handlers.on_directive = [this](const wire::Directive& directive) {
      apply_directive(directive);
    };
    handlers.fill_report = [this](bool is_first, size_t window_bytes, wire::ServerReport& report) {
      fill_report(is_first, window_bytes, report);
    };
    session_.emplace(context_, options_, std::move(handlers));
    context_.request_directive = [this] {
      if (session_) session_->request_directive();
    };
    context_.has_leader = [this] { return session_ && session_->has_leader(); };
    schedule_tick();
    return {};
  }

  void stop_serving() {
    tick_timer_.reset();
    session_.reset();
    router_.stop_listening();
  }

  // Coalesces the changes of one loop iteration into one pass per container.
  void schedule_update(ContainerId id) {
    outdated_containers_.insert(id);
    if (update_timer_) return;
    update_timer_ = context_.runtime.start_timer({}, [this] { update_containers(); });
  }

  void handle_drain() {
    ++context_.progress_counter;
    context_.store_drained.notify_all();
    router_.handle_drain();
  }

 private:
  // The two parts of a wire::ContainerReport, encoded.
  struct SentReport {
    std::string other_fields;
    std::string retained_bytes;

    bool operator==(const SentReport&) const = default;
  };

  // A rebuild changes the map several times a second, mostly in groups of other servers.
  bool has_relevant_map_change(const wire::Directive& directive) const {
    const auto is_relevant = [this](const wire::ClusterMapDelta::Group& group) {
      return context_.cluster.is_member(GroupId(group.id())) ||
             std::ranges::count(group.entry().members(), context_.id.value,
                                &wire::Member::server) != 0;
    };
    const wire::ClusterMapDelta& delta = directive.map_delta();
    return directive.has_map() || !delta.servers().empty() ||
           std::ranges::any_of(delta.groups(), is_relevant);
  }

  // A process keeps its session through a pause, and then receives the commits that it has missed.
  void detect_pause() {
    const Time now = context_.runtime.get_time();
    if (now - std::exchange(activity_time_, now) >= context_.settings.lag_timeout) {
      outage_end_time_ = now + context_.settings.suspect_timeout;
    }
  }

  // The manifest gets these changes together with the record of `directive`.
  void undo_lost_revisions(const wire::Directive& directive) {
    const RejoinPlan plan = *context_.recorder.plan_rejoin(directive);
    context_.runtime.log(LogLevel::kWarning,
                         "a majority restart has lost revision {}; undoing commits of {} "
                         "containers, and fetching released epochs of {}",
                         context_.recorder.get_revision().number(), plan.rewind_epochs.size(),
                         plan.freed_epochs.size());
    context_.increment_metric("rejoins_after_lost_revisions_total");
    reconciler_.undo_lost_revisions(plan);
    context_.recorder.forget_lost_commits(plan);
    recorded_revision_ = 0;
    for (const auto& container : directive.containers()) {
      outdated_containers_.emplace(container.container());
    }
  }

  void apply_directive(const wire::Directive& directive) {
    detect_pause();
    if (!directive.fork_leaderships().empty()) undo_lost_revisions(directive);
    const bool follows_outage = directive.is_complete() || activity_time_ < outage_end_time_;
    const bool has_new_members = has_relevant_map_change(directive);
    const std::vector<ContainerId> changed_containers =
        context_.cluster.apply_directive(directive, follows_outage);
    context_.freed_views.erase_unneeded_views(context_.cluster);
    if (has_new_members || directive.is_complete() || !directive.deleted_containers().empty()) {
      reconciler_.drop_unassigned_replicas();
      std::erase_if(sent_reports_,
                    [&](const auto& entry) { return context_.cluster.is_deleted(entry.first); });
    }
    if (has_new_members) {
      for (const auto& [id, container] : context_.cluster.get_containers()) {
        outdated_containers_.insert(id);
      }
    }
    for (const ContainerId id : changed_containers) {
      const ContainerState* container = context_.cluster.find_container(id);
      if (container == nullptr) continue;
      context_.store.set_retained_epochs(id, container->highest_committed_epoch,
                                         container->retained_epochs);
      context_.store.set_expected_loss_counts(id, container->list_loss_counts());
      outdated_containers_.insert(id);
    }
    // Before the waiting reads resume, so that they find the new epoch installed.
    update_containers();
    for (const wire::ContainerDirective& container : directive.containers()) {
      if (container.requests_analysis())
        context_.store.request_analysis(ContainerId(container.container()));
    }
    context_.recorder.record_directive(directive);
    if (directive.requests_revision_record()) {
      tasks_.spawn(flush_revision(directive.revision()));
    }
    context_.state_changed.notify_all();
  }

  // After a failure, the leader repeats its request.
  Task<> flush_revision(wire::LogRevision revision) {
    Status status = co_await context_.store.flush_metadata();
    // On a full drive, a forced write that fails gives the next one the blocks of the reserve.
    if (status.code() == ErrorCode::kNoSpace)
      status = co_await context_.store.force_manifest_write();
    // A majority restart since then may have lost the revision, and reuses its number.
    if (!status.is_ok() || revision.majority_restart_count() !=
                               context_.recorder.get_revision().majority_restart_count()) {
      co_return;
    }
    recorded_revision_ = std::max(recorded_revision_, revision.number());
    has_unreported_revision_ = true;
    schedule_report();
  }

  void update_containers() {
    update_timer_.reset();
    for (const ContainerId id : std::exchange(outdated_containers_, {})) {
      reconciler_.reconcile_container(id);
      sealer_.update_container(id);
      unreported_containers_.insert(id);
      schedule_report();
    }
  }

  void schedule_report() {
    if (session_) session_->schedule_report();
  }

  // Returns the bytes that it has added.
  size_t add_container_report(ContainerId id, wire::ServerReport& report) {
    if (unreported_containers_.erase(id) == 0 || context_.cluster.find_container(id) == nullptr)
      return 0;
    wire::ContainerReport container = reconciler_.build_report(id);
    context_.recorder.add_blocked_replicas(container);
    wire::ContainerReport sizes;
    sizes.mutable_retained_bytes()->Swap(container.mutable_retained_bytes());
    SentReport& sent = sent_reports_[id];
    const SentReport previous =
        std::exchange(sent, {container.SerializeAsString(), sizes.SerializeAsString()});
    if (sent == previous) return 0;
    if (!sent.retained_bytes.empty() && sent.retained_bytes == previous.retained_bytes &&
        allows_protocol_9(context_.cluster.get_map())) {
      container.set_keeps_retained_bytes(true);
    } else {
      container.mutable_retained_bytes()->Swap(sizes.mutable_retained_bytes());
    }
    return std::max((*report.add_containers() = std::move(container)).ByteSizeLong(),
                    kMinContainerReportBytes);
  }

  void fill_report(bool is_first, size_t window_bytes, wire::ServerReport& report) {
    if (is_first) {
      sent_reports_.clear();
      for (const auto& [id, container] : context_.cluster.get_containers()) {
        unreported_containers_.insert(id);
      }
    }
    if (!sealer_.collect_reports(is_first, report)) schedule_report();
    size_t byte_count = 0;
    // A commit's quota check needs the container's usage.
    for (const wire::SealReport& seal : report.seals()) {
      byte_count += add_container_report(ContainerId(seal.container()), report);
    }
    // Until the rest follows, the leader counts the unreported replicas as incomplete. The
    // containers take turns, so that the changes of some delay no other indefinitely.
    while (!unreported_containers_.empty() && byte_count < window_bytes) {
      auto next = unreported_containers_.upper_bound(last_reported_container_);
      if (next == unreported_containers_.end()) next = unreported_containers_.begin();
      last_reported_container_ = *next;
      byte_count += add_container_report(last_reported_container_, report);
    }

    const storage::StoreUsage usage = context_.store.get_usage();
    report.set_map_version(context_.cluster.get_map().version());
    report.set_used_bytes(usage.used_bytes);
    report.set_available_bytes(usage.available_bytes);
    report.set_capacity_bytes(std::max<uint64_t>(usage.capacity_bytes, 1));  // 0 means unknown.
    report.set_is_manifest_full(usage.is_manifest_full);
    report.set_transferred_bytes(context_.fetched_bytes);
    report.set_remaining_transfer_bytes(reconciler_.get_catch_up().estimate_remaining_bytes());
    report.set_has_failing_learner(reconciler_.get_catch_up().has_failing_learner());
    report.set_progress_counter(context_.progress_counter);
    *report.mutable_inbound_load() = router_.get_write_service().describe_load();
    if (std::exchange(has_unreported_revision_, false) || is_first) {
      report.set_recorded_revision(recorded_revision_);
    }
    for (auto& denial : router_.take_denials()) *report.add_denials() = std::move(denial);
    report.set_disk_error(disk_.get_failure());
  }

  void schedule_tick() {
    tick_timer_ = context_.runtime.start_timer(context_.settings.heartbeat_interval, [this] {
      handle_tick();
      schedule_tick();
    });
  }

  void handle_tick() {
    detect_pause();
    disk_.handle_tick();
    if (session_) session_->handle_tick();
    peers_.check_timeouts();
    reconciler_.get_catch_up().handle_tick();
    sealer_.handle_tick();
    router_.handle_tick();
    context_.state_changed.notify_all();
    context_.store_drained.notify_all();
  }

  wire::NodeStatus get_node_status() {
    Metrics& metrics = context_.runtime.get_metrics();
    const storage::StoreUsage usage = context_.store.get_usage();
    const std::map<std::string_view, uint64_t> gauges = {
        {"storage_used_bytes", usage.used_bytes},
        {"storage_aggregation_pending", usage.has_background_work ? 1 : 0},
        {"storage_available_bytes", usage.available_bytes},
        {"storage_buffered_bytes", context_.store.get_buffered_bytes()},
        {"server_connection_count", router_.get_connection_count()},
        {"server_group_count", context_.cluster.get_assignments().size()},
        {"server_lagging_replica_count", reconciler_.get_catch_up().get_job_count()},
        {"server_log_index", context_.cluster.get_log_index()}};
    for (const auto& [name, value] : gauges) metrics.set_gauge(name, static_cast<double>(value));

    wire::NodeStatus status = options_.identity;
    status.set_is_ready(context_.cluster.is_synchronized());
    if (!status.is_ready()) status.set_detail("waiting for the coordinator leader");
    if (session_) session_->describe_registration(status);
    if (!disk_.get_failure().empty()) {
      *status.add_problems() = make_problem(
          "disk_failed", "its disk has failed: " + disk_.get_failure(),
          fmt::format(
              "repair or replace the drive; the server's groups are rebuilt elsewhere after "
              "rebuild_delay_ms, or at once after `epochstore node remove {}`",
              context_.id));
    }
    for (const auto& [name, value] : metrics.get_values()) {
      auto& metric = *status.add_metrics();
      metric.set_name(name);
      metric.set_value(value);
    }
    return status;
  }

  const ServerOptions options_;
  DiskMonitor& disk_;
  ServerContext context_;
  std::set<ContainerId> outdated_containers_;
  std::set<ContainerId> unreported_containers_;
  ContainerId last_reported_container_;
  // See wire::ServerReport. It starts with the record that the store has just loaded.
  uint64_t recorded_revision_ =
      context_.store.is_recovery_durable() ? context_.recorder.get_revision().number() : 0;
  bool has_unreported_revision_ = false;
  std::map<ContainerId, SentReport> sent_reports_;  // Of the current session.
  std::unique_ptr<Timer> update_timer_;
  Time activity_time_ = context_.runtime.get_time();
  Time outage_end_time_ = Time::min();
  std::unique_ptr<Timer> tick_timer_;
  PeerClient peers_;
  FragmentFetcher fragment_fetcher_{context_, peers_};
  FetchScheduler fetches_{context_, peers_};
  Reconciler reconciler_;
  Sealer sealer_;
  RequestRouter router_;
  std::optional<LeaderSession> session_;  // Present while serving.
  TaskScope tasks_;
};

class StorageServer final : public Server {
 public:
  Task<Status> open_store(Runtime& runtime, Disk& disk, ServerOptions options) {
    const Settings& settings = options.cluster.settings;
    storage::StoreOptions store_options;
    store_options.memory_bytes = Limits(settings).store_bytes;
    store_options.reserve_file_bytes = storage::kReserveFileBytes;
    store_options.capacity_bytes = settings.server_capacity_bytes;
    store_options.segment_bytes = settings.segment_bytes;
    store_options.scrub_interval = settings.scrub_interval;
    store_options.on_change = [this](ContainerId id) {
      if (core_) core_->schedule_update(id);
    };
    store_options.on_drain = [this] {
      if (core_) core_->handle_drain();
    };
    disk_ = std::make_unique<DiskMonitor>(runtime, disk, settings);
    auto store = co_await storage::Store::open(runtime, *disk_, std::move(store_options));
    if (const Result<DiskSpace> space = co_await disk_->get_space(); space.is_ok()) {
      const uint64_t limit_bytes = settings.server_capacity_bytes;
      options.drive_bytes =
          std::min(space->capacity_bytes, limit_bytes != 0 ? limit_bytes : UINT64_MAX);
    }
    // Resumes outside the monitor's task, so that an error may destroy the monitor.
    co_await runtime.sleep_for({});
    CO_RETURN_IF_ERROR(store);
    store_ = *std::move(store);
    core_ = std::make_unique<ServerCore>(runtime, *disk_, *store_, std::move(options));
    co_return core_->start_serving();
  }

  Task<Status> shut_down() override {
    core_->stop_serving();
    co_return co_await store_->flush_all();
  }

 private:
  std::unique_ptr<DiskMonitor> disk_;
  std::unique_ptr<storage::Store> store_;
  std::unique_ptr<ServerCore> core_;  // Its tasks are destroyed before the store.
};

}  // namespace

Task<Result<std::unique_ptr<Server>>> Server::start(Runtime& runtime, Disk& disk,
                                                    ServerOptions options) {
  auto server = std::make_unique<StorageServer>();
  CO_RETURN_IF_ERROR(co_await server->open_store(runtime, disk, std::move(options)));
  co_return std::unique_ptr<Server>(std::move(server));
}

}  // namespace epochstore::server
