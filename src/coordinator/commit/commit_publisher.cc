#include "coordinator/commit/commit_publisher.h"

#include <algorithm>

#include "common/error.h"
#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

bool is_newest_epoch_empty(const Container& container) {
  return std::ranges::none_of(container.get_histories(), [&](const auto& entry) {
    return get_last_written(entry.second) == container.get_committed_epoch();
  });
}

}  // namespace

void CommitPublisher::send_responses(uint64_t container, std::vector<Requester> requesters,
                                     Reply reply) {
  std::vector<const Container*> awaited_containers;
  const auto add_if_unrecorded = [&](uint64_t id) {
    const Container* state = find_or_null(context_.state.get_containers(), id);
    if (state && state->get_committed_epoch() >
                     std::max(progress_[id].recorded_epoch, state->get_published_epoch())) {
      awaited_containers.push_back(state);
    }
  };
  if (!reply.is_ok() || !reply->has_empty()) add_if_unrecorded(container);
  if (reply.is_ok()) {
    for (const auto& info : reply->container_list().containers()) add_if_unrecorded(info.id());
  }
  if (awaited_containers.empty()) return context_.connections.send_responses(requesters, reply);
  const auto pending = std::make_shared<PendingResponse>(std::move(requesters), std::move(reply),
                                                         awaited_containers.size());
  for (const Container* state : awaited_containers) hold_response(*state, pending);
}

void CommitPublisher::hold_response(const Container& container,
                                    std::shared_ptr<PendingResponse> pending) {
  const EpochNumber epoch = container.get_committed_epoch();
  std::deque<HeldResponse>& responses = held_responses_[container.get_id()];
  const bool is_first = responses.empty() || responses.back().committed_epoch != epoch;
  responses.push_back({epoch, context_.get_time(), std::move(pending)});
  if (is_first && is_newest_epoch_empty(container)) request_record(container);
}

void CommitPublisher::complete_response(PendingResponse& pending, const Reply& reply) {
  context_.connections.send_responses(std::exchange(pending.requesters, {}), reply);
}

void CommitPublisher::request_record(const Container& container) {
  Progress& progress = progress_[container.get_id()];
  progress.requested_epoch = container.get_committed_epoch();
  progress.request_time = context_.get_time();
  context_.increment_metric("record_requests_total");
  sessions_.publish_container(container.get_id());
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
    release_responses(container.container(), progress.recorded_epoch);
    unlogged_containers_.insert(container.container());
  }
}

void CommitPublisher::propose_publications() {
  for (const uint64_t id : std::exchange(unlogged_containers_, {})) {
    const Container* container = find_or_null(context_.state.get_containers(), id);
    if (!container) continue;
    const EpochNumber epoch =
        std::min(progress_[id].recorded_epoch, container->get_committed_epoch());
    if (epoch <= container->get_published_epoch()) continue;
    stored::Command command;
    command.mutable_record_publication()->set_container(id);
    command.mutable_record_publication()->set_epoch(epoch);
    context_.proposer.propose_command(std::move(command));
  }
}

void CommitPublisher::release_responses(uint64_t container, EpochNumber recorded_epoch) {
  std::deque<HeldResponse>* responses = find_or_null(held_responses_, container);
  if (!responses) return;
  while (!responses->empty() && responses->front().committed_epoch <= recorded_epoch) {
    PendingResponse& pending = *responses->front().pending;
    if (--pending.awaited_container_count == 0) complete_response(pending, pending.reply);
    responses->pop_front();
  }
  if (responses->empty()) held_responses_.erase(container);
}

void CommitPublisher::handle_changes(const Changes& changes) {
  for (const uint64_t id : changes.containers) {
    if (context_.state.get_containers().contains(id)) continue;
    release_responses(id, kMaxEpoch);
    progress_.erase(id);
  }
}

void CommitPublisher::handle_tick() {
  const Duration now = context_.get_time();
  for (auto& [id, responses] : held_responses_) {
    if (now - std::max(responses.front().time, progress_[id].request_time) >=
        context_.settings.heartbeat_interval) {
      request_record(context_.state.get_containers().at(id));
    }
    // The clients repeat these requests until their unreachable_timeout.
    while (!responses.empty() && now - responses.front().time >= context_.settings.lag_timeout) {
      complete_response(
          *responses.front().pending,
          make_error(
              ErrorCode::kTimeout,
              "servers of fewer than {} failure domains have recorded the container's newest "
              "decision; see `epochstore cluster status`",
              kMinCopyCount));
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
