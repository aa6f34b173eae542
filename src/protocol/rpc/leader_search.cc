#include "protocol/rpc/leader_search.h"

#include <algorithm>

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
      target_(coordinators_.get_first()),
      connection_(runtime, settings_, timeouts_.server_to_leader,
                  {.connect = [this] { return coordinators_.connect_coordinator(target_); },
                   .on_message = [this](Envelope envelope) { handle_message(std::move(envelope)); },
                   .on_close = [this](const Status& reason) { handle_close(reason); },
                   // An announcement may have been lost with a half-open connection.
                   .on_silence =
                       [this](PeerHealth health) {
                         if (health != PeerHealth::kSilent) return;
                         for (size_t index = 0; index < watches_.size(); ++index) {
                           if (index == target_) continue;
                           runtime_.get_metrics().increment("leader_probes_total");
                           request_announcement(index);
                         }
                       },
                   .target_index = kAnyCoordinatorTarget}),
      watches_(coordinators_.get_count() > 1 ? coordinators_.get_count() : 0) {
  for (size_t index = 0; index < watches_.size(); ++index) start_watch(index);
}

void LeaderSearch::call(wire::Message request, Callback<Response> on_response) {
  if (move_timer_) return;
  request.set_requires_leader(!relayed_leader_);
  connection_.call(std::move(request), {},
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
  if (!connection_.is_connected()) return;
  message.set_requires_leader(!relayed_leader_);
  connection_.send(message);
}

void LeaderSearch::leave_stale_leader() {
  coordinators_.avoid_coordinator(target_);
  move_to(coordinators_.find_next(target_));
}

void LeaderSearch::handle_message(Envelope envelope) {
  coordinators_.update_addresses(envelope.message);
  handlers_.on_message(std::move(envelope));
}

void LeaderSearch::handle_close(const Status& reason) {
  const Status refusal = coordinators_.record_close(target_, reason);
  if (std::exchange(failed_target_, target_) != target_) target_failure_count_ = 0;
  target_failure_count_ += reason.code() == ErrorCode::kTimeout ? kUnreachableFailureCount : 1;
  move_to(coordinators_.find_next(target_));
  if (!refusal.is_ok()) handlers_.on_refusal(refusal);
}

void LeaderSearch::follow_hint(const Status& redirect) {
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
      std::ranges::any_of(watches_, [](const Watch& watch) { return watch.term.has_value(); });
  start_move(index, expects_announcement
                        ? coordinators_.choose_attempt_delay(/*quick_attempt_count=*/0)
                        : coordinators_.choose_attempt_delay());
}

void LeaderSearch::start_move(size_t index, Duration delay) {
  connection_.disconnect();
  relayed_leader_.reset();
  is_target_announced_ = false;
  target_ = index;
  move_timer_ = runtime_.start_timer(delay, [this] {
    move_timer_.reset();
    handlers_.on_move();
  });
}

void LeaderSearch::start_watch(size_t index) {
  watches_[index].connection = std::make_unique<PeerConnection>(
      runtime_, settings_, timeouts_.server_to_coordinator,
      PeerConnection::Handlers{
          .connect = [this, index] { return coordinators_.connect_coordinator(index); },
          .on_message =
              [this, index](const Envelope& envelope) {
                coordinators_.update_addresses(envelope.message);
                if (envelope.message.has_leader_announcement())
                  handle_announcement(index, envelope.message.leader_announcement());
              },
          .on_close = [this, index](const Status& /*reason*/) { watches_[index].term.reset(); },
          .on_retry = [this, index] { request_announcement(index); },
          .target_index = kAnyCoordinatorTarget});
  request_announcement(index);
}

void LeaderSearch::request_announcement(size_t index) {
  PeerConnection& connection = *watches_[index].connection;
  if (connection.has_calls()) return;
  wire::Message request;
  request.mutable_watch_leader();
  connection.call(std::move(request), {}, [this, index](const Response& response) {
    if (response.is_ok()) handle_announcement(index, response->message.leader_announcement());
  });
}

void LeaderSearch::handle_announcement(size_t sender,
                                       const wire::LeaderAnnouncement& announcement) {
  const uint64_t known_term =
      std::ranges::max_element(watches_, {}, &Watch::term)->term.value_or(0);
  watches_[sender].term = announcement.term();
  const size_t leader = announcement.leader();
  // A coordinator that resumes after a pause still announces the leader of its old term.
  if (announcement.term() < std::max<uint64_t>(known_term, 1) || leader >= watches_.size()) return;
  // Followers announce a leader a moment before it serves requests and announces itself.
  if (announcement.term() == known_term && sender != leader) return;
  coordinators_.forget_failures();
  is_target_announced_ = relayed_leader_.value_or(target_) == leader && !move_timer_;
  if (is_target_announced_) return;
  runtime_.get_metrics().increment("announced_leaders_total");
  start_move(leader, {});
}

}  // namespace epochstore
