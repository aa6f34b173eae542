#pragma once

#include "server/replication/commit_fetcher.h"

namespace epochstore::server {

// The commits of a group during one transfer. The leader lists only the last few, so without this a
// replica whose transfers outlast that history would need another transfer after each.
class CommitBacklog {
 public:
  CommitBacklog(ServerContext& context, CommitFetcher& fetcher, ReplicaId replica)
      : context_(context), fetcher_(fetcher), replica_(replica) {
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
  Task<> fetch_during_transfer(EpochNumber through_epoch);
  Task<> wait_for_transfer(Task<Status> transfer);
  Task<> install_commits();

  ServerContext& context_;
  CommitFetcher& fetcher_;
  const ReplicaId replica_;
  storage::CommitDigests commits_;  // All of the group's in (`floor_epoch_`, `last_epoch_`].
  EpochNumber floor_epoch_ = 0;
  EpochNumber last_epoch_ = 0;
  bool is_abandoned_ = false;
  std::optional<Status> transfer_status_;
};

}  // namespace epochstore::server
