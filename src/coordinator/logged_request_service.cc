#include "coordinator/logged_request_service.h"

#include "common/error.h"
#include "common/lookup.h"
#include "common/version.h"
#include "coordinator/leader/maintenance_check.h"
#include "coordinator/placement/usable_servers.h"
#include "coordinator/state/request_traits.h"

namespace epochstore::coordinator {
namespace {

// A server whose manifest is not full has space for this growth and for a deletion after it. More
// is admitted once the witnesses have recorded it, in reports that also say whether they are now
// full.
constexpr size_t kMaxUnrecordedManifestBytes = size_t{32} << 10;
constexpr size_t kManifestRecordOverheadBytes = 128;

}  // namespace
namespace {

// Without its unknown fields, a request of a newer release could have another effect.
Status check_request(wire::Message& request) {
  RETURN_IF_ERROR(check_request_size(request));
  const size_t byte_count = request.ByteSizeLong();
  request.DiscardUnknownFields();
  if (request.ByteSizeLong() == byte_count &&
      request.finalize_upgrade().protocol_version() <= get_formats().protocol_version) {
    return {};
  }
  return make_error(ErrorCode::kVersionMismatch,
                    "the request needs a newer release than the leader's, {}", get_build_version());
}

}  // namespace

void LoggedRequestService::propose_request(const Requester& requester, wire::Message message) {
  if (const Status status = check_request(message); !status.is_ok()) {
    return context_.connections.send_response(requester, status);
  }
  if (components_.space.lacks_reports_for(message)) {
    held_updates_.emplace_back(requester, std::move(message),
                               context_.get_time() + context_.settings.lag_timeout);
    return;
  }
  if (!message.has_create_container() && !message.has_create_named_snapshot() &&
      !message.has_add_layout()) {
    return propose_admitted_request(requester, std::move(message), /*manifest_bytes=*/0);
  }
  waiting_requests_.emplace_back(requester, std::move(message));
  admit_waiting_requests();
}

void LoggedRequestService::handle_tick() {
  for (HeldUpdate& held : std::exchange(held_updates_, {})) {
    if (!context_.connections.is_open(held.requester.connection)) continue;
    if (!components_.space.lacks_reports_for(held.message)) {
      propose_admitted_request(held.requester, std::move(held.message), /*manifest_bytes=*/0);
    } else if (context_.get_time() < held.deadline) {
      held_updates_.push_back(std::move(held));
    } else {
      context_.connections.send_response(
          held.requester,
          Status(ErrorCode::kTimeout,
                 "the space for a larger retention policy is unknown, since all servers of one of "
                 "the container's groups are down"));
    }
  }
}

void LoggedRequestService::admit_waiting_requests() {
  while (!waiting_requests_.empty() && !placement_timer_ &&
         unrecorded_manifest_bytes_ < kMaxUnrecordedManifestBytes) {
    if (!context_.connections.is_open(waiting_requests_.front().first.connection)) {
      waiting_requests_.pop_front();
      continue;
    }
    const Result<bool> has_layout = layouts_.prepare_layout(waiting_requests_.front().second);
    if (has_layout.is_ok() && !*has_layout) {
      placement_timer_ = context_.runtime.start_timer({}, [this] {
        placement_timer_.reset();
        admit_waiting_requests();
      });
      return;
    }
    auto [requester, message] = std::move(waiting_requests_.front());
    waiting_requests_.pop_front();
    if (!has_layout.is_ok()) {
      context_.connections.send_response(requester, has_layout.status());
      continue;
    }
    const size_t manifest_bytes = message.ByteSizeLong() + kManifestRecordOverheadBytes;
    propose_admitted_request(requester, std::move(message), manifest_bytes);
  }
}

void LoggedRequestService::release_manifest_bytes(size_t byte_count) {
  unrecorded_manifest_bytes_ -= byte_count;
  if (byte_count != 0) admit_waiting_requests();
}

void LoggedRequestService::fail_waiting_requests(const Status& error) {
  for (const HeldUpdate& held : std::exchange(held_updates_, {}))
    context_.connections.send_response(held.requester, error);
  for (const auto& [requester, message] : std::exchange(waiting_requests_, {})) {
    context_.connections.send_response(requester, error);
  }
}

void LoggedRequestService::propose_admitted_request(const Requester& requester,
                                                    wire::Message message, size_t manifest_bytes) {
  const uint64_t id = get_request_traits(message)->container.value_or(0);
  const uint32_t type = message.body_case();
  context_.audit.record_cluster_key_use(requester.principal, message);
  stored::Command command = make_request_command(requester.principal, std::move(message));
  stored::Request& request = *command.mutable_request();
  Result<ResponsePlan> plan = prepare_command(requester, request);
  const Container* container = find_or_null(context_.state.get_containers(), id);
  if (!plan.is_ok()) {
    context_.audit.record_denial(requester.principal, type, container ? container->get_name() : "",
                                 plan.status());
    return context_.connections.send_response(requester, plan.status());
  }
  if (plan->selects_newest_epoch && container &&
      !components_.publisher.may_hide_commits(*container)) {
    return components_.publisher.defer_request(id, requester);
  }
  if (!components_.verifier.is_log_current()) {
    request.set_is_log_unconfirmed(true);
    plan->makes_revision = !request.message().has_renew_pin();
  }
  request.set_has_full_manifests(components_.space.has_full_manifests());
  plan->manifest_bytes = manifest_bytes;
  unrecorded_manifest_bytes_ += manifest_bytes;
  context_.proposer.propose_command(
      std::move(command),
      [this, requester, id, type, plan = *std::move(plan)](Reply reply) mutable {
        if (!reply.is_ok()) {
          const Container* target = find_or_null(context_.state.get_containers(), id);
          context_.audit.record_denial(requester.principal, type, target ? target->get_name() : "",
                                       reply.status());
        }
        send_response(requester, id, std::move(plan), std::move(reply));
      });
}

void LoggedRequestService::send_response(const Requester& requester, uint64_t container,
                                         ResponsePlan plan, Reply reply) {
  if (reply.is_ok() && !reply->has_call_forgotten()) {
    if (plan.finish_response) plan.finish_response(*reply);
  } else if (reply.status().code() == ErrorCode::kNoSpace) {
    context_.increment_metric("no_space_refusals_total");
  }
  // An earlier call that timed out may have created or deleted the name, and this reply confirms
  // it.
  const ErrorCode code = reply.status().code();
  const bool has_effect = reply.is_ok() || code == ErrorCode::kAlreadyExists ||
                          (code == ErrorCode::kNotFound &&
                           plan.record_fallback == WitnessTracker::Fallback::kRecoveryQuorum);
  if (!plan.record_fallback || !has_effect) {
    release_manifest_bytes(plan.manifest_bytes);
    return components_.publisher.send_responses(container, {requester}, std::move(reply),
                                                plan.publication_fallback);
  }
  auto on_done = [this, requester, container, reply = std::move(reply),
                  manifest_bytes = plan.manifest_bytes](const Status& status) {
    release_manifest_bytes(manifest_bytes);
    components_.publisher.send_responses(container, {requester},
                                         status.is_ok() ? reply : Reply(status));
  };
  if (plan.makes_revision) {
    components_.witnesses.wait_for_record(*plan.record_fallback, std::move(on_done));
  } else {
    components_.witnesses.wait_for_coordinators(*plan.record_fallback, std::move(on_done));
  }
}

Result<LoggedRequestService::ResponsePlan> LoggedRequestService::prepare_command(
    const Requester& requester, stored::Request& request) {
  using Message = wire::Message;
  switch (request.message().body_case()) {
    case Message::kJoinEpoch:
      return prepare_join_epoch(requester, request);
    case Message::kFinishEpoch:
      return prepare_finish_epoch(*request.mutable_message()->mutable_finish_epoch());
    case Message::kTakeOver:
      return prepare_take_over(requester, request);
    case Message::kAcquirePin:
      return prepare_acquire_pin(request);
    case Message::kRenewPin:
      return ResponsePlan{.record_fallback = WitnessTracker::Fallback::kMajority,
                          .publication_fallback = CommitPublisher::Fallback::kPublishedState};
    case Message::kCreateNamedSnapshot:
      return prepare_create_named_snapshot(request);
    case Message::kUpdateContainer:
      return prepare_update_container(request);
    case Message::kSetServerState:
      RETURN_IF_ERROR(check_remaining_domains(context_.get_membership(), components_.monitor,
                                              request.message().set_server_state()));
      return ResponsePlan{.record_fallback = WitnessTracker::Fallback::kRecoveryQuorum};
    case Message::kSetMaintenance:
      RETURN_IF_ERROR(check_maintenance(context_, components_.monitor, components_.witnesses,
                                        request.message().set_maintenance()));
      request.set_maintenance_version(context_.state.get_maintenance().get_version());
      return ResponsePlan{};
    case Message::kLockNamedSnapshot:
      components_.monitor.get_clocks().extend_lock(
          *request.mutable_message()->mutable_lock_named_snapshot());
      [[fallthrough]];
    case Message::kAddLayout:
    case Message::kCreateContainer:
    case Message::kFinalizeUpgrade:
    case Message::kReplaceOriginal:
    case Message::kIssueCredential:
    case Message::kRenewCredential:
    case Message::kRevokeCredential:
      return ResponsePlan{.record_fallback = WitnessTracker::Fallback::kNone};
    // These three free space, so they must not depend on drives that can write.
    case Message::kDeleteNamedSnapshot:
    case Message::kDeleteContainer:
      RETURN_IF_ERROR(components_.monitor.get_clocks().check_deletion(request.message()));
      [[fallthrough]];
    case Message::kUnlockNamedSnapshot:
    // An operator may need a new server to retire the witnesses that are lost.
    case Message::kAddServer:
    case Message::kSetPlacement:
      return ResponsePlan{.record_fallback = WitnessTracker::Fallback::kRecoveryQuorum};
    default:
      return ResponsePlan{};
  }
}

// The writer's lease and its active run start with the response.
Result<LoggedRequestService::ResponsePlan> LoggedRequestService::prepare_join_epoch(
    const Requester& requester, stored::Request& request) {
  RETURN_IF_ERROR(components_.active_runs.add_verdict(*request.mutable_message()));
  const wire::JoinEpochRequest& join = request.message().join_epoch();
  if (auto deferral = components_.commits.get_deferral_planner().plan_deferral(join)) {
    *request.mutable_deferral() = *std::move(deferral);
  }
  return ResponsePlan{.finish_response = [this, requester,
                                          id = EpochId{join.container(), join.epoch()},
                                          client =
                                              join.process().client_id()](wire::Message& message) {
    components_.contacts.record_contact(requester, client);
    std::optional<Duration> lease_timeout;
    if (message.has_join_epoch_response()) {
      components_.profiler.record_join(id);
      wire::JoinEpochResponse& response = *message.mutable_join_epoch_response();
      lease_timeout = std::chrono::milliseconds(response.writer_timeout_ms());
      response.set_progress_timeout_ms(components_.leases.get_progress_timeout_ms(id.container));
      response.set_catalog_epoch(
          components_.catalogs.get_catalog_epoch(id.container, response.highest_committed_epoch()));
    }
    if (id.epoch != 0) components_.leases.record_progress(id, lease_timeout);
  }};
}

LoggedRequestService::ResponsePlan LoggedRequestService::prepare_finish_epoch(
    wire::FinishEpochRequest& request) {
  components_.commits.anticipate_finish(request);
  request.clear_written_groups();
  return {.finish_response =
              [this, id = EpochId{request.container(), request.epoch()}](const wire::Message&) {
                if (id.epoch != 0) components_.leases.record_progress(id, std::nullopt);
              }};
}

Result<LoggedRequestService::ResponsePlan> LoggedRequestService::prepare_take_over(
    const Requester& requester, stored::Request& request) {
  RETURN_IF_ERROR(components_.active_runs.add_verdict(*request.mutable_message()));
  const wire::TakeOverRequest& takeover = request.message().take_over();
  return ResponsePlan{.finish_response =
                          [this, requester, container = takeover.container(), pin = takeover.pin(),
                           client = takeover.process().client_id()](const wire::Message&) {
                            components_.contacts.record_contact(requester, client);
                            if (pin != 0) components_.pins.record_pin(container, pin);
                          },
                      .record_fallback = WitnessTracker::Fallback::kNone};
}

LoggedRequestService::ResponsePlan LoggedRequestService::prepare_acquire_pin(
    stored::Request& request) {
  set_space_limit(request);
  const wire::AcquirePinRequest& acquire = request.message().acquire_pin();
  return {.finish_response =
              [this, container = acquire.container(), pin = acquire.pin()](const wire::Message&) {
                if (pin != 0) components_.pins.record_pin(container, pin);
              },
          // The epoch of an existing name does not depend on a publication.
          .selects_newest_epoch = !acquire.has_name(),
          .record_fallback = WitnessTracker::Fallback::kMajority,
          .publication_fallback = CommitPublisher::Fallback::kPublishedState};
}

LoggedRequestService::ResponsePlan LoggedRequestService::prepare_create_named_snapshot(
    stored::Request& request) {
  set_space_limit(request);
  return {.selects_newest_epoch = true, .record_fallback = WitnessTracker::Fallback::kNone};
}

LoggedRequestService::ResponsePlan LoggedRequestService::prepare_update_container(
    stored::Request& request) {
  const wire::UpdateContainerRequest& update = request.message().update_container();
  if (update.has_accepted_loss()) components_.catalogs.record_accepted_loss(update.container());
  set_space_limit(request);
  return {.record_fallback = WitnessTracker::Fallback::kNone};
}

void LoggedRequestService::set_space_limit(stored::Request& request) const {
  if (const auto limit = components_.space.find_request_limit(request.message())) {
    *request.mutable_space_limit() = *limit;
  }
}

}  // namespace epochstore::coordinator
