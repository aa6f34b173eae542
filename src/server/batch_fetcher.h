#pragma once

#include <span>

#include "runtime/semaphore.h"
#include "server/peer_client.h"

namespace epochstore::server {

// Copies the pending batches of a sealed epoch that a peer has and this server lacks.
class BatchFetcher {
 public:
  struct Outcome {
    Status source_status;  // The peer failed or sent invalid data.
    Status store_status;   // The batches could not be appended.
  };

  BatchFetcher(ServerContext& context, PeerClient& peers)
      : context_(context), peers_(peers), fetches_(context.runtime, kMaxConcurrentFetchCount) {}

  // Calls for one replica and epoch share `mutex`: they list their sources concurrently, so a
  // silent one delays no other, and fetch in turn, so no batch is fetched twice.
  Task<Outcome> fetch_missing_batches(ReplicaId replica, EpochNumber epoch, ServerId source,
                                      Semaphore& mutex);

 private:
  static constexpr size_t kMaxConcurrentFetchCount = 16;

  Task<Result<std::vector<BatchKey>>> list_batches(ReplicaId replica, EpochNumber epoch,
                                                   ServerId source);
  // Returns the batches of a non-empty prefix of `keys`.
  Task<Result<std::vector<Batch>>> fetch_batches(ReplicaId replica, EpochNumber epoch,
                                                 ServerId source, std::span<const BatchKey> keys);
  bool is_sealed(ReplicaId replica, EpochNumber epoch) const;

  ServerContext& context_;
  PeerClient& peers_;
  Semaphore fetches_;
};

}  // namespace epochstore::server
