#pragma once

#include <memory>

#include "runtime/disk/disk.h"
#include "runtime/memory_budget.h"
#include "storage/api/metadata_store.h"
#include "storage/api/read_store.h"
#include "storage/api/replica_store.h"
#include "storage/api/space_store.h"
#include "storage/api/transfer_store.h"
#include "storage/api/write_store.h"
#include "storage/store_options.h"

namespace epochstore::storage {

// One server's data directory. Aggregation and scrubbing run in the background. Tasks, views,
// exports and imports are destroyed before the store.
class Store : public WriteStore,
              public ReplicaStore,
              public ReadStore,
              public TransferStore,
              public SpaceStore,
              public MetadataStore {
 public:
  // Recovers installed and pending data. Pending batches that survived are made durable.
  static Task<Result<std::unique_ptr<Store>>> open(Runtime& runtime, Disk& disk,
                                                   StoreOptions options);

  // False from a failed sync in open() until a repetition has succeeded. Meanwhile the data is
  // readable, but flushes fail, and neither get_durable_digest() nor the metadata need be durable.
  virtual bool is_recovery_durable() const = 0;
  // Of the store's buffers and its user's queues. Near its capacity, the caches shrink.
  virtual MemoryBudget& get_memory_budget() = 0;
  // For a graceful shutdown: makes all pending batches and replica states durable.
  virtual Task<Status> flush_all() = 0;
};

}  // namespace epochstore::storage
