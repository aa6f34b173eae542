#include "coordinator/coordinator.h"

#include "common/error.h"
#include "consensus/replicated_log.h"
#include "coordinator/creation_guard.h"
#include "coordinator/handover_policy.h"
#include "coordinator/leader.h"
#include "coordinator/leader/connection_table.h"
#include "coordinator/peer_links.h"
#include "coordinator/rebuild/log_installer.h"

namespace epochstore::coordinator {
namespace {

// Connects the network, the replicated log, the state machine and, while it leads, a Leader.
class ReplicatedCoordinator final : public Coordinator, private consensus::LogListener {
 public:
  ReplicatedCoordinator(Runtime& runtime, Disk& disk, CoordinatorOptions options)
      : runtime_(runtime),
        options_(std::move(options)),
        roster_(runtime, disk, options_,
                [this] { connections_.set_announcement(describe_replacements()); }),
        peers_(runtime, options_.cluster, roster_),
        handover_(runtime, options_.cluster.settings),
        connections_(runtime, options_.cluster.settings,
                     {.on_message =
                          [this](const Requester& requester, wire::Message message) {
                            handle_message(requester, std::move(message));
                          },
                      .on_close =
                          [this](ConnectionId connection) {
                            if (leader_) leader_->handle_close(connection);
                          }}) {}

  Task<Status> open_log_and_listen(Disk& disk) {
    CO_RETURN_IF_ERROR(co_await roster_.load_replacements());
    const ClusterDefinition& cluster = options_.cluster;
    const consensus::LogOptions log_options{
        .voter = options_.index,
        .voter_count = static_cast<uint32_t>(cluster.coordinator_addresses.size()),
        .election_timeout = cluster.settings.election_timeout,
        .snapshot_entry_count = cluster.settings.log_snapshot_entry_count};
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
    if (const auto contact = identify_contact(requester, message)) record_contact(*contact);
    const bool is_local = message.has_consensus() || message.has_replace_coordinators() ||
                          message.has_install_log() || message.has_get_node_status();
    if (!is_local && !leader_) {
      if (message.has_register_server() && requester.principal.access == Access::kCluster) {
        creation_.record_registration(message.register_server());
      }
      if (message.has_server_report()) connections_.close_connection(requester.connection);
      connections_.send_response(requester, make_redirect());
    } else if (Status status = state_.authorize_request(requester.principal, message);
               !status.is_ok()) {
      runtime_.get_metrics().increment("refused_requests_total");
      connections_.send_response(requester, std::move(status));
    } else if (message.has_consensus()) {
      receive_consensus(message);
    } else if (message.has_replace_coordinators()) {
      connections_.send_response(requester, replace_coordinators(message.replace_coordinators()));
    } else if (message.has_install_log()) {
      connections_.send_response(requester, install_log(message.install_log()));
    } else if (message.has_redirect_report()) {
      handle_redirect_report(message.redirect_report());
    } else if (message.has_get_node_status()) {
      connections_.send_response(requester, describe_node());
    } else {
      leader_->handle_request(requester, std::move(message));
    }
  }

  Reply install_log(const wire::InstallLogRequest& part) {
    RETURN_IF_ERROR(installer_.add_part(part, *log_));
    wire::Message reply;
    reply.mutable_empty();
    return reply;
  }

  void receive_consensus(const wire::Message& message) {
    if (roster_.merge_replacements(message.sender_replacements()).is_ok() &&
        roster_.may_receive_consensus(message.sender_replacements())) {
      log_->receive_message(message.consensus());
    }
  }

  Reply replace_coordinators(const wire::CoordinatorReplacements& replacements) {
    RETURN_IF_ERROR(roster_.merge_replacements(replacements));
    return describe_replacements();
  }

  wire::Message describe_replacements() const {
    wire::Message message;
    *message.mutable_coordinator_replacements() = roster_.get_stored_replacements();
    return message;
  }

  // See HandoverPolicy. A new writer's first request is for the cluster map.
  std::optional<uint32_t> identify_contact(const Requester& requester,
                                           const wire::Message& message) const {
    if (message.has_join_epoch() || message.has_finish_epoch() || message.has_get_cluster_map() ||
        !message.heartbeat().epochs().empty()) {
      const bool may_write = requester.principal.access != Access::kReadOnly &&
                             state_.authorize_request(requester.principal, message).is_ok();
      return may_write ? std::optional(HandoverPolicy::kWriters) : std::nullopt;
    }
    if (requester.principal.access != Access::kCluster) return std::nullopt;
    if (message.has_register_server() && message.register_server().server() < kMaxServerCount) {
      return message.register_server().server();
    }
    if (message.has_server_report() && leader_) return leader_->find_server(requester.connection);
    return std::nullopt;
  }

  void record_contact(uint32_t contact) {
    if (leader_) {
      handover_.record_leader_contact(contact);
      return;
    }
    track_leader();
    handover_.record_redirect(contact);
    if (!redirect_timer_) send_redirect_report();
  }

  void track_leader() {
    if (std::exchange(known_leader_, log_->get_leader()) != log_->get_leader()) {
      handover_.handle_leader_change();
    }
  }

  void send_redirect_report() {
    redirect_timer_.reset();
    if (leader_) return;
    track_leader();
    wire::Message message;
    wire::RedirectReport& report = *message.mutable_redirect_report() =
        handover_.make_redirect_report();
    report.set_coordinator(options_.index);
    const bool has_redirects = !report.servers().empty() || report.has_writer_age_ms();
    if (has_redirects && known_leader_ && known_leader_ != options_.index) {
      peers_.send_message(*known_leader_, message);
    }
    if (!handover_.has_contacts()) return;
    redirect_timer_ = runtime_.start_timer(options_.cluster.settings.heartbeat_interval,
                                           [this] { send_redirect_report(); });
  }

  void handle_redirect_report(const wire::RedirectReport& report) {
    if (!handover_.should_hand_over(report)) return;
    runtime_.get_metrics().increment("leader_handovers_total");
    runtime_.log(LogLevel::kWarning,
                 "handing over to coordinator {}, which reaches more servers or writers",
                 report.coordinator());
    log_->hand_over_leadership(report.coordinator());
  }

  // The message is the leader's address, or empty.
  Status make_redirect() const {
    const std::optional<uint32_t> leader = log_->get_leader();
    return {ErrorCode::kNotLeader, leader ? roster_.get_address(*leader) : ""};
  }

  wire::Message describe_node() {
    wire::Message message;
    wire::NodeStatus& status = *message.mutable_node_status() = options_.identity;
    const std::optional<std::string> recovery = log_->describe_recovery();
    status.set_is_ready(!recovery);
    status.set_is_leader(leader_ != nullptr);
    status.set_detail(recovery.value_or(""));
    status.set_has_no_log(log_->is_empty());
    if (log_->is_empty() && !recovery && !log_->get_leader())
      creation_.describe_missing_log(status);
    if (leader_ && leader_->is_log_stale()) {
      *status.add_problems() = make_problem(
          "log_stale", "refuses clients, because its log lacks the state that the servers hold",
          "restart the coordinators on their current data directories; if those are lost, start "
          "them on empty ones and run `epochstore cluster rebuild-log`");
    }
    runtime_.get_metrics().set_gauge("applied_log_index", static_cast<double>(applied_index_));
    for (const auto& [name, value] : runtime_.get_metrics().get_values()) {
      auto& metric = *status.add_metrics();
      metric.set_name(name);
      metric.set_value(value);
    }
    return message;
  }

  void apply_command(uint64_t index, std::string_view command) override {
    if (has_failed_) return;
    stored::LogEntry entry;
    if (!entry.ParseFromArray(command.data(), static_cast<int>(command.size())) ||
        !is_readable_format(entry.format_version())) {
      stop_with_error(
          make_error(ErrorCode::kVersionMismatch,
                     "log entry {} has format_version {}, and this program supports 1 to {}", index,
                     entry.format_version(), kFormatVersion));
      return;
    }
    upgrade_entry(entry);
    state_.advance_uptime(entry.uptime_ms());
    Changes changes;
    state_.begin_entry(entry.format_version(), entry.unix_ms(), changes);
    std::vector<Reply> replies;
    replies.reserve(entry.commands_size());
    for (const stored::Command& next : entry.commands()) {
      replies.push_back(state_.apply_command(next, entry.unix_ms(), changes));
    }
    state_.end_entry(entry.leadership(), changes);
    applied_index_ = index;
    if (leader_) leader_->handle_entry(std::move(replies), changes);
  }

  // After a failure the state lacks entries, and an empty snapshot is refused when it is loaded.
  std::string save_snapshot() override { return has_failed_ ? "" : state_.save_snapshot(); }

  void restore_snapshot(uint64_t index, std::string_view snapshot) override {
    EPOCHSTORE_CHECK(!leader_);
    Result<StateMachine> state = StateMachine::restore_snapshot(snapshot);
    if (!state.is_ok()) {
      stop_with_error(state.status());
      return;
    }
    state_ = *std::move(state);
    applied_index_ = index;
  }

  void change_leadership(bool is_leader) override {
    runtime_.log(LogLevel::kInfo, "{} leadership at log index {}", is_leader ? "gained" : "lost",
                 applied_index_);
    handover_.handle_leader_change();
    if (leader_) std::exchange(leader_, nullptr)->step_down(make_redirect());
    if (!is_leader || has_failed_) return;
    leader_ = std::make_unique<Leader>(runtime_, options_.cluster, state_, applied_index_,
                                       connections_, *log_);
  }

  bool may_create_log() const override { return creation_.may_create_log(); }

  void send_message(uint32_t voter, std::string bytes) override {
    peers_.send_consensus(voter, std::move(bytes));
  }

  void stop_with_error(const Status& error) {
    has_failed_ = true;
    runtime_.stop_with_error(error);
  }

  Runtime& runtime_;
  const CoordinatorOptions options_;
  CreationGuard creation_{options_.cluster.initial_servers.size()};
  LogInstaller installer_;
  StateMachine state_;
  uint64_t applied_index_ = 0;
  bool has_failed_ = false;
  Roster roster_;
  PeerLinks peers_;
  HandoverPolicy handover_;
  std::optional<uint32_t> known_leader_;  // The one to which the contacts in `handover_` refer.
  ConnectionTable connections_;
  std::unique_ptr<consensus::ReplicatedLog> log_;
  std::unique_ptr<Leader> leader_;
  std::unique_ptr<Listener> listener_;
  std::unique_ptr<Timer> redirect_timer_;  // Runs on a follower after a server was redirected.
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
