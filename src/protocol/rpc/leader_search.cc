#include "protocol/rpc/leader_search.h"

#include <algorithm>
#include <functional>

#include "protocol/rpc/target_index.h"

namespace epochstore {
namespace {

// A leader is unreachable after this many closed connections in a row, or a silent one.
constexpr uint32_t kUnreachableFailureCount = 3;

}  // namespace

LeaderSearch::LeaderSearch(Runtime& runtime, const ClusterDefinition& cluster, Handlers handlers)
    : runtime_(runtime),
      settings_(cluster.settings),
      handlers_(std::move(handlers)),
      coordinators_(runtime, cluster),
      target_(coordinators_.get_first()) {
  add_links();
}

void LeaderSearch::add_links() {
  while (links_.size() < coordinators_.get_count())
    links_.push_back({make_connection(links_.size())});
  for (size_t index = 0; index < links_.size(); ++index) request_announcement(index);
}

std::unique_ptr<PeerConnection> LeaderSearch::make_connection(size_t index) {
  // A move ends the backoff, so that delays only the attempts to watch a coordinator.
  PeerTimeouts timeouts = timeouts_.server_to_leader;
  timeouts.max_backoff = timeouts_.server_to_coordinator.max_backoff;
  return std::make_unique<PeerConnection>(
      runtime_, settings_, timeouts,
      PeerConnection::Handlers{
          .connect = [this, index] { return coordinators_.connect_coordinator(index); },
          .on_message = std::bind_front(&LeaderSearch::handle_message, this, index),
          .on_close = std::bind_front(&LeaderSearch::handle_close, this, index),
          .on_retry = [this, index] { request_announcement(index); },
          .on_silence = std::bind_front(&LeaderSearch::handle_silence, this, index),
          .target_index = kAnyCoordinatorTarget});
}

void LeaderSearch::call(wire::Message request, Callback<Response> on_response) {
  if (move_timer_) return;
  PeerConnection& connection = *links_[target_].connection;
  if (!connection.is_connected()) request_announcement(target_);
  is_target_used_ = true;
  request.set_requires_leader(!relayed_leader_);
  connection.call(std::move(request), {},
                  [this, on_response = std::move(on_response)](Response response) mutable {
                    if (response.status().code() == ErrorCode::kNotLeader) {
                      follow_hint(response.status());
                      return;
                    }
                    has_found_leader_ = true;
                    target_failure_count_ = 0;
                    coordinators_.forget_failures();
                    on_response(std::move(response));
                  });
}

void LeaderSearch::send(wire::Message message) {
  PeerConnection& connection = *links_[target_].connection;
  if (!is_target_used_ || !connection.is_connected()) return;
  message.set_requires_leader(!relayed_leader_);
  connection.send(message);
}

void LeaderSearch::leave_stale_leader() {
  coordinators_.avoid_coordinator(target_);
  move_to(coordinators_.find_next(target_));
}

void LeaderSearch::handle_message(size_t index, Envelope envelope) {
  const size_t previous_count = coordinators_.get_count();
  coordinators_.update_addresses(envelope.message);
  if (coordinators_.get_count() > previous_count) add_links();
  if (envelope.message.has_leader_announcement()) {
    handle_announcement(index, envelope.message.leader_announcement());
  } else if (carries_calls(index)) {
    handlers_.on_message(std::move(envelope));
  }
}

// An announcement may have been lost with a half-open connection.
void LeaderSearch::handle_silence(size_t index, PeerHealth health) {
  if (!carries_calls(index) || health != PeerHealth::kSilent) return;
  for (size_t other = 0; other < links_.size(); ++other) {
    if (other == target_) continue;
    runtime_.get_metrics().increment("leader_probes_total");
    request_announcement(other);
  }
}

void LeaderSearch::handle_close(size_t index, const Status& reason) {
  links_[index].term.reset();
  if (!carries_calls(index)) return;
  const Status refusal = coordinators_.record_close(target_, reason);
  if (std::exchange(failed_target_, target_) != target_) target_failure_count_ = 0;
  target_failure_count_ += reason.code() == ErrorCode::kTimeout ? kUnreachableFailureCount : 1;
  move_to(coordinators_.find_next(target_));
  if (!refusal.is_ok()) handlers_.on_refusal(refusal);
}

void LeaderSearch::follow_hint(const Status& redirect) {
  // After a refusal the connection has no session, so it can stay.
  if (!links_[target_].connection->has_calls()) is_target_used_ = false;
  if (is_target_announced_ && !relayed_leader_) {
    start_move(target_, {});
    return;
  }
  coordinators_.record_redirect(target_, redirect);
  const std::optional<size_t> hint = coordinators_.find_index(redirect.message());
  if (!relayed_leader_ && hint == failed_target_ &&
      target_failure_count_ >= kUnreachableFailureCount) {
    move_to(target_);
    relayed_leader_ = hint;
    return;
  }
  if (target_ == failed_target_) target_failure_count_ = 0;
  // Followers name a paused leader until the election ends.
  if (!hint || coordinators_.is_avoided(*hint)) {
    move_to(coordinators_.find_next(target_));
    return;
  }
  coordinators_.shorten_backoff();
  move_to(*hint);
}

// Once the cluster exists, an announcement ends the search, so polling may be slow. Before that,
// the coordinators wait for each server's registration to create their log.
void LeaderSearch::move_to(size_t index) {
  const bool expects_announcement =
      has_found_leader_ &&
      std::ranges::any_of(links_, [](const Link& link) { return link.term.has_value(); });
  start_move(index, expects_announcement
                        ? coordinators_.choose_attempt_delay(/*quick_attempt_count=*/0)
                        : coordinators_.choose_attempt_delay());
}

void LeaderSearch::start_move(size_t index, Duration delay) {
  if (std::exchange(is_target_used_, false)) {
    links_[target_].connection->disconnect();
    links_[target_].term.reset();
    request_announcement(target_);
  }
  relayed_leader_.reset();
  is_target_announced_ = false;
  target_ = index;
  move_timer_ = runtime_.start_timer(delay, [this] {
    move_timer_.reset();
    handlers_.on_move();
  });
}

void LeaderSearch::request_announcement(size_t index) {
  PeerConnection& connection = *links_[index].connection;
  if (links_.size() == 1 || index >= coordinators_.get_count() || connection.has_calls()) return;
  wire::Message request;
  request.mutable_watch_leader();
  connection.call(std::move(request), {}, [this, index](const Response& response) {
    if (response.is_ok()) handle_announcement(index, response->message.leader_announcement());
  });
}

void LeaderSearch::handle_announcement(size_t sender,
                                       const wire::LeaderAnnouncement& announcement) {
  const uint64_t known_term = std::ranges::max_element(links_, {}, &Link::term)->term.value_or(0);
  links_[sender].term = announcement.term();
  const size_t leader = announcement.leader();
  // A coordinator that resumes after a pause still announces the leader of its old term.
  if (announcement.term() < std::max<uint64_t>(known_term, 1) || leader >= links_.size()) return;
  // Followers announce a leader a moment before it serves requests and announces itself.
  if (announcement.term() == known_term && sender != leader) return;
  coordinators_.forget_failures();
  is_target_announced_ = relayed_leader_.value_or(target_) == leader && !move_timer_;
  if (is_target_announced_) return;
  runtime_.get_metrics().increment("announced_leaders_total");
  start_move(leader, {});
}

}  // namespace epochstore
