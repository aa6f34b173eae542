#include "coordinator/commit/commit_publisher.h"

#include <algorithm>

#include "common/error.h"
#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

bool is_newest_epoch_empty(const Container& container) {
  return container.get_histories().get_newest_epoch() != container.get_committed_epoch();
}

// A client repeats its request after this error, until its unreachable_timeout.
Status make_unrecorded_error() {
  return make_error(ErrorCode::kTimeout,
                    "servers of fewer than {} failure domains have recorded the container's newest "
                    "decision; see `epochstore cluster status`",
                    kMinCopyCount);
}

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

CommitPublisher::CommitPublisher(LeaderContext& context, const ServerMonitor& monitor,
                                 ServerSessions& sessions, const LogContinuity& continuity)
    : context_(context), monitor_(monitor), sessions_(sessions), continuity_(continuity) {
  for (const auto& [id, container] : context.state.get_containers()) {
    if (container.has_unpublished_commit()) request_times_[id] = context.get_time();
  }
}

bool CommitPublisher::may_hide_commits(const Container& container) const {
  const std::optional<uint64_t> uptime_ms = container.find_hidden_commit_uptime_ms();
  return !uptime_ms || !continuity_.may_lack_entries_after(*uptime_ms) ||
         monitor_.select_witnesses().size() < kMinCopyCount;
}

void CommitPublisher::defer_request(uint64_t container, const Requester& requester) {
  send_responses(container, {requester}, make_unrecorded_error());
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
  const std::vector<const Container*> awaited = list_awaited_containers(container, reply);
  if (awaited.empty()) return context_.connections.send_responses(requesters, reply);
  const auto has_published_state = [this](const Container* state) {
    return state->get_visible_epoch() <= state->get_published_epoch() && may_hide_commits(*state);
  };
  const auto is_overdue = [this](const Container* state) {
    return progress_[state->get_id()].overdue_epoch > state->get_published_epoch();
  };
  std::optional<Reply> published_reply;
  if (fallback == Fallback::kPublishedState && std::ranges::all_of(awaited, has_published_state)) {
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

void CommitPublisher::complete_response(PendingResponse& pending, const Reply& reply) {
  if (pending.requesters.empty()) return;
  context_.connections.send_responses(std::exchange(pending.requesters, {}), reply);
}

void CommitPublisher::request_record(const Container& container) {
  progress_[container.get_id()].requested_epoch = container.get_committed_epoch();
  request_times_[container.get_id()] = context_.get_time();
  context_.increment_metric("record_requests_total");
  sessions_.publish_container(container.get_id());
}

void CommitPublisher::request_overdue_records() {
  for (const auto& [id, time] : request_times_) {
    const Container& container = context_.state.get_containers().at(id);
    // A repetition helps only after a failed write, and its directive delays a busy server further.
    const Duration awaited_interval = is_awaiting_record(container)
                                          ? context_.settings.suspect_timeout
                                          : context_.settings.heartbeat_interval;
    const Duration interval =
        held_responses_.contains(id) ? awaited_interval : context_.timeouts.idle_report_interval;
    if (context_.get_time() - time >= interval &&
        progress_[id].recorded_epoch < container.get_committed_epoch()) {
      request_record(container);
    }
  }
}

bool CommitPublisher::is_awaiting_record(const Container& container) const {
  const Progress* progress = find_or_null(progress_, container.get_id());
  return progress && progress->requested_epoch > progress->recorded_epoch;
}

void CommitPublisher::record_report(ServerId server, const wire::ServerReport& report) {
  const uint32_t domain = context_.get_membership().get_domain(server);
  for (const wire::ContainerReport& container : report.containers()) {
    if (!context_.state.get_containers().contains(container.container())) continue;
    EpochNumber epoch = container.recorded_epoch();
    for (const auto& group : container.groups()) epoch = std::max(epoch, group.durable_through());
    Progress& progress = progress_[container.container()];
    if (domain != progress.domain) {
      progress.recorded_epoch =
          std::max(progress.recorded_epoch, std::min(epoch, progress.highest_epoch));
    }
    if (epoch > progress.highest_epoch) {
      progress.highest_epoch = epoch;
      progress.domain = domain;
    }
    unlogged_containers_.insert(container.container());
  }
}

void CommitPublisher::propose_publications() {
  for (const uint64_t id : std::exchange(unlogged_containers_, {})) {
    const Container* container = find_or_null(context_.state.get_containers(), id);
    if (!container) continue;
    Progress& progress = progress_[id];
    const EpochNumber epoch = std::min(progress.recorded_epoch, container->get_committed_epoch());
    if (epoch <= std::max(progress.proposed_epoch, container->get_published_epoch())) continue;
    progress.proposed_epoch = epoch;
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
    if (state && pending.reply.is_ok()) refresh_descriptions(*state, *pending.reply);
    if (--pending.awaited_container_count == 0) complete_response(pending, pending.reply);
    responses->pop_front();
  }
  if (responses->empty()) held_responses_.erase(container);
}

void CommitPublisher::handle_changes(const Changes& changes) {
  for (const uint64_t id : changes.published_containers) {
    const Container* container = find_or_null(context_.state.get_containers(), id);
    if (!container) continue;
    release_responses(id, container->get_published_epoch());
    if (container->has_unpublished_commit()) {
      request_times_[id] = context_.get_time();
    } else {
      request_times_.erase(id);
    }
  }
  for (const uint64_t id : changes.containers) {
    const Container* container = find_or_null(context_.state.get_containers(), id);
    if (!container) {
      release_responses(id, kMaxEpoch);
      progress_.erase(id);
      request_times_.erase(id);
    } else if (container->has_unpublished_commit()) {
      request_times_.try_emplace(id, context_.get_time());
      if (progress_[id].requested_epoch < container->get_committed_epoch() &&
          is_newest_epoch_empty(*container)) {
        request_record(*container);
      }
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
      progress_[id].overdue_epoch = held.committed_epoch;
      if (const auto& reply = held.pending->published_reply)
        complete_response(*held.pending, *reply);
    }
    while (!responses.empty() && now - responses.front().time >= context_.settings.lag_timeout) {
      complete_response(*responses.front().pending, make_unrecorded_error());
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
