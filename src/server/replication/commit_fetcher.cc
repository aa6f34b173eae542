#include "server/replication/commit_fetcher.h"

#include <algorithm>

namespace epochstore::server {

// A source whose disk hangs still answers pings, and the next deferred commit waits for this fetch.
CommitFetcher::CommitFetcher(ServerContext& context, FetchScheduler& scheduler,
                             BatchFetcher::UrgencyPredicate is_urgent)
    : context_(context),
      fetcher_(
          context, scheduler, PeerClient::FailurePolicy::kSkipIfLagging,
          [this](ReplicaId replica, EpochNumber epoch) { return is_commit_listed(replica, epoch); },
          std::move(is_urgent)) {}

bool CommitFetcher::is_commit_listed(ReplicaId replica, EpochNumber epoch) const {
  const ContainerState* container = context_.cluster.find_container(replica.container);
  return container != nullptr && context_.cluster.is_member(replica.group) &&
         is_listed_commit(container->get_history(replica.group), epoch);
}

std::vector<CommitFetcher::MissingEpoch> CommitFetcher::list_missing_epochs(
    ReplicaId replica) const {
  const ContainerState* container = context_.cluster.find_container(replica.container);
  if (container == nullptr) return {};
  const wire::GroupHistory& history = container->get_history(replica.group);
  const EpochNumber installed_through = context_.store.get_replica_state(replica).installed_through;
  std::vector<MissingEpoch> epochs;
  for (const wire::GroupHistory::Commit& commit : history.digests()) {
    const uint64_t batch_count = commit.digest().batch_count();
    const uint64_t present_count = context_.store.count_batches(replica, commit.epoch());
    if (commit.epoch() <= installed_through || present_count >= batch_count) continue;
    epochs.push_back({commit.epoch(), batch_count, batch_count - present_count});
  }
  return epochs;
}

Task<bool> CommitFetcher::find_sources(ReplicaId replica, std::vector<MissingEpoch>& epochs) {
  std::vector<EpochNumber> numbers;
  numbers.reserve(epochs.size());
  for (const MissingEpoch& missing : epochs) numbers.push_back(missing.epoch);
  bool has_all_answers = true;
  std::vector<ServerId> peers;
  std::vector<Task<Result<std::vector<storage::BatchTotals>>>> probes;
  for (const wire::Member& member : context_.cluster.get_group(replica.group).members()) {
    const ServerId server(member.server());
    has_all_answers &= server == context_.id || !context_.cluster.is_suspected(server);
    if (server == context_.id || context_.cluster.is_suspected(server)) continue;
    peers.push_back(server);
    probes.push_back(fetcher_.probe_source(server, replica, numbers));
  }
  const auto answers = co_await wait_for_all(std::move(probes));
  for (size_t peer_index = 0; peer_index < peers.size(); ++peer_index) {
    has_all_answers &= answers[peer_index].is_ok();
    if (!answers[peer_index].is_ok()) continue;
    const ServerId peer = peers[peer_index];
    for (size_t index = 0; const storage::BatchTotals& totals : *answers[peer_index]) {
      MissingEpoch& missing = epochs[index++];
      if (totals.batch_count != missing.batch_count) {
        if (totals.batch_count != 0) missing.partial_sources.push_back(peer);
        continue;
      }
      missing.spare_sources.push_back(peer);
      missing.estimated_bytes = totals.estimated_bytes / totals.batch_count * missing.missing_count;
    }
  }
  for (MissingEpoch& missing : epochs) {
    missing.sources = take_best_sources(context_.cluster, replica.group, missing.spare_sources);
  }
  co_return has_all_answers;
}

Task<Status> CommitFetcher::fetch_commits(ReplicaId replica, EpochNumber after_epoch) {
  std::vector<MissingEpoch> epochs = list_missing_epochs(replica);
  std::erase_if(epochs, [&](const MissingEpoch& missing) { return missing.epoch <= after_epoch; });
  if (epochs.empty()) co_return Status(ErrorCode::kNotFound, "no listed commit lacks batches");
  const bool has_all_answers = co_await find_sources(replica, epochs);
  std::vector<Task<Status>> fetches;
  for (const MissingEpoch& missing : epochs) {
    if (missing.sources.empty()) break;
    fetches.push_back(fetch_epoch(replica, missing));
  }
  if (!fetches.empty()) {
    last_fetched_epochs_[replica] = epochs[fetches.size() - 1];
    const Status status = co_await wait_for_success(std::move(fetches));
    last_fetched_epochs_.erase(replica);
    co_return status;
  }
  co_return make_error(has_all_answers ? ErrorCode::kNotFound : ErrorCode::kUnavailable,
                       "no peer that answered has all batches of epoch {}", epochs.front().epoch);
}

// A slow server's fetch can outlast several commits, and the leader bounds its backlog by this sum.
uint64_t CommitFetcher::estimate_remaining_bytes() const {
  uint64_t byte_count = fetcher_.estimate_remaining_bytes();
  if (!context_.cluster.is_slow(context_.id)) return byte_count;
  for (const auto& [replica, fetched] : last_fetched_epochs_) {
    for (const MissingEpoch& missing : list_missing_epochs(replica)) {
      if (missing.epoch <= fetched.epoch) continue;
      byte_count += fetched.estimated_bytes / fetched.missing_count * missing.missing_count;
    }
  }
  return byte_count;
}

Task<> CommitFetcher::fetch_partial_commits(ReplicaId replica) {
  std::vector<MissingEpoch> epochs = list_missing_epochs(replica);
  if (!epochs.empty()) std::ignore = co_await find_sources(replica, epochs);
  for (MissingEpoch& missing : epochs) {
    if (!missing.sources.empty()) continue;
    for (const ServerId source : missing.partial_sources) {
      missing.sources = {source};
      std::ignore = co_await fetch_epoch(replica, missing);
    }
  }
}

Task<Status> CommitFetcher::fetch_epoch(ReplicaId replica, MissingEpoch missing) {
  const size_t share_count = missing.sources.size();
  const std::vector<BatchFetcher::Outcome> outcomes = co_await fetcher_.fetch_shares(
      missing.sources, replica, missing.epoch, missing.estimated_bytes);
  Status source_error;
  std::vector<ServerId> working_sources;
  for (size_t index = 0; index < share_count; ++index) {
    CO_RETURN_IF_ERROR(outcomes[index].store_status);
    if (outcomes[index].is_ok()) {
      working_sources.push_back(missing.sources[index]);
    } else {
      source_error = outcomes[index].source_status;
    }
  }
  if (source_error.is_ok()) {
    co_return co_await context_.store.flush_epoch(replica.container, missing.epoch);
  }
  missing.estimated_bytes -= missing.estimated_bytes / share_count * working_sources.size();
  if (working_sources.empty())
    working_sources = take_best_sources(context_.cluster, replica.group, missing.spare_sources);
  if (working_sources.empty()) co_return Status(ErrorCode::kUnavailable, source_error.message());
  // Another attempt would give a source that still answers probes the same share again.
  context_.increment_metric("commit_fetch_failovers_total");
  missing.sources = std::move(working_sources);
  co_return co_await fetch_epoch(replica, std::move(missing));
}

}  // namespace epochstore::server
