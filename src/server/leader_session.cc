#include "server/leader_session.h"

#include <algorithm>

#include "common/version.h"
#include "protocol/cluster_version.h"
#include "protocol/map_delta.h"
#include "protocol/packed_map.h"
#include "protocol/problem.h"

namespace epochstore::server {
namespace {

bool has_malformed_map(const wire::Directive& directive) {
  return directive.map().has_packed_groups() && !is_valid_packed_map(directive.map());
}

// The free space also changes through other users of the file system, so it waits for a heartbeat.
std::array<uint64_t, 6> get_counters(const wire::ServerReport& report) {
  const wire::InboundLoad& load = report.inbound_load();
  return {report.used_bytes(),       report.transferred_bytes(), report.remaining_transfer_bytes(),
          report.progress_counter(), load.byte_count(),          load.backlog_time_us()};
}

// The leader grants pins by a server's capacity. Other users of the file system change it slightly
// all the time.
bool is_significant_change(uint64_t previous_bytes, uint64_t current_bytes) {
  constexpr uint64_t kToleranceDivisor = 64;
  const auto [lower_bytes, higher_bytes] = std::minmax(previous_bytes, current_bytes);
  return higher_bytes - lower_bytes > lower_bytes / kToleranceDivisor;
}

// Empty if the config does not list this server; the cluster map then keeps its entry.
ServerLocation find_location(const ServerOptions& options) {
  const std::vector<ServerLocation>& servers = options.cluster.initial_servers;
  return options.id.value < servers.size() ? servers[options.id.value] : ServerLocation();
}

}  // namespace

LeaderSession::LeaderSession(ServerContext& context, const ServerOptions& options,
                             Handlers handlers)
    : context_(context),
      handlers_(std::move(handlers)),
      start_nonce_(context.runtime.generate_random() | 1),
      pid_(options.identity.pid()),
      location_(find_location(options)),
      drive_bytes_(options.drive_bytes),
      leader_(context.runtime, options.cluster,
              {.on_move = [this] { handle_move(); },
               .on_message = [this](Envelope envelope) { handle_message(envelope); },
               .on_refusal = [this](const Status& refusal) { fail_registration(refusal); }}) {
  register_server();
}

void LeaderSession::schedule_report() {
  if (report_timer_) return;
  report_timer_ = context_.runtime.start_timer({}, [this] { send_report(/*is_tick=*/false); });
}

void LeaderSession::request_directive() {
  needs_directive_ = true;
  schedule_report();
}

void LeaderSession::handle_tick() {
  if (phase_ == Phase::kDisconnected) register_server();
  send_report(/*is_tick=*/true);
}

bool LeaderSession::has_leader() const {
  return phase_ == Phase::kRegistered &&
         context_.runtime.get_time() - answered_request_time_ <
             2 * context_.timeouts.idle_report_interval + context_.settings.suspect_timeout;
}

void LeaderSession::describe_registration(wire::NodeStatus& status) const {
  if (registration_status_.is_ok()) return;
  status.set_detail("registration failed: " + registration_status_.to_string());
  if (registration_status_.code() != ErrorCode::kVersionMismatch) return;
  status.set_is_ready(false);
  *status.add_problems() = make_problem(
      "log_mismatch", registration_status_.message(),
      "restart the coordinators on their current data directories; if those are lost, start them "
      "on empty ones and run `epochstore cluster rebuild-log`; this server may hold the only copy "
      "of later commits, so keep its data directory even if you start it on another one");
}

void LeaderSession::register_server() {
  phase_ = Phase::kRegistering;
  assembler_ = {};
  wire::Message message;
  wire::RegisterServerRequest& request = *message.mutable_register_server();
  request.set_server(context_.id.value);
  request.set_start_nonce(start_nonce_);
  request.set_map_version(context_.cluster.get_map().version());
  request.set_pid(pid_);
  request.set_protocol_version(get_formats().protocol_version);
  request.set_address(location_.address);
  request.set_failure_domain(location_.failure_domain);
  request.set_drive_bytes(drive_bytes_);
  request.set_previous_incarnation(incarnation_);
  *request.mutable_revision() = context_.recorder.get_revision();
  request.set_has_state(context_.recorder.has_state());
  request.set_refused_log_id(refused_log_id_);
  for (const auto& [id, container] : context_.cluster.get_containers()) {
    if (container.groups_token == 0) continue;
    request.add_token_containers(id.value);
    request.add_groups_tokens(container.groups_token);
  }
  const auto get_groups_token = [this](uint64_t id) {
    const ContainerState* container = context_.cluster.find_container(ContainerId(id));
    return container ? container->groups_token : 0;
  };
  cache_.add_state_tokens(get_groups_token, request);
  leader_.call(std::move(message), [this, time = context_.runtime.get_time()](Response response) {
    if (response.is_ok()) answered_request_time_ = time;
    handle_registration(response);
  });
}

void LeaderSession::handle_registration(Response& response) {
  const Status status = response.status();
  if (status.code() == ErrorCode::kConflict) return stop_server(status);
  if (!status.is_ok()) {
    fail_registration(status);
    return;
  }

  wire::Directive& directive = *response->message.mutable_directive();
  if (!assemble_directive(directive)) return;
  if (!cache_.expand_directive(directive)) return abandon_stale_session();
  // A later directive needs no check, since a finalization requires this process's version.
  if (const Status support = check_cluster_version(get_cluster_version(directive.map()));
      directive.has_map() && !support.is_ok()) {
    phase_ = Phase::kReplaced;
    context_.runtime.stop_with_error(support);
    return;
  }
  // A majority restart may have lost entries that this process has seen.
  const bool follows_restart = directive.revision().majority_restart_count() >
                               context_.recorder.get_revision().majority_restart_count();
  const bool is_outdated =
      !follows_restart && directive.log_index() < context_.cluster.get_log_index();
  if (has_malformed_map(directive) || is_outdated) {
    fail_registration(make_error(ErrorCode::kUnavailable,
                                 "the leader's log index is {}, below {}; restart this server if "
                                 "the coordinators were restored from a backup",
                                 directive.log_index(), context_.cluster.get_log_index()));
  }
  if (!directive.is_complete() || directive.has_map_delta() || is_outdated ||
      (!directive.has_map() && !context_.cluster.is_synchronized()) ||
      !context_.cluster.has_omitted_groups(directive)) {
    abandon_stale_session();
    return;
  }
  if (const Status verdict = context_.recorder.check_directive(directive); !verdict.is_ok()) {
    if (verdict.code() == ErrorCode::kConflict) return stop_server(verdict);
    refused_log_id_ = directive.revision().log_id();
    fail_registration(verdict);
    return;
  }
  context_.increment_metric("unconfirmed_replicas_total",
                            context_.recorder.drop_unconfirmed_replicas(directive));
  if (follows_restart) context_.awaited_log_index = 0;
  refused_log_id_ = 0;
  registration_status_ = {};
  context_.increment_metric("leader_sessions_total");
  context_.runtime.log(LogLevel::kInfo, "registered as incarnation {} at log index {}",
                       directive.incarnation(), directive.log_index());
  phase_ = Phase::kRegistered;
  incarnation_ = directive.incarnation();
  is_first_report_ = true;
  unanswered_bytes_ = 0;
  is_awaiting_window_ = false;
  // All servers register at once after an election, so their heartbeats are spread.
  heartbeat_time_ =
      context_.runtime.get_time() -
      Duration(context_.runtime.generate_random() % context_.timeouts.idle_report_interval.count());
  handlers_.on_directive(directive);
  schedule_report();
}

void LeaderSession::stop_server(const Status& error) {
  phase_ = Phase::kReplaced;
  registration_status_ = error;
  context_.runtime.stop_with_error(error);
}

void LeaderSession::fail_registration(const Status& error) {
  if (phase_ == Phase::kReplaced) return;
  if (error.code() != registration_status_.code()) {
    context_.runtime.log(LogLevel::kWarning, "registration failed: {}", error.to_string());
  }
  registration_status_ = error;
  phase_ = Phase::kDisconnected;
}

void LeaderSession::handle_message(Envelope& envelope) {
  const bool has_session = phase_ == Phase::kRegistering || phase_ == Phase::kRegistered;
  if (!has_session || !envelope.message.has_directive()) return;
  wire::Directive& directive = *envelope.message.mutable_directive();
  if (!assemble_directive(directive) || phase_ != Phase::kRegistered) return;
  if (!cache_.expand_directive(directive) || has_malformed_map(directive) ||
      directive.log_index() < context_.cluster.get_log_index() ||
      directive.incarnation() > incarnation_ ||
      (directive.has_map_delta() &&
       !can_apply_map_delta(directive.map_delta(), context_.cluster.get_map())) ||
      !context_.cluster.has_omitted_groups(directive)) {
    abandon_stale_session();
    return;
  }
  handlers_.on_directive(directive);
  if (!directive.requests_report()) return;
  is_report_requested_ = true;
  schedule_report();
}

bool LeaderSession::assemble_directive(wire::Directive& page) {
  const DirectiveAssembler::Progress progress = assembler_.add_page(page);
  if (progress == DirectiveAssembler::Progress::kOutOfOrder) abandon_stale_session();
  return progress == DirectiveAssembler::Progress::kComplete;
}

void LeaderSession::handle_move() {
  if (phase_ == Phase::kRegistering || phase_ == Phase::kRegistered) register_server();
}

void LeaderSession::abandon_stale_session() {
  context_.increment_metric("stale_leader_sessions_total");
  phase_ = Phase::kDisconnected;
  leader_.leave_stale_leader();
}

size_t LeaderSession::get_window_bytes() const {
  const size_t server_count = std::max(context_.cluster.get_map().servers_size(), 1);
  const size_t byte_count = std::clamp<size_t>(context_.timeouts.report_window_bytes / server_count,
                                               1, kControlPageBytes);
  return byte_count - std::min(byte_count, unanswered_bytes_);
}

// An installation, its flush and its analysis each change a container's report. In a large cluster,
// they share one. The limit lets a replica's removal see its witnesses while commits pause.
Duration LeaderSession::get_container_report_interval() const {
  const Duration interval = context_.timeouts.container_report_interval_per_server *
                            context_.cluster.get_map().servers_size();
  const Duration tick_interval = context_.settings.heartbeat_interval;
  return std::min<Duration>(interval, context_.settings.suspect_timeout / 2) / tick_interval *
         tick_interval;
}

void LeaderSession::send_report(bool is_tick) {
  report_timer_.reset();
  if (phase_ != Phase::kRegistered) return;
  wire::Message message;
  wire::ServerReport& report = *message.mutable_server_report();
  const bool is_first = std::exchange(is_first_report_, false);
  const Time now = context_.runtime.get_time();
  if (is_first) container_report_time_ = now;
  const bool may_add_containers = now >= container_report_time_;
  handlers_.fill_report(is_first, may_add_containers ? get_window_bytes() : 0, report);
  if (may_add_containers && !report.containers().empty()) {
    container_report_time_ = now + get_container_report_interval();
  }
  for (const auto& container : report.containers()) {
    unanswered_bytes_ += std::max(container.ByteSizeLong(), kMinContainerReportBytes);
  }
  const bool awaits_log = is_tick && context_.cluster.get_log_index() < context_.awaited_log_index;
  report.set_is_heartbeat(
      awaits_log || (is_tick && now - heartbeat_time_ >= context_.timeouts.idle_report_interval));
  report.set_requests_directive(std::exchange(needs_directive_, false) || awaits_log);
  const bool is_periodic =
      report.is_heartbeat() ||
      (is_tick && now - periodic_report_time_ >= context_.timeouts.busy_report_interval &&
       get_counters(report) != sent_counters_);
  const bool has_news =
      report.requests_directive() || !report.seals().empty() || !report.denials().empty() ||
      !report.containers().empty() || report.recorded_revision() != 0 ||
      report.map_version() != sent_map_version_ || report.disk_error() != sent_disk_error_ ||
      is_significant_change(sent_capacity_bytes_, report.capacity_bytes());
  if (!std::exchange(is_report_requested_, false) && !is_first && !is_periodic && !has_news) return;
  sent_map_version_ = report.map_version();
  sent_disk_error_ = report.disk_error();
  sent_capacity_bytes_ = report.capacity_bytes();
  if (is_periodic) {
    periodic_report_time_ = now;
    sent_counters_ = get_counters(report);
  }
  if (report.is_heartbeat()) heartbeat_time_ = now;
  if (report.is_heartbeat() || is_first)
    report.set_unix_ms(context_.runtime.get_unix_milliseconds());
  if (get_window_bytes() == 0 && !std::exchange(is_awaiting_window_, true)) {
    context_.increment_metric("full_report_windows_total");
    leader_.call(std::move(message), [this](const Response& /*response*/) {
      unanswered_bytes_ = 0;
      is_awaiting_window_ = false;
      container_report_time_ = context_.runtime.get_time();
      schedule_report();
    });
  } else if (report.is_heartbeat()) {
    leader_.call(std::move(message), [this, now](const Response& response) {
      if (response.is_ok()) answered_request_time_ = now;
    });
  } else {
    leader_.send(std::move(message));
  }
}

}  // namespace epochstore::server
