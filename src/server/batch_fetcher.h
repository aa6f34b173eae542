#pragma once

#include "runtime/semaphore.h"
#include "server/part_stream.h"

namespace epochstore::server {

// Copies the pending batches of a sealed epoch that a peer has and this server lacks.
class BatchFetcher {
 public:
  struct Outcome {
    Status source_status;  // The peer failed or sent invalid data.
    Status store_status;   // The batches could not be appended.
  };

  BatchFetcher(ServerContext& context, FetchScheduler& scheduler)
      : context_(context),
        scheduler_(scheduler),
        fetches_(context.runtime, kMaxConcurrentFetchCount) {}

  // Calls for one replica and epoch share `mutex`: they probe their sources concurrently, so a
  // silent one delays no other, and fetch in turn, so no batch is fetched twice.
  Task<Outcome> fetch_missing_batches(ReplicaId replica, EpochNumber epoch, ServerId source,
                                      Semaphore& mutex);

 private:
  static constexpr size_t kMaxConcurrentFetchCount = 16;

  Task<Outcome> receive_batches(ReplicaId replica, EpochNumber epoch, PartStream& stream);
  bool is_sealed(ReplicaId replica, EpochNumber epoch) const;

  ServerContext& context_;
  FetchScheduler& scheduler_;
  Semaphore fetches_;
};

}  // namespace epochstore::server
