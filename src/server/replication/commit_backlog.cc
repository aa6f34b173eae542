#include "server/replication/commit_backlog.h"

namespace epochstore::server {

void CommitBacklog::record_commits() {
  const ContainerState* container = context_.cluster.find_container(replica_.container);
  if (is_abandoned_ || container == nullptr || !context_.cluster.is_assigned(replica_) ||
      container->highest_committed_epoch < last_epoch_) {
    return abandon_commits();
  }
  const wire::GroupHistory& history = container->get_history(replica_.group);
  // No directive has listed some commit.
  if (history.digest_floor() > last_epoch_) {
    commits_.clear();
    floor_epoch_ = history.digest_floor();
  }
  for (const wire::GroupHistory::Commit& commit : history.digests()) {
    commits_[commit.epoch()] = decode_digest(commit.digest());
  }
  last_epoch_ = container->highest_committed_epoch;
  if (!max_held_bytes_) return;
  for (auto commit = commits_.upper_bound(counted_epoch_);
       commit != commits_.end() && commit->first <= history.digest_floor(); ++commit) {
    counted_epoch_ = commit->first;
    held_bytes_ += context_.store.count_pending_bytes(replica_.container, counted_epoch_);
  }
  if (held_bytes_ > *max_held_bytes_) abandon_commits();
}

void CommitBacklog::abandon_commits() {
  is_abandoned_ = true;
  commits_.clear();
}

Task<Status> CommitBacklog::run_transfer(Task<Status> transfer, EpochNumber through_epoch) {
  std::vector<Task<>> tasks;
  tasks.push_back(wait_for_transfer(std::move(transfer)));
  tasks.push_back(fetch_during_transfer(through_epoch));
  co_await wait_for_all(std::move(tasks));
  const Status status = transfer_status_.value_or(Status());
  if (status.is_ok()) co_await install_commits();
  co_return status;
}

Task<> CommitBacklog::wait_for_transfer(Task<Status> transfer) {
  transfer_status_ = co_await transfer;
}

// Later commits may overwrite what is fetched, so it must cost no more than another transfer.
bool CommitBacklog::has_room_to_fetch(EpochNumber through_epoch) const {
  if (!max_held_bytes_) return true;
  uint64_t byte_count = held_bytes_;
  for (auto commit = commits_.upper_bound(std::max(counted_epoch_, through_epoch));
       commit != commits_.end(); ++commit) {
    byte_count += context_.store.count_pending_bytes(replica_.container, commit->first);
  }
  return byte_count <= *max_held_bytes_;
}

Task<> CommitBacklog::fetch_during_transfer(EpochNumber through_epoch) {
  while (!transfer_status_ && !is_abandoned_ && floor_epoch_ <= through_epoch &&
         has_room_to_fetch(through_epoch)) {
    const auto has_new_directive = [this, log_index = context_.cluster.get_log_index()] {
      return context_.cluster.get_log_index() != log_index;
    };
    std::ignore = co_await fetcher_.fetch_commits(replica_, through_epoch);
    std::ignore =
        co_await context_.wait_until(has_new_directive, context_.settings.heartbeat_interval);
  }
}

Task<> CommitBacklog::install_commits() {
  storage::Store& store = context_.store;
  for (EpochNumber flushed_epoch = 0;;) {
    record_commits();
    const EpochNumber installed_through = store.get_replica_state(replica_).installed_through;
    const auto commit = commits_.upper_bound(installed_through);
    if (installed_through < floor_epoch_ || commit == commits_.end()) co_return;
    if (store.install_epoch(replica_, commit->first, commit->second)) {
      context_.increment_metric("backlog_commits_total");
      continue;
    }
    if (std::exchange(flushed_epoch, commit->first) == commit->first) co_return;
    std::ignore = co_await store.flush_epoch(replica_.container, flushed_epoch);
  }
}

}  // namespace epochstore::server
