#include "coordinator/commit/commit_publisher.h"

#include <algorithm>

#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

// An upper bound of the commits that a client can learn of from `reply`.
EpochNumber get_max_revealed_epoch(const Reply& reply) {
  if (!reply.is_ok()) return kMaxEpoch;
  if (reply->has_empty()) return 0;
  if (reply->has_pin_info()) return reply->pin_info().epoch();
  if (reply->has_pin_list()) {
    EpochNumber epoch = 0;
    for (const wire::PinInfo& pin : reply->pin_list().pins()) epoch = std::max(epoch, pin.epoch());
    return epoch;
  }
  const wire::EpochInfo& info = reply->epoch_info();
  return info.state() == wire::EpochInfo::COMMITTED ? info.epoch() : kMaxEpoch;
}

bool reveals_abort(const Reply& reply) {
  if (!reply.is_ok()) return reply.status().code() == ErrorCode::kEpochAborted;
  return reply->has_epoch_list() || reply->epoch_info().state() == wire::EpochInfo::ABORTED;
}

// A published commit has closed all lower numbers, whatever the log loses.
bool reveals_only_closed_aborts(const Container& container, const Reply& reply) {
  const auto is_closed = [&](const wire::EpochInfo& info) {
    return info.state() != wire::EpochInfo::ABORTED ||
           info.epoch() < container.get_published_epoch();
  };
  return reply.is_ok() && is_closed(reply->epoch_info()) &&
         std::ranges::all_of(reply->epoch_list().epochs(), is_closed);
}

bool reveals_lost_epoch(const Container& container, const Reply& reply) {
  return reply.is_ok() && reply->epoch_info().state() == wire::EpochInfo::ABORTED &&
         container.get_outcomes().get_state(reply->epoch_info().epoch()) !=
             wire::EpochInfo::ABORTED;
}

// The publication releases superseded epochs, unless a reader has pinned them since the request.
void refresh_descriptions(const Container& container, wire::Message& response) {
  if (response.has_container_info())
    container.refresh_description(*response.mutable_container_info());
  if (!response.has_container_list()) return;
  for (wire::ContainerInfo& info : *response.mutable_container_list()->mutable_containers()) {
    if (info.id() == container.get_id()) container.refresh_description(info);
  }
}

}  // namespace

CommitPublisher::CommitPublisher(LeaderContext& context, WitnessTracker& witnesses,
                                 const CatalogMonitor& catalogs, const LogContinuity& continuity)
    : context_(context), witnesses_(witnesses), catalogs_(catalogs), continuity_(continuity) {
  for (const auto& [id, container] : context.state.get_containers()) request_record(container);
}

bool CommitPublisher::may_hide_commits(const Container& container) const {
  const std::optional<uint64_t> uptime_ms = container.find_hidden_commit_uptime_ms();
  return !uptime_ms || *uptime_ms > continuity_.get_restart_uptime_ms() ||
         witnesses_.was_never_recorded(container.get_unpublished_commits().front().revision());
}

void CommitPublisher::defer_request(uint64_t container, const Requester& requester) {
  send_responses(container, {requester}, WitnessTracker::make_unrecorded_error());
}

std::vector<const Container*> CommitPublisher::list_awaited_containers(uint64_t container,
                                                                       const Reply& reply) const {
  std::vector<const Container*> containers;
  const auto add_if_unpublished = [&](uint64_t id) {
    const Container* state = find_or_null(context_.state.get_containers(), id);
    if (state && state->has_unpublished_commit() &&
        get_max_revealed_epoch(reply) > state->get_published_epoch()) {
      containers.push_back(state);
    }
  };
  add_if_unpublished(container);
  if (reply.is_ok()) {
    for (const auto& info : reply->container_list().containers()) add_if_unpublished(info.id());
  }
  return containers;
}

Reply CommitPublisher::hide_unpublished_commits(uint64_t container, Reply reply) const {
  if (!reply.is_ok()) return reply;
  const auto& containers = context_.state.get_containers();
  if (reply->has_container_list()) {
    for (wire::ContainerInfo& info : *reply->mutable_container_list()->mutable_containers()) {
      containers.at(info.id()).hide_unpublished_commits(info);
    }
    return reply;
  }
  const Container& state = containers.at(container);
  if (reply->has_container_info()) state.hide_unpublished_commits(*reply->mutable_container_info());
  if (reply->has_epoch_info()) state.hide_unpublished_commits(*reply->mutable_epoch_info());
  if (reply->has_epoch_list()) {
    for (wire::EpochInfo& info : *reply->mutable_epoch_list()->mutable_epochs()) {
      state.hide_unpublished_commits(info);
    }
  }
  if (reply->has_pin_list()) {
    auto& pins = *reply->mutable_pin_list()->mutable_pins();
    const auto is_hidden = [&](const auto& pin) { return pin.epoch() > state.get_visible_epoch(); };
    pins.erase(std::remove_if(pins.begin(), pins.end(), is_hidden), pins.end());
  }
  return reply;
}

void CommitPublisher::send_responses(uint64_t container, std::vector<Requester> requesters,
                                     Reply reply, Fallback fallback) {
  const Container* state = find_or_null(context_.state.get_containers(), container);
  // The revision on which `reply` relies.
  uint64_t revision =
      !state && reply.status().code() == ErrorCode::kNotFound ? deletion_revision_ : 0;
  if (state && reveals_abort(reply)) {
    const auto make_callback = [&] {
      return [=, this](const Status& status) {
        send_responses(container, requesters, status.is_ok() ? reply : Reply(status), fallback);
      };
    };
    if (state->get_contested_abort_revision() > witnesses_.get_recorded_revision()) {
      return witnesses_.wait_for_record(WitnessTracker::Fallback::kNone, make_callback());
    }
    if (!has_recorded_lost_epochs_ && reveals_lost_epoch(*state, reply)) {
      return record_lost_epochs(container, make_callback());
    }
    if (!reveals_only_closed_aborts(*state, reply)) revision = abort_revision_;
  }
  if (revision > witnesses_.get_recorded_revision()) {
    return witnesses_.wait_for_record(
        WitnessTracker::Fallback::kRecoveryQuorum, [=, this](const Status& status) {
          send_after_publication(container, requesters, status.is_ok() ? reply : Reply(status),
                                 fallback);
        });
  }
  send_after_publication(container, std::move(requesters), std::move(reply), fallback);
}

void CommitPublisher::send_after_publication(uint64_t container, std::vector<Requester> requesters,
                                             Reply reply, Fallback fallback) {
  if (reply.is_ok()) catalogs_.add_catalog_epoch(container, *reply);
  const std::vector<const Container*> awaited = list_awaited_containers(container, reply);
  if (awaited.empty()) return context_.connections.send_responses(requesters, reply);
  const auto has_published_state = [&](const Container* state) {
    return state->get_visible_epoch() <= state->get_published_epoch() &&
           (fallback == Fallback::kLowerBound || may_hide_commits(*state));
  };
  const auto is_overdue = [this](const Container* state) {
    return overdue_epochs_[state->get_id()] > state->get_published_epoch();
  };
  std::optional<Reply> published_reply;
  if (fallback != Fallback::kNone && std::ranges::all_of(awaited, has_published_state)) {
    published_reply = hide_unpublished_commits(container, reply);
    if (std::ranges::any_of(awaited, is_overdue)) {
      return context_.connections.send_responses(requesters, *published_reply);
    }
  }
  const auto pending = std::make_shared<PendingResponse>(
      std::move(requesters), std::move(reply), std::move(published_reply), awaited.size());
  for (const Container* state : awaited) {
    held_responses_[state->get_id()].push_back(
        {state->get_committed_epoch(), context_.get_time(), pending});
  }
}

// A server may have the commit of such an epoch. Without a revision of this log, a rebuild would
// take that server's record for a successor of the others.
void CommitPublisher::record_lost_epochs(uint64_t container, Callback<Status> on_done) {
  stored::Command command;
  command.mutable_abort_epoch()->set_container(container);
  context_.proposer.propose_command(std::move(command), [this, on_done = std::move(on_done)](
                                                            const Reply& reply) mutable {
    if (!reply.is_ok()) return on_done(reply.status());
    witnesses_.wait_for_record(WitnessTracker::Fallback::kNone,
                               [this, on_done = std::move(on_done)](const Status& status) mutable {
                                 has_recorded_lost_epochs_ |= status.is_ok();
                                 on_done(status);
                               });
  });
}

void CommitPublisher::complete_response(PendingResponse& pending, const Reply& reply) {
  if (pending.requesters.empty()) return;
  context_.connections.send_responses(std::exchange(pending.requesters, {}), reply);
}

void CommitPublisher::request_record(const Container& container) {
  if (!container.has_unpublished_commit()) return;
  proposed_epochs_.try_emplace(container.get_id());
  witnesses_.request_record(container.get_unpublished_commits().back().revision());
}

void CommitPublisher::propose_publications() {
  for (auto& [id, proposed_epoch] : proposed_epochs_) {
    EpochNumber epoch = 0;
    for (const auto& commit : context_.state.get_containers().at(id).get_unpublished_commits()) {
      if (commit.revision() > witnesses_.get_recorded_revision()) break;
      epoch = commit.epoch();
    }
    if (epoch <= proposed_epoch) continue;
    proposed_epoch = epoch;
    stored::Command command;
    command.mutable_record_publication()->set_container(id);
    command.mutable_record_publication()->set_epoch(epoch);
    context_.proposer.propose_command(std::move(command));
  }
}

void CommitPublisher::release_responses(uint64_t container, EpochNumber published_epoch) {
  std::deque<HeldResponse>* responses = find_or_null(held_responses_, container);
  if (!responses) return;
  const Container* state = find_or_null(context_.state.get_containers(), container);
  while (!responses->empty() && responses->front().committed_epoch <= published_epoch) {
    PendingResponse& pending = *responses->front().pending;
    if (state && pending.reply.is_ok()) {
      refresh_descriptions(*state, *pending.reply);
      catalogs_.add_catalog_epoch(container, *pending.reply);
    }
    if (--pending.awaited_container_count == 0) complete_response(pending, pending.reply);
    responses->pop_front();
  }
  if (responses->empty()) held_responses_.erase(container);
}

void CommitPublisher::handle_changes(const Changes& changes) {
  for (const EpochId& id : changes.decided_epochs) {
    const Container* container = find_or_null(context_.state.get_containers(), id.container);
    if (container && container->get_outcomes().get_state(id.epoch) == wire::EpochInfo::ABORTED) {
      abort_revision_ = context_.state.get_revision().number();
    }
  }
  for (const uint64_t id : changes.published_containers) {
    const Container* container = find_or_null(context_.state.get_containers(), id);
    if (!container) continue;
    release_responses(id, container->get_published_epoch());
    if (!container->has_unpublished_commit()) proposed_epochs_.erase(id);
  }
  for (const uint64_t id : changes.containers) {
    if (const Container* container = find_or_null(context_.state.get_containers(), id)) {
      request_record(*container);
    } else {
      deletion_revision_ = context_.state.get_revision().number();
      release_responses(id, kMaxEpoch);
      proposed_epochs_.erase(id);
      overdue_epochs_.erase(id);
    }
  }
}

void CommitPublisher::handle_tick() {
  const Duration now = context_.get_time();
  const Duration fallback_delay =
      std::min(context_.settings.suspect_timeout, context_.settings.lag_timeout);
  for (auto& [id, responses] : held_responses_) {
    for (const HeldResponse& held : responses) {
      if (now - held.time < fallback_delay) break;
      overdue_epochs_[id] = held.committed_epoch;
      if (const auto& reply = held.pending->published_reply)
        complete_response(*held.pending, *reply);
    }
    while (!responses.empty() && now - responses.front().time >= context_.settings.lag_timeout) {
      complete_response(*responses.front().pending, WitnessTracker::make_unrecorded_error());
      responses.pop_front();
    }
  }
  std::erase_if(held_responses_, [](const auto& entry) { return entry.second.empty(); });
}

void CommitPublisher::fail_held_responses(const Status& error) {
  for (const auto& [id, responses] : std::exchange(held_responses_, {})) {
    for (const HeldResponse& held : responses) complete_response(*held.pending, error);
  }
}

}  // namespace epochstore::coordinator
