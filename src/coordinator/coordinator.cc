#include "coordinator/coordinator.h"

#include "common/error.h"
#include "consensus/replicated_log.h"
#include "coordinator/audit_log.h"
#include "coordinator/connection_table.h"
#include "coordinator/creation_guard.h"
#include "coordinator/deferred_deleter.h"
#include "coordinator/gateway/gateway.h"
#include "coordinator/gateway/loopback_connection.h"
#include "coordinator/leader.h"
#include "coordinator/leader_announcer.h"
#include "coordinator/log_approver.h"
#include "coordinator/log_continuity.h"
#include "coordinator/log_restore/log_installer.h"
#include "coordinator/peer_links.h"
#include "coordinator/pin_salvage.h"
#include "coordinator/state/log_space.h"
#include "coordinator/versioned_state.h"
#include "protocol/cluster_version.h"
#include "protocol/problem.h"

namespace epochstore::coordinator {
namespace {

// Whether every coordinator handles `message` itself.
bool is_local_request(const wire::Message& message) {
  return message.has_consensus() || message.has_replace_coordinators() ||
         message.has_install_log() || message.has_get_node_status() || message.has_watch_leader();
}

// Connects the network, the replicated log, the state machine, the gateway and, while it leads, a
// Leader.
class ReplicatedCoordinator final : public Coordinator, private consensus::LogListener {
 public:
  ReplicatedCoordinator(Runtime& runtime, Disk& disk, CoordinatorOptions options)
      : runtime_(runtime),
        options_(std::move(options)),
        address_table_(runtime, disk, options_, [this] { handle_stored_table(); }),
        peers_(runtime, options_.cluster, address_table_),
        connections_(runtime, options_.cluster.settings, options_.index,
                     {.on_message =
                          [this](const Requester& requester, wire::Message message) {
                            handle_message(requester, std::move(message));
                          },
                      .on_relayed_message =
                          [this](const Requester& requester, wire::Message message) {
                            if (is_authorized(requester, message))
                              leader_->handle_request(requester, std::move(message));
                          },
                      .on_close =
                          [this](ConnectionId connection) {
                            if (leader_) leader_->handle_close(connection);
                            gateway_.handle_close(connection);
                            announcer_.handle_close(connection);
                          },
                      .get_log_position = [this] { return state_.get_position(); }}),
        gateway_(runtime, options_.cluster.settings, connections_,
                 [this](uint32_t index) { return connect_coordinator(index); }) {}

  Task<Status> open_log_and_listen(Disk& disk) {
    CO_RETURN_IF_ERROR(co_await address_table_.load_replacements());
    const ClusterDefinition& cluster = options_.cluster;
    const consensus::LogOptions log_options{
        .voter = options_.index,
        .voter_count = coordinator_count_,
        .election_timeout = cluster.settings.election_timeout,
        .snapshot_entry_count = cluster.settings.log_snapshot_entry_count,
        .majority_restart_delay = timeouts_.majority_restart};
    auto log = co_await consensus::ReplicatedLog::open(runtime_, disk, log_options, *this);
    CO_RETURN_IF_ERROR(log);
    log_ = *std::move(log);
    auto listener = runtime_.get_network().listen(
        options_.listen_address, [this](std::unique_ptr<Connection> connection) {
          connections_.add_connection(std::move(connection));
        });
    CO_RETURN_IF_ERROR(listener);
    listener_ = *std::move(listener);
    co_return Status();
  }

 private:
  void handle_message(const Requester& requester, wire::Message message) {
    if (has_failed_) return;
    const bool is_local = is_local_request(message);
    const bool requires_leader = message.requires_leader() || message.has_relay_requests();
    message.clear_requires_leader();
    if (!is_local && !requires_leader) {
      gateway_.relay_message(requester, message);
    } else if (!is_local && !leader_) {
      if (message.has_register_server() && requester.principal.access == Access::kCluster) {
        creation_.record_registration(message.register_server());
        approver_.record_registration(message.register_server());
      }
      if (message.has_server_report()) connections_.close_connection(requester.connection);
      connections_.send_response(requester, make_redirect());
    } else if (!is_authorized(requester, message)) {
      return;
    } else if (message.has_consensus()) {
      receive_consensus(message);
    } else if (message.has_replace_coordinators()) {
      connections_.send_response(requester, replace_coordinators(message.replace_coordinators()));
    } else if (message.has_install_log()) {
      connections_.send_response(requester,
                                 install_log(requester.principal, message.install_log()));
    } else if (message.has_get_node_status()) {
      connections_.send_response(requester, describe_node());
    } else if (message.has_watch_leader()) {
      announcer_.add_watcher(requester);
    } else {
      leader_->handle_request(requester, std::move(message));
    }
  }

  void handle_stored_table() {
    const wire::CoordinatorReplacements& table = address_table_.get_stored_replacements();
    if (!table.entries().empty() || table.resize_count() != 0) {
      connections_.set_announcement(describe_replacements());
    }
    if (coordinator_count_ == table.coordinator_count()) return;
    coordinator_count_ = table.coordinator_count();
    continuity_.set_coordinator_count(coordinator_count_);
    const bool has_roster = state_.get_lineage().get_roster().coordinator_count() != 0;
    if (log_) log_->change_voter_count(coordinator_count_, /*is_change_fenced=*/has_roster);
  }

  Reply install_log(const Principal& sender, const wire::InstallLogRequest& part) {
    RETURN_IF_ERROR(installer_.add_part(part, sender.protocol_version, *log_));
    wire::Message reply;
    reply.mutable_empty();
    return reply;
  }

  void receive_consensus(const wire::Message& message) {
    if (address_table_.merge_replacements(message.sender_replacements()).is_ok() &&
        address_table_.may_receive_consensus(message.sender_replacements())) {
      log_->receive_message(message.consensus());
      continuity_.record_report(message.continuity(), *log_);
      if (stored::RestorePins report; leader_ && !message.continuity().restore_pins().empty() &&
                                      report.ParseFromString(message.continuity().restore_pins())) {
        leader_->handle_salvage(report);
      }
      // A new leader announces itself once it serves requests.
      const std::optional<uint32_t> leader = log_->get_leader();
      if (!leader || leader == options_.index) return;
      announce_leader(*leader);
      // The leader's padding tests only its outbound path, and it cannot know of stalled requests.
      if (gateway_.take_link_loss() || !message.padding().empty()) peers_.pad_next_message(*leader);
    }
  }

  void announce_leader(uint32_t leader) {
    has_known_leader_ = true;
    gateway_.set_leader(leader);
    announcer_.set_leader(leader, log_->get_term());
  }

  Reply replace_coordinators(const wire::CoordinatorReplacements& replacements) {
    RETURN_IF_ERROR(address_table_.merge_replacements(replacements));
    return describe_replacements();
  }

  wire::Message describe_replacements() const {
    wire::Message message;
    *message.mutable_coordinator_replacements() = address_table_.get_stored_replacements();
    return message;
  }

  // Sends the refusal if it is not.
  bool is_authorized(const Requester& requester, const wire::Message& message) {
    const Status status = state_.authorize_request(requester.principal, message);
    if (status.is_ok()) {
      if (get_permission(message).is_audited && !get_request_traits(message)->is_logged) {
        audit_.record_request(requester.principal, message);
      }
      return true;
    }
    auto send_denial = [this, requester, status, type = message.body_case(),
                        container_name = state_.find_container_name(message)] {
      runtime_.get_metrics().increment("refused_requests_total");
      audit_.record_denial(requester.principal, type, container_name, status);
      connections_.send_response(requester, status);
    };
    if (leader_ && requester.principal.access != Access::kCluster && !is_local_request(message)) {
      leader_->deny_request(requester, std::move(send_denial));
    } else {
      send_denial();
    }
    return false;
  }

  std::unique_ptr<Connection> connect_coordinator(uint32_t index) {
    if (index != options_.index)
      return runtime_.get_network().connect(address_table_.get_address(index));
    auto [initiator, acceptor] = make_loopback_connection(runtime_);
    connections_.add_connection(std::move(acceptor));
    return std::move(initiator);
  }

  // The message is the leader's address, or empty.
  Status make_redirect() const {
    const std::optional<uint32_t> leader = log_->get_leader();
    return {ErrorCode::kNotLeader, leader ? address_table_.get_address(*leader) : ""};
  }

  wire::Message describe_node() {
    wire::Message message;
    wire::NodeStatus& status = *message.mutable_node_status() = options_.identity;
    const std::optional<std::string> recovery = log_->describe_recovery();
    status.set_is_ready(!recovery && !log_->is_awaiting_space());
    status.set_is_leader(leader_ != nullptr);
    status.set_detail(recovery.value_or(""));
    status.set_has_no_log(log_->is_empty());
    if (log_->is_empty() && !recovery && !log_->get_leader())
      creation_.describe_missing_log(status);
    status.set_previous_version_connection_count(connections_.count_previous_version_connections());
    describe_space_shortage(status);
    if (recovery && !log_->get_leader()) describe_unfinished_removal(status);
    audit_.describe_problem(status);
    if (leader_) {
      leader_->describe_log_problems(status);
      status.set_applied_log_index(applied_index_);
      for (uint32_t voter = 0; voter < coordinator_count_; ++voter)
        status.add_stored_log_indexes(log_->get_stored_index(voter));
    }
    runtime_.get_metrics().set_gauge("applied_log_index", static_cast<double>(applied_index_));
    for (const auto& [name, value] : runtime_.get_metrics().get_values()) {
      auto& metric = *status.add_metrics();
      metric.set_name(name);
      metric.set_value(value);
    }
    return message;
  }

  void describe_unfinished_removal(wire::NodeStatus& status) {
    if (!approver_.is_removal_unfinished(log_->get_state(),
                                         address_table_.describe_stored_roster())) {
      return;
    }
    *status.add_problems() = make_problem(
        "resize_unfinished", "has had no leader since the removal of two coordinators",
        "start the remaining coordinators, or replace a lost one once the removed ones are off");
  }

  void describe_space_shortage(wire::NodeStatus& status) const {
    if (log_->is_awaiting_space()) {
      *status.add_problems() = make_problem("no_space", "its drive has no space for its log",
                                            "free space on that drive; it then resumes by itself");
    } else if (leader_ && leader_->is_refusing_growth()) {
      *status.add_problems() =
          make_problem("no_space", "refuses new epochs, because the coordinators' drives are full",
                       "free space on those drives, or delete containers, named snapshots or pins");
    }
  }

  void apply_command(uint64_t index, std::string_view command) override {
    if (has_failed_) return;
    Changes changes;
    Result<std::vector<Reply>> replies = versioned_state_.apply_entry(command, changes);
    const Status status = replies.is_ok() ? update_cluster_version() : replies.status();
    if (!status.is_ok()) return stop_with_error(status, "log entry", index);
    applied_index_ = index;
    for (const wire::AuditRecord& record : changes.audit_records) audit_.record_change(record);
    if (leader_) leader_->handle_entry(*std::move(replies), changes);
    if (std::exchange(has_submitted_upgrade_, false)) change_leadership(true);
    if (!changes.closed_epochs.empty()) deleter_.add_object(std::move(changes.closed_epochs));
  }

  Status update_cluster_version() {
    const wire::ClusterMap& map = state_.get_membership().get_map();
    if (map.version() == 0 || get_cluster_version(map) == cluster_version_) return {};
    // The next release deletes the gates, so it cannot replay the entries before a finalization.
    if (std::exchange(cluster_version_, get_cluster_version(map)) != 0) log_->request_snapshot();
    RETURN_IF_ERROR(check_cluster_version(cluster_version_));
    if (allows_protocol_9(map)) log_->raise_file_version(cluster_version_);
    return {};
  }

  // After a failure the state lacks entries, and an empty snapshot is refused when it is loaded.
  BufferList save_snapshot() override {
    return has_failed_ ? BufferList() : versioned_state_.encode_snapshot();
  }

  uint64_t estimate_pending_growth() const override {
    return estimate_commit_growth(state_.get_containers());
  }

  void restore_snapshot(uint64_t index, std::string_view snapshot) override {
    EPOCHSTORE_CHECK(!leader_);
    cluster_version_ = 0;
    Status status = versioned_state_.restore_snapshot(snapshot);
    if (status.is_ok()) status = update_cluster_version();
    if (!status.is_ok()) return stop_with_error(status, "the snapshot at log index", index);
    for (const auto& record : state_.get_audit_history().get_records())
      audit_.record_change(record);
    applied_index_ = index;
  }

  void reset_state() override {
    EPOCHSTORE_CHECK(!leader_);
    versioned_state_.reset_state();
    cluster_version_ = 0;
    applied_index_ = 0;
  }

  void apply_majority_restart(uint64_t index, uint64_t leader_id) override {
    EPOCHSTORE_CHECK(!leader_);
    versioned_state_.apply_majority_restart(leader_id);
    applied_index_ = index;
  }

  Status approve_log(const consensus::LogState& log) override {
    return approver_.approve_log(log, address_table_.describe_stored_roster());
  }

  std::string salvage_log(const consensus::LogState& log) override { return salvage_pins(log); }

  // A report accompanies a Raft message to the leader, and is repeated until the log has it.
  void add_salvage_report(uint32_t receiver, wire::ContinuityReport& continuity) {
    if ((!leader_ && log_->get_leader() != receiver) || runtime_.get_time() < next_salvage_time_) {
      return;
    }
    const std::optional<stored::RestorePins> report =
        report_lost_pins(options_.index, state_, *log_);
    if (!report) return;
    next_salvage_time_ = runtime_.get_time() + options_.cluster.settings.heartbeat_interval;
    if (leader_) {
      leader_->handle_salvage(*report);
    } else {
      continuity.set_restore_pins(report->SerializeAsString());
    }
  }

  void change_leadership(bool is_leader) override {
    has_submitted_upgrade_ = is_leader && !has_failed_ && versioned_state_.needs_upgrade();
    if (has_submitted_upgrade_) {
      runtime_.log(LogLevel::kInfo, "upgrading the log to format {}", kFormatVersion);
      return log_->submit_command(VersionedState::make_upgrade_entry(
          runtime_.get_unix_milliseconds(), runtime_.generate_random() | 1));
    }
    runtime_.log(LogLevel::kInfo, "{} leadership at log index {}", is_leader ? "gained" : "lost",
                 applied_index_);
    if (leader_) std::exchange(leader_, nullptr)->step_down(make_redirect());
    continuity_.set_election_uptime(std::nullopt);
    if (!is_leader || has_failed_) return;
    continuity_.set_election_uptime(state_.get_uptime_ms());
    continuity_.set_majority_restart_uptime(state_.get_lineage().get_majority_restart_uptime_ms());
    continuity_.update_leader_uptime(*log_);
    const bool has_no_predecessor = !has_known_leader_;
    announce_leader(options_.index);
    leader_ = std::make_unique<Leader>(runtime_, options_.cluster, state_, applied_index_,
                                       connections_, audit_, *log_, continuity_,
                                       address_table_.describe_stored_roster(), has_no_predecessor);
  }

  bool may_create_log() const override { return creation_.may_create_log(); }

  void send_message(uint32_t voter, std::string bytes) override {
    wire::Message message;
    message.set_consensus(std::move(bytes));
    *message.mutable_continuity() = continuity_.make_report();
    add_salvage_report(voter, *message.mutable_continuity());
    peers_.send_consensus(voter, std::move(message),
                          /*should_test_path=*/leader_ && leader_->has_lost_most_servers());
  }

  void stop_with_error(const Status& error, std::string_view subject, uint64_t index) {
    has_failed_ = true;
    runtime_.stop_with_error(
        make_error(error.code(), "{} {}: {}", subject, index, error.message()));
  }

  Runtime& runtime_;
  const CoordinatorOptions options_;
  CreationGuard creation_{static_cast<size_t>(
      std::ranges::count(options_.cluster.initial_servers, false, &ServerLocation::is_removed))};
  const Timeouts timeouts_{options_.cluster.settings};
  LogApprover approver_{runtime_, /*registration_timeout=*/timeouts_.majority_restart};
  LogInstaller installer_;
  LogContinuity continuity_{options_.index, options_.cluster.coordinator_addresses.size()};
  VersionedState versioned_state_;
  const StateMachine& state_ = versioned_state_.get_state();
  AuditLog audit_{runtime_, state_, options_.audit_sink};
  DeferredDeleter deleter_{runtime_, options_.cluster.settings.heartbeat_interval};
  uint32_t coordinator_count_ = 0;  // Of the stored address table.
  uint64_t applied_index_ = 0;
  Time next_salvage_time_ = Time::min();
  uint32_t cluster_version_ = 0;  // Of the applied state; 0 while it has no map.
  bool has_failed_ = false;
  bool has_known_leader_ = false;
  bool has_submitted_upgrade_ = false;  // It starts to lead once that entry has applied.
  CoordinatorAddressTable address_table_;
  PeerLinks peers_;
  ConnectionTable connections_;
  Gateway gateway_;
  LeaderAnnouncer announcer_{connections_};
  std::unique_ptr<consensus::ReplicatedLog> log_;
  std::unique_ptr<Leader> leader_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace

Task<Result<std::unique_ptr<Coordinator>>> Coordinator::start(Runtime& runtime, Disk& disk,
                                                              CoordinatorOptions options) {
  if (options.index >= options.cluster.coordinator_addresses.size()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "coordinator {} does not exist: the cluster has {} coordinators",
                         options.index, options.cluster.coordinator_addresses.size());
  }
  auto coordinator = std::make_unique<ReplicatedCoordinator>(runtime, disk, std::move(options));
  CO_RETURN_IF_ERROR(co_await coordinator->open_log_and_listen(disk));
  co_return std::unique_ptr<Coordinator>(std::move(coordinator));
}

}  // namespace epochstore::coordinator
