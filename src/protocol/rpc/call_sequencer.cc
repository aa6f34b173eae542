#include "protocol/rpc/call_sequencer.h"

namespace epochstore {
namespace {

// Far below the time for which the log keeps a caller; see coordinator/state/call_table.h. A join
// takes the position of the last heartbeat, which saves each checkpoint a round trip.
constexpr Duration kMaxJoinPositionAge = std::chrono::minutes(1);
// Other calls are also valid in a rebuilt log, so they must not use a position of the lost one.
constexpr Duration kMaxPositionAge = std::chrono::seconds(1);

// These name a random pin or session, so a late copy is harmless. They follow an acquisition or a
// join that has timed out, and must end it.
bool ends_earlier_calls(const wire::Message& request) {
  return request.has_release_pin() || request.has_abort_epoch() || request.has_end_calls();
}

// These errors can come from a handshake, or from a leader that has not logged the request.
bool may_apply_later(const Response& response) {
  const ErrorCode code = response.status().code();
  return code == ErrorCode::kTimeout || code == ErrorCode::kUnavailable ||
         code == ErrorCode::kPermissionDenied || code == ErrorCode::kVersionMismatch;
}

}  // namespace

bool needs_log_position(const wire::Message& request) {
  using Message = wire::Message;
  switch (request.body_case()) {
    case Message::kAbortEpoch:
      return !request.abort_epoch().has_rank();
    case Message::kAcquirePin:
    case Message::kAddLayout:
    case Message::kAddServer:
    case Message::kCreateContainer:
    case Message::kCreateNamedSnapshot:
    case Message::kDeleteContainer:
    case Message::kDeleteNamedSnapshot:
    case Message::kEndRun:
    case Message::kFinalizeUpgrade:
    case Message::kIssueCredential:
    case Message::kJoinEpoch:
    case Message::kLockNamedSnapshot:
    case Message::kPrunePins:
    case Message::kRecordNameDigest:
    case Message::kRenewCredential:
    case Message::kRenewPin:
    case Message::kReplaceOriginal:
    case Message::kRevokeCredential:
    case Message::kSetMaintenance:
    case Message::kSetPlacement:
    case Message::kSetServerState:
    case Message::kTakeOver:
    case Message::kUnlockNamedSnapshot:
    case Message::kUpdateContainer:
      return true;
    default:
      return false;
  }
}

CallSequencer::CallId CallSequencer::call(wire::Message request,
                                          std::optional<Duration> unreachable_timeout,
                                          Callback<Response> on_response) {
  if (std::exchange(has_abandoned_call_, false)) {
    wire::Message end_request;
    end_request.mutable_end_calls();
    add_call({std::move(end_request), std::nullopt, [this](const Response& response) {
                has_abandoned_call_ |= may_apply_later(response);
              }});
  }
  return add_call({std::move(request), unreachable_timeout, std::move(on_response)});
}

void CallSequencer::cancel_call(CallId id) {
  const auto call = calls_.extract(id);
  if (!call) return;
  cancel_transport_call_(call.mapped().transport_id);
  unsent_calls_.erase(id);
  end_call(id, /*is_abandoned=*/true);
}

void CallSequencer::end_call(CallId id, bool is_abandoned) {
  if (pending_calls_.erase(id) == 0 || !is_abandoned) return;
  has_abandoned_call_ = true;
  abandoned_calls_.insert(id);
}

CallSequencer::CallId CallSequencer::add_call(Call call) {
  const CallId id = next_call_id_++;
  Call& added = calls_[id] = std::move(call);
  if (added.request.has_heartbeat() || (unsent_calls_.empty() && has_position_for(added.request))) {
    send_call(id);
    return id;
  }
  // Each call asks, so that it fails with its own unreachable_timeout.
  unsent_calls_.insert(id);
  wire::Message request;
  request.mutable_get_log_position();
  added.transport_id = call_transport_(
      std::move(request), added.unreachable_timeout,
      std::bind_front(&CallSequencer::handle_position, this, id, runtime_.get_time()));
  return id;
}

bool CallSequencer::has_position_for(const wire::Message& request) const {
  if (!needs_log_position(request)) return true;
  return position_time_ && runtime_.get_time() - *position_time_ <=
                               (request.has_join_epoch() ? kMaxJoinPositionAge : kMaxPositionAge);
}

// The time of the response would hide a pause of this process.
void CallSequencer::record_position(const Response& response, Time send_time) {
  if (!response.is_ok() || !response->message.has_log_position() || send_time < position_time_) {
    return;
  }
  position_ = response->message.log_position();
  position_time_ = send_time;
}

void CallSequencer::handle_position(CallId id, Time send_time, Response response) {
  if (!response.is_ok()) {
    unsent_calls_.erase(id);
    calls_.extract(id).mapped().on_response(std::move(response));
    return;
  }
  record_position(response, send_time);
  for (const CallId unsent : std::exchange(unsent_calls_, {})) {
    if (unsent != id) cancel_transport_call_(calls_.at(unsent).transport_id);
    send_call(unsent);
  }
}

void CallSequencer::send_call(CallId id) {
  Call& call = calls_.at(id);
  if (needs_log_position(call.request)) {
    pending_calls_.insert(id);
    *call.request.mutable_call()->mutable_position() = position_;
  }
  if (call.request.has_call() || ends_earlier_calls(call.request)) {
    if (caller_ == 0) caller_ = runtime_.generate_random() | 1;
    wire::CallIdentity& identity = *call.request.mutable_call();
    identity.set_caller(caller_);
    identity.set_sequence(id);
    identity.set_first_pending_sequence(pending_calls_.empty() ? id : *pending_calls_.begin());
    abandoned_calls_.erase(abandoned_calls_.begin(),
                           abandoned_calls_.lower_bound(identity.first_pending_sequence()));
    identity.mutable_abandoned_sequences()->Add(abandoned_calls_.begin(), abandoned_calls_.end());
  }
  call.transport_id = call_transport_(
      std::exchange(call.request, {}), call.unreachable_timeout,
      std::bind_front(&CallSequencer::handle_response, this, id, runtime_.get_time()));
}

void CallSequencer::handle_response(CallId id, Time send_time, Response response) {
  record_position(response, send_time);
  if (response.is_ok() && response->message.has_call_forgotten()) {
    response = Status(ErrorCode::kTimeout,
                      "the outcome of the call is unknown: it began before the oldest result in "
                      "the coordinators' log");
  }
  end_call(id, /*is_abandoned=*/may_apply_later(response));
  calls_.extract(id).mapped().on_response(std::move(response));
}

}  // namespace epochstore
