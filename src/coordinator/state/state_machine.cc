#include "coordinator/state/state_machine.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/error.h"
#include "common/lookup.h"
#include "coordinator/state/container_layout.h"
#include "coordinator/state/log_space.h"
#include "coordinator/state/validation.h"
#include "protocol/audit.h"
#include "protocol/cluster_version.h"
#include "protocol/data/catalog.h"
#include "protocol/encoded_field.h"

namespace epochstore::coordinator {
namespace {

using wire::Message;

constexpr size_t kMaxContainerCount = 1 << 14;
constexpr size_t kMaxAuditedResponseBytes = 1024;

Reply make_reply(const Status& status) {
  RETURN_IF_ERROR(status);
  Message reply;
  reply.mutable_empty();
  return reply;
}

template <typename Body>
Reply make_reply(Result<Body> body, Body* (Message::*get_mutable_body)()) {
  RETURN_IF_ERROR(body);
  Message reply;
  *(reply.*get_mutable_body)() = *std::move(body);
  return reply;
}

}  // namespace

stored::Command make_request_command(const Principal& principal, Message request) {
  request.clear_request_id();
  stored::Command command;
  stored::Request& body = *command.mutable_request();
  body.set_access(static_cast<uint32_t>(principal.access));
  body.set_container(principal.container.value);
  body.set_credential(principal.credential_id);
  if (get_permission(request).is_audited) body.set_peer_address(encode_address(principal.address));
  *body.mutable_message() = std::move(request);
  return command;
}

Result<StateMachine> StateMachine::restore_snapshot(std::string_view snapshot) {
  stored::Snapshot saved;
  if (!saved.ParseFromArray(snapshot.data(), static_cast<int>(snapshot.size()))) {
    return make_error(ErrorCode::kCorruption, "the snapshot of {} bytes does not parse",
                      snapshot.size());
  }
  if (saved.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kVersionMismatch,
                      "the snapshot has format_version {}; expected {}", saved.format_version(),
                      kFormatVersion);
  }
  StateMachine state;
  state.lineage_ = Lineage(saved.lineage());
  state.credentials_ = CredentialTable(saved);
  state.audit_history_ = AuditHistory(saved);
  state.membership_ = Membership(saved);
  state.maintenance_ = MaintenanceTable(saved.maintenance());
  state.run_directory_ = RunDirectory(saved);
  state.timers_ = saved.timers();
  for (const auto& container : saved.containers()) {
    state.containers_.try_emplace(container.info().id(), container);
    state.container_ids_.emplace(container.info().name(), container.info().id());
  }
  state.next_container_ = saved.next_container();
  state.uptime_ms_ = saved.uptime_ms();
  state.set_outage_ms(saved.outage_ms());
  state.route_fence_.restore_entries(saved);
  state.calls_ = CallTable(saved.calls());
  return state;
}

BufferList StateMachine::encode_snapshot() const {
  stored::Snapshot saved;
  saved.set_format_version(kFormatVersion);
  *saved.mutable_lineage() = lineage_.save_state();
  credentials_.save_state(saved);
  audit_history_.save_state(saved);
  membership_.save_state(saved);
  *saved.mutable_maintenance() = maintenance_.save_state();
  run_directory_.save_state(saved);
  *saved.mutable_timers() = timers_;
  saved.set_next_container(next_container_);
  saved.set_uptime_ms(uptime_ms_);
  saved.set_outage_ms(outage_ms_);
  route_fence_.save_entries(saved);
  *saved.mutable_calls() = calls_.save_state();
  BufferList parts = {Buffer::copy_from(saved.SerializeAsString())};
  for (const auto& [id, container] : containers_) {
    const std::string fields = container.save_state().SerializeAsString();
    const BufferList histories = container.get_histories().list_encoded_fields();
    const size_t size = fields.size() + get_total_size(histories);
    parts.push_back(Buffer::copy_from(
        encode_field_header(stored::Snapshot::kContainersFieldNumber, size) + fields));
    parts.insert(parts.end(), histories.begin(), histories.end());
  }
  return parts;
}

std::vector<Reply> StateMachine::apply_entry(const stored::LogEntry& entry, Changes& changes) {
  advance_uptime(entry.uptime_ms());
  set_outage_ms(entry.outage_ms());
  const uint64_t previous_map_version = membership_.get_map().version();
  // Servers compare the expiry with their own clocks, so this needs no revision.
  credentials_.update_expiries(entry.unix_ms(), allows_protocol_9(membership_.get_map()),
                               containers_, changes);
  std::vector<Reply> replies;
  replies.reserve(entry.commands_size());
  for (const stored::Command& command : entry.commands()) {
    replies.push_back(apply_command(command, entry.unix_ms(), changes, entry.leadership()));
  }
  const bool has_map_change = membership_.get_map().version() != previous_map_version;
  const bool assigns_roles = std::ranges::any_of(entry.commands(), [](const auto& command) {
    return command.has_format() || command.has_add_layout() || command.has_change_members() ||
           command.has_change_witnesses();
  });
  if (!changes.containers.empty() || !changes.trimmed_containers.empty() ||
      !changes.revoked_credentials.empty() || get_revision().log_id() == 0 ||
      !changes.credentials.empty() || (has_map_change && assigns_roles)) {
    lineage_.add_revision(entry.leadership());
  } else if (changes.has_pin_change || has_map_change) {
    // An unconfirmed backup can also change a server's entry. That revision counts like a pin's, so
    // that a rebuild never prefers it to a confirmed one.
    lineage_.add_revision(entry.leadership(), /*changes_only_pins=*/true);
  }
  return replies;
}

// Clients may know the map versions, container ids, epoch numbers and pins of lost entries.
void StateMachine::apply_majority_restart(uint64_t leadership) {
  if (membership_.get_map().version() == 0) return;
  lineage_.add_majority_restart(leadership, uptime_ms_);
  membership_.skip_map_versions(kSkippedIdCount);
  next_container_ += kSkippedIdCount;
  if (!allows_protocol_9(membership_.get_map())) return;
  for (auto& [id, container] : containers_) {
    container.skip_epoch_numbers(kSkippedIdCount);
    if (lineage_.is_holding_epochs()) container.hold_retained_epochs();
  }
}

void StateMachine::release_held_epochs_if_due(ApplyContext& context) {
  if (lineage_.is_holding_epochs()) return;
  for (auto& [id, container] : containers_) container.end_hold(context);
}

void StateMachine::restore_pins(const stored::RestorePins& command, ApplyContext& context) {
  if (command.restart_count() != get_revision().majority_restart_count() ||
      !lineage_.awaits_coordinator(command.coordinator())) {
    return;
  }
  for (const stored::SalvagedPins::Entry& entry : command.lost().entries()) {
    Container* container = find_or_null(containers_, entry.container());
    if (container) container->restore_pin(entry.pin(), entry.remaining_ms(), context);
  }
  for (const stored::SalvagedPins::Releases& releases : command.lost().releases()) {
    Container* container = find_or_null(containers_, releases.container());
    if (!container) continue;
    for (const uint64_t pin : releases.pins()) container->restore_release(pin, context);
  }
  lineage_.end_coordinator_hold(command.coordinator());
  release_held_epochs_if_due(context);
}

Reply StateMachine::apply_command(const stored::Command& command, uint64_t unix_ms,
                                  Changes& changes, uint64_t leadership) {
  ApplyContext context{.unix_ms = unix_ms,
                       .uptime_ms = uptime_ms_,
                       .outage_ms = outage_ms_,
                       .leadership = leadership,
                       .revision = get_revision().number() + 1,
                       .membership = membership_,
                       .changes = changes};
  if (command.has_observation()) context.observation = &command.observation();
  if (command.has_request()) return apply_request(command.request(), context);
  return make_reply(apply_leader_command(command, context));
}

Status StateMachine::apply_leader_command(const stored::Command& command, ApplyContext& context) {
  const auto apply_to_container = [&](const auto& body, auto apply) -> Status {
    const Result<Container*> container = get_mutable_container(body.container());
    RETURN_IF_ERROR(container);
    return apply(**container, body);
  };
  switch (command.body_case()) {
    case stored::Command::kFormat:
      return membership_.format_cluster(command.format());
    case stored::Command::kRegisterServer:
      return register_server(command.register_server());
    case stored::Command::kEndRefusal:
      lineage_.set_refusal(command.end_refusal(), /*is_refusing=*/false);
      return {};
    case stored::Command::kChangeWitnesses:
      return membership_.change_witnesses(command.change_witnesses(), context.changes.servers);
    case stored::Command::kAddLayout:
      return membership_.add_layout(command.add_layout());
    case stored::Command::kHoldEpochs:
      lineage_.add_hold(command.hold_epochs());
      if (command.hold_epochs().awaited_servers().empty()) return {};
      for (auto& [id, container] : containers_) container.hold_retained_epochs();
      return {};
    case stored::Command::kEndHold:
      lineage_.end_hold(command.end_hold());
      release_held_epochs_if_due(context);
      return {};
    case stored::Command::kRestorePins:
      restore_pins(command.restore_pins(), context);
      return {};
    case stored::Command::kConfirmRestart:
      if (!lineage_.confirm_restart(command.confirm_restart())) return {};
      // A lost entry may have given a rank to another process, which would report the commit too.
      for (auto& [id, container] : containers_) {
        container.abort_open_epochs("a bare majority of the coordinators restarted", context);
      }
      return {};
    case stored::Command::kRecordRoster:
      // A rebuild needs this revision as little as that of a pin.
      context.changes.has_pin_change |= lineage_.record_roster(command.record_roster());
      release_held_epochs_if_due(context);
      return {};
    case stored::Command::kConfirmRoster:
      lineage_.confirm_roster(command.confirm_roster());
      return {};
    case stored::Command::kRecordTimers:
      timers_ = command.record_timers();
      return {};
    case stored::Command::kChangeMembers:
      return membership_.change_members(
          command.change_members(),
          [this](GroupId group, const auto& witness) { return is_complete(group, witness); },
          context.changes.servers);
    case stored::Command::kCommitEpoch:
      return apply_to_container(command.commit_epoch(), [&](Container& target, const auto& body) {
        return target.commit_epoch(body, context);
      });
    case stored::Command::kAbortEpoch:
      return apply_to_container(command.abort_epoch(), [&](Container& target, const auto& body) {
        return target.abort_epoch(body, context);
      });
    case stored::Command::kDropDigests:
      return apply_to_container(command.drop_digests(), [](Container& target, const auto& body) {
        return target.drop_digests(body);
      });
    case stored::Command::kRestoreHistories:
      return apply_to_container(command.restore_histories(),
                                [&](Container& target, const auto& body) {
                                  target.restore_histories(body, context);
                                  return Status();
                                });
    case stored::Command::kRecordReplication:
      return apply_to_container(command.record_replication(),
                                [&](Container& target, const auto& body) {
                                  return target.record_replication(body, context);
                                });
    case stored::Command::kRecordPublication:
      return apply_to_container(command.record_publication(),
                                [&](Container& target, const auto& body) {
                                  return target.record_publication(body, context);
                                });
    case stored::Command::kResumeOwner:
      return apply_to_container(command.resume_owner(), [](Container& target, const auto& body) {
        target.resume_owner(body);
        return Status();
      });
    case stored::Command::kSuspendOwner:
      return apply_to_container(command.suspend_owner(), [](Container& target, const auto& body) {
        target.suspend_owner(body);
        return Status();
      });
    case stored::Command::kExpirePin:
      return apply_to_container(command.expire_pin(), [&](Container& target, const auto& body) {
        return target.expire_pin(body, context);
      });
    default:
      return {ErrorCode::kInvalidArgument, "the command has no known body"};
  }
}

Status StateMachine::register_server(const stored::RegisterServer& command) {
  const ServerId server(command.request().server());
  Status status = lineage_.check_registration(command.request());
  const bool is_rejoining = allows_protocol_9(membership_.get_map()) &&
                            !lineage_.list_fork_leaderships(command.request()).empty();
  // The lost entries have added this server. Further ones follow in the order of their ids.
  if (is_rejoining && server.value == membership_.get_server_count()) {
    wire::AddServerRequest addition;
    addition.set_address(command.request().address());
    addition.set_failure_domain(command.request().failure_domain());
    RETURN_IF_ERROR(membership_.add_server(addition));
  }
  if (status.is_ok() || is_rejoining) status = membership_.register_server(command);
  const bool is_refusing = lineage_.proves_later_state(command.request(), status) ||
                           (!allows_protocol_9(membership_.get_map()) &&
                            lineage_.is_unverifiable(command.request(), status));
  // A server that this log cannot register could never end its refusal.
  if (is_refusing && server.value < membership_.get_server_count() &&
      membership_.get_server(server).state() != wire::ServerEntry::REMOVED) {
    lineage_.set_refusal(server.value, /*is_refusing=*/true);
  }
  return status;
}

Status StateMachine::authorize_request(const Principal& principal, const Message& request) const {
  const std::optional<RequestTraits> traits = get_request_traits(request);
  if (!traits && !request.GetReflection()->GetUnknownFields(request).empty()) {
    return {ErrorCode::kVersionMismatch, "the request needs a newer release than the leader's"};
  }
  if (!traits) {
    return make_error(ErrorCode::kInvalidArgument, "a coordinator does not serve message type {}",
                      static_cast<int>(request.body_case()));
  }
  if (principal.access == Access::kCluster) return {};
  RETURN_IF_ERROR(credentials_.check_request(
      principal, request, allows_protocol_9(membership_.get_map()), containers_));
  if (principal.access == Access::kMonitor ||
      (!traits->container && !request.has_get_container())) {
    return {};
  }
  const uint64_t* id = traits->container
                           ? &*traits->container
                           : find_or_null(container_ids_, request.get_container().name());
  if (id && covers_container(principal, *id)) return {};
  // The job of a credential with several containers must learn of the deletion of one.
  if (id && principal.container.value == 0 && !containers_.contains(*id)) {
    return get_container(*id).status();
  }
  return credentials_.make_check(principal, containers_).make_container_denial();
}

std::string StateMachine::find_container_name(const Message& request) const {
  const uint64_t id = get_request_traits(request)
                          .value_or(RequestTraits())
                          .container.value_or(request.issue_credential().container());
  if (const Container* container = find_or_null(containers_, id)) return container->get_name();
  return (request.has_get_container() ? request.get_container().name()
                                      : request.create_container().name())
      .substr(0, kMaxNameBytes);
}

std::string StateMachine::find_credential_label(uint64_t id) const {
  const wire::CredentialInfo* credential = find_or_null(get_credentials(), id);
  return credential ? credential->label() : "";
}

bool StateMachine::creates_existing_name(const Message& request) const {
  if (request.has_create_container())
    return container_ids_.contains(request.create_container().name());
  if (!request.has_create_named_snapshot()) return false;
  const wire::CreateNamedSnapshotRequest& snapshot = request.create_named_snapshot();
  const Container* container = find_or_null(containers_, snapshot.container());
  return container && container->get_retention().get_named_snapshots().contains(snapshot.name());
}

Reply StateMachine::apply_request(const stored::Request& request, ApplyContext& context) {
  context.principal = {.access = static_cast<Access>(request.access()),
                       .container = ContainerId(request.container()),
                       .credential_id = request.credential(),
                       .address = decode_address(request.peer_address())};
  context.is_log_unconfirmed = request.is_log_unconfirmed();
  if (request.has_deferral()) context.deferral = &request.deferral();
  if (request.has_space_limit()) context.space_limit = &request.space_limit();
  RETURN_IF_ERROR(authorize_request(context.principal, request.message()));
  RETURN_IF_ERROR(
      route_fence_.admit_request(context.principal.credential_id, request.message().route()));
  if (request.refuses_pins()) calls_.evict_surplus_callers();
  if (std::optional<Reply> reply = admit_call(request.message(), context)) return *std::move(reply);
  const RequestTraits traits = *get_request_traits(request.message());
  const Status space = check_log_space(
      request, traits.container ? find_or_null(containers_, *traits.container) : nullptr,
      creates_existing_name(request.message()));
  Reply reply = space.is_ok() ? apply_admitted_request(request, traits, context) : space;
  // The epoch itself records a successful join, and its response can be large.
  if (request.message().call().has_position() &&
      !(reply.is_ok() && reply->has_join_epoch_response())) {
    calls_.record_result(request.message().call().sequence(), reply);
  }
  return reply;
}

Reply StateMachine::apply_admitted_request(const stored::Request& command,
                                           const RequestTraits& traits, ApplyContext& context) {
  const Message& request = command.message();
  const bool is_audited = get_permission(request).is_audited;
  // The request may delete the container.
  std::string container_name = is_audited ? find_container_name(request) : "";
  Reply reply = traits.container ? apply_container_request(request, context)
                                 : apply_cluster_request(command, context);
  if (!is_audited || !reply.is_ok()) return reply;
  wire::AuditRecord record =
      make_audit_record(context.principal, request.body_case(), context.unix_ms);
  record.set_credential_label(find_credential_label(context.principal.credential_id));
  record.set_container_name(std::move(container_name));
  Message body = request;
  body.clear_call();
  body.clear_route();
  record.set_request(body.SerializeAsString());
  if (!reply->has_container_info() && reply->ByteSizeLong() <= kMaxAuditedResponseBytes) {
    record.set_response(reply->SerializeAsString());
  }
  context.changes.audit_records.push_back(audit_history_.add_record(std::move(record)));
  return reply;
}

wire::LogPosition StateMachine::get_position() const {
  wire::LogPosition position;
  position.set_log_id(get_revision().log_id());
  position.set_call_count(calls_.get_call_count());
  return position;
}

std::optional<Reply> StateMachine::admit_call(const Message& request, const ApplyContext& context) {
  if (!request.has_call()) return std::nullopt;
  const wire::LogPosition& position = request.call().position();
  // A restored log that lacks only joins is served, and wire::EpochOrigin covers those.
  const bool is_of_other_log =
      (position.log_id() != 0 && position.log_id() != get_revision().log_id()) ||
      (position.call_count() > calls_.get_call_count() && !request.has_join_epoch());
  std::optional<Reply> reply =
      calls_.admit_call(context.principal.credential_id, request.call(), uptime_ms_);
  if (reply || !request.call().has_position()) return reply;
  if (!is_of_other_log && !calls_.may_have_forgotten(position)) return std::nullopt;
  // A rebuild has undone a join or a takeover, so their outcome is known.
  const bool is_join = request.has_join_epoch();
  if (const Container* container =
          find_or_null(containers_, is_join ? request.join_epoch().container()
                                            : request.take_over().container())) {
    RETURN_IF_ERROR(container->check_rebuild_id(is_join ? request.join_epoch().rebuild_id()
                                                        : request.take_over().rebuild_id()));
  }
  Message response;
  response.mutable_call_forgotten();
  return response;
}

Reply StateMachine::apply_cluster_request(const stored::Request& command, ApplyContext& context) {
  const Message& request = command.message();
  switch (request.body_case()) {
    case Message::kCreateContainer:
      return make_reply(create_container(request.create_container(), context),
                        &Message::mutable_container_info);
    case Message::kAddServer: {
      const Result<ServerId> server = membership_.add_server(request.add_server());
      RETURN_IF_ERROR(server);
      Message reply;
      reply.mutable_add_server_response()->set_server(server->value);
      return reply;
    }
    case Message::kAddLayout:
      return make_reply(confirm_layout(membership_.get_map(), request.add_layout()),
                        &Message::mutable_group_layout);
    case Message::kEndCalls:
      return make_reply(Status());
    case Message::kSetServerState:
      return make_reply(membership_.set_server_state(request.set_server_state()));
    case Message::kSetMaintenance:
      return make_reply(maintenance_.apply_request(request.set_maintenance(),
                                                   command.maintenance_version(),
                                                   membership_.get_server_count(), uptime_ms_));
    case Message::kSetPlacement:
      return make_reply(membership_.set_placement(request.set_placement().placement()));
    case Message::kFinalizeUpgrade: {
      const bool allowed_protocol_9 = context.allows_protocol_9();
      RETURN_IF_ERROR(membership_.finalize_upgrade(request.finalize_upgrade().protocol_version()));
      if (!allowed_protocol_9 && context.allows_protocol_9()) {
        for (auto& [id, container] : containers_) container.adopt_replication_state();
      }
      return make_reply(Status());
    }
    case Message::kIssueCredential:
      return make_reply(
          credentials_.issue_credential(request.issue_credential(), containers_, context),
          &Message::mutable_credential_info);
    case Message::kRenewCredential:
      return make_reply(credentials_.renew_credential(request.renew_credential(), context),
                        &Message::mutable_credential_info);
    case Message::kRevokeCredential:
      return make_reply(credentials_.revoke_credential(request.revoke_credential().credential(),
                                                       containers_, context.changes));
    default:
      return Status(ErrorCode::kInvalidArgument, "the request is not a command");
  }
}

Reply StateMachine::apply_container_request(const Message& request, ApplyContext& context) {
  const Result<Container*> found = get_mutable_container(*get_request_traits(request)->container);
  RETURN_IF_ERROR(found);
  Container& container = **found;
  switch (request.body_case()) {
    case Message::kTakeOver:
      return make_reply(take_over(container, request.take_over(), context),
                        &Message::mutable_take_over_response);
    case Message::kEndRun:
      container.end_run(request.end_run());
      return make_reply(Status());
    case Message::kJoinEpoch: {
      auto response = container.join_epoch(request.join_epoch(), context);
      if (response.is_ok()) {
        run_directory_.record_join(request.join_epoch(), context.principal.credential_id,
                                   response->writer_timeout_ms(), container.get_open_epochs(),
                                   context.allows_protocol_9());
      }
      return make_reply(std::move(response), &Message::mutable_join_epoch_response);
    }
    case Message::kFinishEpoch:
      return make_reply(container.finish_epoch(request.finish_epoch(), context));
    case Message::kCheckConflict:
      return make_reply(container.check_conflict(request.check_conflict(), context));
    case Message::kAbortEpoch:
      return make_reply(container.abort_epoch(request.abort_epoch(), context),
                        &Message::mutable_epoch_info);
    case Message::kAcquirePin:
      return make_reply(
          container.acquire_pin(request.acquire_pin(), context, /*may_refuse_for_space=*/true),
          &Message::mutable_pin_info);
    case Message::kRecordNameDigest:
      container.record_name_digest(request.record_name_digest(), context);
      return make_reply(Status());
    case Message::kRenewPin:
      return make_reply(
          container.renew_pin(request.renew_pin(), context,
                              /*may_lack_pins=*/!lineage_.get_awaited_coordinators().empty()));
    case Message::kPrunePins:
      return make_reply(container.prune_pins(request.prune_pins(), context));
    case Message::kReleasePin:
      return make_reply(container.release_pin(request.release_pin(), context));
    case Message::kCreateNamedSnapshot:
      return make_reply(container.create_named_snapshot(request.create_named_snapshot(), context),
                        &Message::mutable_pin_info);
    case Message::kDeleteNamedSnapshot:
      return make_reply(container.delete_named_snapshot(
          request.delete_named_snapshot().name(),
          credentials_.make_check(context.principal, containers_), context));
    case Message::kLockNamedSnapshot:
      return make_reply(
          container.set_snapshot_lock(request.lock_named_snapshot().name(),
                                      request.lock_named_snapshot().duration_ms(), context),
          &Message::mutable_pin_info);
    case Message::kUnlockNamedSnapshot:
      return make_reply(container.set_snapshot_lock(request.unlock_named_snapshot().name(),
                                                    std::nullopt, context),
                        &Message::mutable_pin_info);
    case Message::kUpdateContainer:
      RETURN_IF_ERROR(update_container(container, request.update_container(), context));
      return make_reply(Result(container.describe_container()), &Message::mutable_container_info);
    case Message::kDeleteContainer:
      RETURN_IF_ERROR(container.check_deletion(request.delete_container(), context.unix_ms));
      if (!request.delete_container().force()) RETURN_IF_ERROR(check_no_lost_pins(container));
      return make_reply(delete_container(container, context));
    case Message::kReplaceOriginal:
      return make_reply(replace_original(container, context));
    default:
      return Status(ErrorCode::kInvalidArgument, "the request is not a command");
  }
}

Status StateMachine::check_new_name(const std::string& name) const {
  RETURN_IF_ERROR(validate_name("container name", name));
  if (!container_ids_.contains(name)) return {};
  return make_error(ErrorCode::kAlreadyExists, "container {} already exists", quote_text(name));
}

Status StateMachine::check_creation(const wire::CreateContainerRequest& request) const {
  RETURN_IF_ERROR(check_new_name(request.name()));
  if (containers_.size() >= kMaxContainerCount) {
    return make_error(ErrorCode::kLimitExceeded, "the cluster has {} containers, the limit",
                      kMaxContainerCount);
  }
  if (request.original_id() != 0) RETURN_IF_ERROR(get_container(request.original_id()));
  return validate_settings(request.settings(), request.data_count());
}

Result<wire::ContainerInfo> StateMachine::create_container(
    const wire::CreateContainerRequest& request, ApplyContext& context) {
  RETURN_IF_ERROR(check_creation(request));
  const Result<GroupLayout> layout =
      request.original_id() != 0
          ? containers_.at(request.original_id()).get_layout()
          : choose_container_layout(membership_.get_map(), containers_, request);
  RETURN_IF_ERROR(layout);
  Container container(next_container_, request.name(), *layout, request.original_id());
  RETURN_IF_ERROR(container.update_settings(request.settings(), context));
  container_ids_.emplace(request.name(), next_container_);
  return containers_.emplace(next_container_++, std::move(container))
      .first->second.describe_container();
}

Status StateMachine::update_container(Container& container,
                                      const wire::UpdateContainerRequest& request,
                                      ApplyContext& context) {
  if (request.name().empty()) return container.update_container(request, context);
  RETURN_IF_ERROR(check_new_name(request.name()));
  auto entry = container_ids_.extract(container.get_name());
  const Status status = container.update_container(request, context);
  entry.key() = container.get_name();
  container_ids_.insert(std::move(entry));
  return status;
}

RunTable::RunSet StateMachine::list_calling_runs(const Container& container,
                                                 const wire::TakeOverRequest& request) const {
  if (!request.replaces_contents()) return {};
  RunTable::RunSet runs = run_directory_.list_runs_of(container.get_id(), request.process());
  container.get_runs().add_calling_runs(request, runs);
  return runs;
}

Result<wire::TakeOverResponse> StateMachine::take_over(Container& container,
                                                       const wire::TakeOverRequest& request,
                                                       ApplyContext& context) {
  const uint64_t previous_generation = container.get_runs().get_generation();
  const RunTable::RunSet calling_runs = list_calling_runs(container, request);
  const bool had_active_run = container.get_runs().get_state().has_active_run();
  auto response = container.take_over(request, calling_runs, context);
  if (!context.allows_protocol_9() ||
      container.get_runs().get_generation() == previous_generation) {
    return response;
  }
  run_directory_.record_takeover(request);
  // The exit of the process that opened its last epoch makes a run inactive, but ends no other
  // rank.
  const RunDirectory::Runs* runs =
      find_or_null(run_directory_.get_containers(), container.get_id());
  if (request.replaces_contents() && !had_active_run && runs && !runs->empty() &&
      !calling_runs.contains(hash_run_id(runs->back().run_id))) {
    container.fence_run(runs->back().run_id);
  }
  return response;
}

// Coordinators are awaited only since protocol version 9.
Status StateMachine::check_no_lost_pins(const Container& container) const {
  const auto& coordinators = lineage_.get_awaited_coordinators();
  if (coordinators.empty() || container.get_retention().get_hold_epochs().empty()) return {};
  return make_error(ErrorCode::kConflict,
                    "container {} may have pins that only coordinators {} know, which have not "
                    "reported them since most coordinators restarted; start or replace those that "
                    "are down, or set force (--force) to give up those pins",
                    quote_text(container.get_name()), fmt::join(coordinators, ", "));
}

Status StateMachine::delete_container(const Container& container, ApplyContext& context) {
  const uint64_t id = container.get_id();
  for (const auto& [number, epoch] : container.get_open_epochs()) {
    context.changes.decided_epochs.push_back({id, number});
  }
  context.changes.broadcast_container(id);
  credentials_.erase_container(id);
  container_ids_.erase(container.get_name());
  run_directory_.erase_container(id);
  containers_.erase(id);
  // Servers would admit the original's revoked credentials to an unfinished copy.
  for (auto next = containers_.upper_bound(id); next != containers_.end();) {
    const Container& other = (next++)->second;
    if (other.get_info().original_id() == id) return delete_container(other, context);
  }
  return {};
}

Status StateMachine::replace_original(Container& copy, ApplyContext& context) {
  const Result<const Container*> original = get_container(copy.get_info().original_id());
  RETURN_IF_ERROR(original);
  const std::string copy_name = copy.get_name();
  RETURN_IF_ERROR(copy.adopt_control_state(**original, context));
  const uint64_t original_id = (*original)->get_id();
  credentials_.replace_container(original_id, copy.get_id());
  container_ids_.erase(copy_name);
  container_ids_[copy.get_name()] = copy.get_id();
  run_directory_.erase_container(original_id);
  run_directory_.erase_container(copy.get_id());
  containers_.erase(original_id);
  context.changes.broadcast_container(original_id);
  context.changes.broadcast_container(copy.get_id());
  context.changes.snapshot_containers.insert(copy.get_id());
  return {};
}

bool StateMachine::is_complete(GroupId group, const stored::Witness& witness) const {
  return std::ranges::all_of(containers_, [&](const auto& entry) {
    const EpochNumber last_written = entry.second.get_histories().get_last_written(group);
    if (last_written == 0) return true;
    const auto [first, last] = std::ranges::equal_range(witness.containers(), entry.first);
    const auto index = static_cast<int>(first - witness.containers().begin());
    return first != last && index < witness.durable_through_size() &&
           witness.durable_through(index) >= last_written;
  });
}

Result<const Container*> StateMachine::get_container(uint64_t id) const {
  if (const Container* container = find_or_null(containers_, id)) return container;
  return make_error(ErrorCode::kNotFound, "container {} {}", id,
                    id != 0 && id < next_container_ ? "was deleted" : "does not exist");
}

Result<Container*> StateMachine::get_mutable_container(uint64_t id) {
  if (Container* container = find_or_null(containers_, id)) return container;
  return get_container(id).status();
}

Result<const Container*> StateMachine::get_container_by_name(const std::string& name) const {
  RETURN_IF_ERROR(validate_name("container name", name));
  if (const uint64_t* id = find_or_null(container_ids_, name)) return get_container(*id);
  return make_error(ErrorCode::kNotFound, "container {} does not exist", quote_text(name));
}

const OpenEpoch* StateMachine::find_open_epoch(EpochId id) const {
  const Container* container = find_or_null(containers_, id.container);
  return container ? find_or_null(container->get_open_epochs(), id.epoch) : nullptr;
}

}  // namespace epochstore::coordinator
