#include "coordinator/leader.h"

#include "common/lookup.h"
#include "common/version.h"
#include "coordinator/placement/server_loads.h"
#include "coordinator/state/request_traits.h"
#include "protocol/data/catalog.h"

namespace epochstore::coordinator {
namespace {

// The registrations of one log entry are answered in one step of the event loop. This bounds the
// sum of their estimate_registration_cost().
constexpr size_t kMaxRegistrationCost = size_t{1} << 12;
constexpr size_t kMaxHeldBytes = size_t{64} << 20;

bool renews_held_pin(const StateMachine& state, const wire::Message& request) {
  if (!request.has_renew_pin()) return false;
  const Container* container =
      find_or_null(state.get_containers(), request.renew_pin().container());
  return container && container->get_retention().get_pins().contains(request.renew_pin().pin());
}

// The unit is the description of one container without its groups, or a few microseconds.
size_t estimate_registration_cost(const StateMachine& state,
                                  const wire::RegisterServerRequest& request,
                                  size_t changed_container_count) {
  constexpr size_t kSessionCost = 8;
  constexpr size_t kUnchangedContainersPerUnit = 16;
  constexpr size_t kMapGroupsPerUnit = 128;
  constexpr size_t kCredentialsPerUnit = 8;
  const wire::ClusterMap& map = state.get_membership().get_map();
  const size_t map_cost =
      request.map_version() == map.version() ? 0 : map.groups_size() / kMapGroupsPerUnit;
  const size_t container_count = state.get_containers().size();
  const size_t groups_cost =
      std::min(changed_container_count,
               container_count - std::min<size_t>(container_count, request.groups_tokens_size()));
  return kSessionCost + map_cost + changed_container_count + groups_cost +
         container_count / kUnchangedContainersPerUnit +
         state.get_credentials().size() / kCredentialsPerUnit;
}

wire::Message make_empty_response() {
  wire::Message response;
  response.mutable_empty();
  return response;
}

}  // namespace

Leader::Leader(Runtime& runtime, const ClusterDefinition& cluster, const StateMachine& state,
               const uint64_t& applied_index, ConnectionTable& connections, AuditLog& audit,
               consensus::ReplicatedLog& log, const LogContinuity& continuity,
               stored::Roster roster, bool has_no_predecessor)
    : context_{runtime,
               cluster.settings,
               state,
               applied_index,
               connections,
               audit,
               Proposer(
                   runtime, log, state, [this] { return context_.get_uptime_ms(); },
                   [this](uint64_t uptime_ms) {
                     // An outage that lasted until the next tick would include commits.
                     if (outage_start_uptime_ms_) update_outage(uptime_ms);
                     return outage_ms_;
                   })},
      map_version_(state.get_membership().get_map().version()),
      monitor_(context_),
      sessions_(
          context_, monitor_, catalogs_,
          [this](ServerId server, const Container& container, wire::ContainerDirective& directive) {
            commits_.add_seal_orders(server, container, directive);
            directive.set_requests_analysis(quotas_.is_awaiting_analysis(container));
          }),
      witnesses_(context_, monitor_, sessions_, log, roster.coordinator_count()),
      verifier_(context_, witnesses_, continuity, std::move(roster), has_no_predecessor),
      commits_(context_, verifier_, monitor_, sessions_, quotas_),
      publisher_(context_, witnesses_, catalogs_, continuity),
      pruner_(context_, monitor_, sessions_),
      pins_(context_),
      membership_(context_, monitor_, witnesses_),
      queries_(context_, monitor_, sessions_, commits_, publisher_, contacts_, pins_, profiler_) {
  context_.proposer.set_annotator(std::bind_front(&ServerProfiler::annotate_command, &profiler_));
  if (map_version_ == 0) propose_format(cluster);
  handle_tick();
}

void Leader::propose_format(const ClusterDefinition& cluster) {
  Result<wire::ClusterMap> map = make_initial_map(cluster);
  if (!map.is_ok()) {
    context_.runtime.stop_with_error(map.status());
    return;
  }
  stored::Command command;
  *command.mutable_format() = *std::move(map);
  command.mutable_format()->set_cluster_version(get_formats().protocol_version);
  context_.proposer.propose_command(std::move(command));
}

void Leader::handle_request(const Requester& requester, wire::Message request) {
  if (request.has_server_report()) {
    handle_report(requester.connection, *request.mutable_server_report());
    context_.connections.send_response(requester, make_empty_response());
  } else if (request.has_relay_requests()) {
    receive_relayed_batch(requester, request.relay_requests());
  } else if (request.has_heartbeat()) {
    answer_heartbeat(requester, request.heartbeat());
  } else if (request.has_get_log_position()) {
    context_.connections.send_response(requester, make_empty_response());
  } else if (request.has_claim_declarations()) {
    wire::Message response;
    response.mutable_claim_declarations_response()->set_is_redundant(
        !catalogs_.claim_declarations(request.claim_declarations()));
    context_.connections.send_response(requester, response);
  } else if (context_.proposer.is_overloaded()) {
    context_.connections.close_overloaded_connection(requester.connection);
  } else if (request.has_register_server()) {
    waiting_registrations_.emplace_back(requester, std::move(*request.mutable_register_server()));
    propose_registrations();
  } else if ((verifier_.has_verdict() && held_requests_.empty()) ||
             may_use_unconfirmed_log(request)) {
    dispatch_request(requester, std::move(request));
  } else {
    hold_request(requester, std::move(request));
  }
}

// These reveal nothing of a container's epochs. Operators need them while most servers are down,
// and so do readers whose pins would expire.
bool Leader::may_use_unconfirmed_log(const wire::Message& request) const {
  return request.has_get_cluster_status() || request.has_get_cluster_map() ||
         request.has_add_server() || request.has_set_server_state() ||
         renews_held_pin(context_.state, request);
}

void Leader::deny_request(const Requester& requester, Callback<> send_denial) {
  if (verifier_.is_log_current()) return send_denial();
  hold_request(requester, {}, std::move(send_denial));
}

void Leader::handle_salvage(const stored::RestorePins& report) {
  if (report.restart_count() != context_.state.get_revision().majority_restart_count()) return;
  verifier_.record_salvage(report);
  waiting_salvages_[report.coordinator()] = report;
  restore_salvaged_pins();
}

void Leader::restore_salvaged_pins() {
  if (waiting_salvages_.empty() || !verifier_.is_log_current()) return;
  for (const auto& [index, report] : std::exchange(waiting_salvages_, {}))
    pins_.restore_pins(report);
}

void Leader::hold_request(const Requester& requester, wire::Message request,
                          Callback<> send_denial) {
  if (held_byte_count_ >= kMaxHeldBytes) {
    context_.connections.close_overloaded_connection(requester.connection);
    return;
  }
  const size_t byte_count = sizeof(HeldRequest) + request.ByteSizeLong();
  held_byte_count_ += byte_count;
  held_requests_.push_back(
      {requester, std::move(request), context_.get_time(), byte_count, std::move(send_denial)});
}

void Leader::release_held_requests() {
  restore_salvaged_pins();  // Otherwise these requests would find running coordinators absent.
  while (!held_requests_.empty()) {
    const Duration age = context_.get_time() - held_requests_.front().arrival_time;
    if (verifier_.has_verdict() ? context_.proposer.is_congested()
                                : age < context_.settings.lag_timeout) {
      return;
    }
    HeldRequest held = std::move(held_requests_.front());
    held_requests_.pop_front();
    held_byte_count_ -= held.byte_count;
    if (!context_.connections.is_open(held.requester.connection)) continue;
    if (held.send_denial && verifier_.is_log_current()) {
      held.send_denial();
    } else if (!held.send_denial && verifier_.has_verdict()) {
      dispatch_request(held.requester, std::move(held.request));
    } else {
      context_.connections.send_response(held.requester, verifier_.make_refusal());
    }
  }
}

void Leader::dispatch_request(const Requester& requester, wire::Message request) {
  if (verifier_.is_log_stale() && !request.has_get_cluster_status() &&
      !renews_held_pin(context_.state, request)) {
    context_.connections.send_response(requester, verifier_.make_refusal());
  } else if (get_request_traits(request)->is_logged) {
    logged_requests_.propose_request(requester, std::move(request));
  } else {
    queries_.handle_request(requester, std::move(request));
  }
}

// Withholding the acknowledgement keeps further requests in the gateway's queue.
void Leader::receive_relayed_batch(const Requester& link, const wire::RelayRequests& batch) {
  context_.connections.receive_relayed_messages(link.connection, batch);
  if (batch.entries().empty()) {
    context_.connections.send_response(link, make_empty_response());
  } else if (link.request_id != 0) {
    unacknowledged_batches_.push_back(link);
    acknowledge_relayed_batches();
  }
}

void Leader::acknowledge_relayed_batches() {
  if (context_.proposer.is_congested()) return;
  context_.connections.send_responses(std::exchange(unacknowledged_batches_, {}),
                                      make_empty_response());
}

void Leader::answer_heartbeat(const Requester& requester, const wire::HeartbeatRequest& heartbeat) {
  const auto record_heartbeat = [&](const wire::HeartbeatRequest& entry) {
    if (entry.disconnected_client() != 0)
      return contacts_.record_disconnection(requester, entry.disconnected_client());
    contacts_.record_contact(requester, entry.client_id());
    leases_.record_heartbeat(requester.principal, entry);
    quotas_.record_heartbeat(requester.principal, entry);
    monitor_.record_heartbeat(requester.principal, entry);
  };
  record_heartbeat(heartbeat);
  std::ranges::for_each(heartbeat.merged(), record_heartbeat);
  for (const ServerId server : view_as_ids<ServerId>(heartbeat.silent_servers()))
    prober_.handle_silence_report(server);
  wire::Message message;
  wire::HeartbeatResponse& response = *message.mutable_heartbeat_response();
  response.set_map_version(map_version_);
  for (const ServerId server : monitor_.get_suspected_servers()) {
    response.add_suspected_servers(server.value);
  }
  monitor_.get_skip_planner().describe_plan(response);
  context_.connections.send_response(requester, message);
}

void Leader::propose_registrations() {
  while (!waiting_registrations_.empty() && proposed_registration_cost_ < kMaxRegistrationCost) {
    auto [requester, request] = std::move(waiting_registrations_.front());
    waiting_registrations_.pop_front();
    if (context_.connections.is_open(requester.connection))
      register_server(requester, std::move(request));
  }
}

void Leader::register_server(const Requester& requester, wire::RegisterServerRequest request) {
  stored::Command command;
  stored::RegisterServer& registration = *command.mutable_register_server();
  *registration.mutable_request() = request;
  registration.mutable_request()->clear_token_containers();
  registration.mutable_request()->clear_groups_tokens();
  registration.mutable_request()->clear_cached_containers();
  registration.mutable_request()->clear_state_tokens();
  registration.set_allow_takeover(!monitor_.has_reported_incarnation(ServerId(request.server())));
  if (request.server() < context_.get_membership().get_server_count()) {
    registration.set_judged_incarnation(
        context_.get_membership().get_process(ServerId(request.server())).incarnation());
  }
  const size_t cost = estimate_registration_cost(context_.state, request,
                                                 sessions_.count_changed_containers(request));
  proposed_registration_cost_ += cost;
  context_.proposer.propose_command(
      std::move(command), [this, requester, cost, request = std::move(request)](Reply reply) {
        proposed_registration_cost_ -= cost;
        verifier_.record_registration(request, reply.status());
        if (reply.is_ok()) {
          open_session(requester, request);
        } else {
          context_.connections.send_response(requester, reply);
        }
      });
}

void Leader::open_session(const Requester& requester, const wire::RegisterServerRequest& request) {
  const ServerId server(request.server());
  const std::optional<ConnectionId> previous = sessions_.find_connection(server);
  // A later command of the same entry may have replaced this process already.
  const bool is_usable =
      context_.get_membership().get_process(server).start_nonce() == request.start_nonce() &&
      context_.connections.is_open(requester.connection) &&
      sessions_.find_server(requester.connection).value_or(server) == server;
  if (!sessions_.is_current(server) || (is_usable && previous != requester.connection)) {
    if (previous) end_session(server);
    if (previous && previous != requester.connection) {
      context_.connections.close_connection(*previous);
    }
    if (is_usable) {
      sessions_.open_session(server, requester.connection);
      // Reports then take turns in short time slices, between which Raft's messages are handled.
      if (Channel* channel = context_.connections.find_channel(requester.connection))
        channel->set_bulk(true);
      monitor_.start_session(server);
      context_.increment_metric("server_sessions_total");
    }
  }
  if (is_usable) {
    context_.connections.send_pages(requester.connection, requester.request_id,
                                    sessions_.encode_complete_directive(request));
  } else {
    context_.connections.close_connection(requester.connection);
  }
}

void Leader::end_session(ServerId server) {
  sessions_.erase_session(server);
  monitor_.end_session(server);
  commits_.handle_session_end(server);
  witnesses_.handle_session_end(server);
}

void Leader::handle_report(ConnectionId connection, wire::ServerReport& report) {
  const std::optional<ServerId> server = sessions_.find_server(connection);
  if (!server) {
    context_.connections.close_connection(connection);
    return;
  }
  profiler_.record_report(*server, report);
  history_restorer_.record_report(*server, report);
  monitor_.record_report(*server, report,
                         [&](uint64_t container) { pruner_.note_progress(container, *server); });
  witnesses_.record_report(*server, report);
  for (const auto& denial : report.denials()) context_.audit.record_server_denial(*server, denial);
  for (wire::SealReport& seal : *report.mutable_seals()) {
    catalogs_.record_report(seal);
    commits_.handle_report(*server, std::move(seal));
  }
  if (report.requests_directive()) sessions_.request_directive(*server);
  if (report.is_heartbeat()) sessions_.request_postponed_directive(*server);
  verifier_.record_report(*server);
  if (verifier_.is_log_current()) publisher_.propose_publications();
  release_held_requests();
}

void Leader::handle_close(ConnectionId connection) {
  queries_.handle_close(connection);
  if (const std::optional<ServerId> server = sessions_.find_server(connection)) {
    context_.runtime.log(LogLevel::kInfo, "the session of server {} closed", *server);
    end_session(*server);
  }
}

void Leader::handle_entry(std::vector<Reply> replies, const Changes& changes) {
  const uint64_t map_version = context_.get_membership().get_map().version();
  const bool has_map_changed = std::exchange(map_version_, map_version) != map_version;
  monitor_.handle_changes(changes);
  for (const auto* credentials : {&changes.revoked_credentials, &changes.expired_credentials}) {
    for (const uint64_t id : *credentials) context_.connections.close_connections_of(id);
  }
  group_outages_.handle_changes(changes);
  catalogs_.handle_changes(changes);
  publisher_.handle_changes(changes);
  queries_.handle_changes(changes);
  sessions_.publish_changes(changes, has_map_changed);
  quotas_.handle_changes(changes);
  if (has_map_changed) witnesses_.handle_map_change();
  commits_.handle_changes(changes, has_map_changed);
  leases_.handle_changes(changes);
  profiler_.handle_changes(changes);
  context_.proposer.complete_entry(std::move(replies));
  propose_registrations();
  release_held_requests();
  acknowledge_relayed_batches();
  for (const EpochId& id : changes.decided_epochs) record_decision(id);
}

void Leader::record_decision(EpochId id) {
  const Container* container = find_or_null(context_.state.get_containers(), id.container);
  if (!container) return;
  const wire::EpochInfo info = container->describe_epoch(id.epoch);
  if (info.state() == wire::EpochInfo::COMMITTED) {
    context_.increment_metric("committed_epochs_total");
    if (info.is_replication_deferred()) {
      context_.increment_metric("deferred_commits_total");
    } else if (info.min_copy_count() < kReplicaCount) {
      context_.increment_metric("degraded_commits_total");
    }
    context_.runtime.log(LogLevel::kDebug, "epoch {} of container {} committed with {} copies",
                         id.epoch, id.container, info.min_copy_count());
  } else {
    context_.increment_metric("aborted_epochs_total");
    context_.runtime.log(LogLevel::kWarning, "epoch {} of container {} aborted: {}", id.epoch,
                         quote_text(container->get_name()), quote_text(info.detail()));
  }
}

void Leader::step_down(const Status& error) {
  context_.connections.close_relay_links();
  logged_requests_.fail_waiting_requests(error);
  context_.proposer.fail_all(error);
  queries_.fail_held_requests(error);
  witnesses_.fail_waits(error);
  publisher_.fail_held_responses(error);
  for (const HeldRequest& held : held_requests_) {
    context_.connections.send_response(held.requester, error);
  }
  for (const auto& [requester, request] : waiting_registrations_) {
    context_.connections.send_response(requester, error);
  }
  sessions_.close_all_connections();
}

// Only a state in which no container with age rules commits counts, so the age rules miss no
// interval.
void Leader::update_outage(uint64_t uptime_ms) {
  outage_ms_ += uptime_ms - outage_start_uptime_ms_.value_or(uptime_ms);
  const bool can_commit =
      verifier_.is_log_current() && witnesses_.is_quorum_up() && !group_outages_.detect_outage();
  outage_start_uptime_ms_ = can_commit ? std::nullopt : std::optional(uptime_ms);
}

void Leader::handle_tick() {
  context_.clock.handle_tick();
  monitor_.handle_tick();
  monitor_.get_space().update_next_plans();
  prober_.handle_tick(commits_.select_awaited_servers());
  sessions_.handle_tick();
  // Until then, the writers' joins and finishes are held or refused.
  contacts_.handle_tick(!verifier_.is_log_current() ||
                        monitor_.get_silence_of_all_servers() > context_.timeouts.isolation);
  if (context_.state.needs_expiry_update(context_.runtime.get_unix_milliseconds())) {
    context_.proposer.replicate_uptime();
  }
  verifier_.handle_tick();
  update_outage(context_.get_uptime_ms());
  witnesses_.handle_tick();
  publisher_.handle_tick();
  if (verifier_.is_log_current()) {
    leases_.handle_tick();
    active_runs_.handle_tick();
    quotas_.handle_tick();
    pins_.handle_tick();
    pruner_.propose_drops();
    history_restorer_.propose_restorations();
    witness_planner_.handle_tick();
    publisher_.propose_publications();
    logged_requests_.handle_tick();
  }
  propose_registrations();
  release_held_requests();
  if (map_version_ != 0 && verifier_.is_log_current()) membership_.handle_tick();
  commits_.handle_tick(!membership_.is_pausing_commits());
  timer_recorder_.handle_tick([this](TimerSet& timers) {
    leases_.collect_timers(timers);
    active_runs_.collect_timers(timers);
    commits_.collect_timers(timers);
    monitor_.collect_timers(timers);
  });
  tick_timer_ =
      context_.runtime.start_timer(context_.clock.get_tick_interval(), [this] { handle_tick(); });
}

}  // namespace epochstore::coordinator
