#pragma once

#include <map>
#include <vector>

#include "server/replication/batch_fetcher.h"

namespace epochstore::server {

// Completes a replica's committed epochs with the batches that it lacks. The reconciler then
// installs them as it does any epoch, if they match the commit digests.
class CommitFetcher {
 public:
  CommitFetcher(ServerContext& context, FetchScheduler& scheduler,
                BatchFetcher::UrgencyPredicate is_urgent);

  // Succeeds once fetched batches are durable. Fails with kUnavailable if a peer failed, so that
  // another attempt can succeed, and with another code if only a transfer can help. It
  // skips the epochs up to `after_epoch`.
  Task<Status> fetch_commits(ReplicaId replica, EpochNumber after_epoch = 0);
  // Fetches what the peers have of the commits that none of them has whole. Failures are ignored.
  Task<> fetch_partial_commits(ReplicaId replica);
  uint64_t estimate_remaining_bytes() const;
  uint64_t get_requested_bytes() const { return fetcher_.get_requested_bytes(); }

 private:
  struct MissingEpoch {
    EpochNumber epoch = 0;
    uint64_t batch_count = 0;  // Of the commit.
    uint64_t missing_count = 0;
    // Those that have all batches. Spare ones are slower or have to decode, and serve only if the
    // others fail.
    std::vector<ServerId> sources;
    std::vector<ServerId> spare_sources;
    std::vector<ServerId> partial_sources;
    uint64_t estimated_bytes = 0;  // Of the missing batches.
  };

  bool is_commit_listed(ReplicaId replica, EpochNumber epoch) const;
  std::vector<MissingEpoch> list_missing_epochs(ReplicaId replica) const;
  // Returns whether every peer has answered.
  Task<bool> find_sources(ReplicaId replica, std::vector<MissingEpoch>& epochs);
  Task<Status> fetch_epoch(ReplicaId replica, MissingEpoch missing);

  ServerContext& context_;
  BatchFetcher fetcher_;
  std::map<ReplicaId, MissingEpoch> last_fetched_epochs_;  // Of the calls of fetch_commits().
};

}  // namespace epochstore::server
