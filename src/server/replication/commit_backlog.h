#pragma once

#include "server/replication/commit_fetcher.h"

namespace epochstore::server {

// The commits of a group during one transfer. The leader lists only the last few, so without this a
// replica whose transfers outlast that history would need another transfer after each.
class CommitBacklog {
 public:
  // With `max_held_bytes`, it stops fetching once the segments of its commits exceed that size, and
  // ends once those of the commits that the leader no longer lists do.
  CommitBacklog(ServerContext& context, CommitFetcher& fetcher, ReplicaId replica,
                std::optional<uint64_t> max_held_bytes)
      : context_(context), fetcher_(fetcher), replica_(replica), max_held_bytes_(max_held_bytes) {
    record_commits();
  }

  // Call after each directive.
  void record_commits();
  // Forgets all commits, and records no more.
  void abandon_commits();
  bool has_commit(EpochNumber epoch) const { return commits_.contains(epoch); }

  // Runs `transfer`, which ends at `through_epoch`. Meanwhile it fetches the missing batches of
  // later commits while the peers still have them, and afterwards it installs those commits.
  Task<Status> run_transfer(Task<Status> transfer, EpochNumber through_epoch);

 private:
  bool has_room_to_fetch(EpochNumber through_epoch) const;
  Task<> fetch_during_transfer(EpochNumber through_epoch);
  Task<> wait_for_transfer(Task<Status> transfer);
  Task<> install_commits();

  ServerContext& context_;
  CommitFetcher& fetcher_;
  const ReplicaId replica_;
  const std::optional<uint64_t> max_held_bytes_;
  uint64_t held_bytes_ = 0;  // Of the commits up to `counted_epoch_`.
  EpochNumber counted_epoch_ = 0;
  storage::CommitDigests commits_;  // All of the group's in (`floor_epoch_`, `last_epoch_`].
  EpochNumber floor_epoch_ = 0;
  EpochNumber last_epoch_ = 0;
  bool is_abandoned_ = false;
  std::optional<Status> transfer_status_;
};

}  // namespace epochstore::server
