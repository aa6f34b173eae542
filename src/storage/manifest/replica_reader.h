#pragma once

#include "common/error.h"
#include "storage/coding/fragment_loader.h"
#include "storage/manifest/replica_table.h"
#include "storage/segment/segment_reader.h"

namespace epochstore::storage {

// A replica's installed segments at one moment, which it keeps alive.
struct ReplicaReader {
  ReplicaReader(ReplicaTable& replica_table, SegmentReader& segment_reader, ReplicaId replica_id,
                const PeerAccess& peer_access = {})
      : table(replica_table),
        reader(segment_reader),
        id(replica_id),
        replica(table.get_replica(id)),
        peers(peer_access) {}

  // Passes on the result of `task`, and flags the replica if that is kCorruption.
  template <typename T>
  Task<T> watch_for_damage(Task<T> task) {
    T result = co_await task;
    if (!result.is_ok()) table.check_for_damage(id, replica.generation, get_status(result));
    co_return result;
  }

  ReplicaTable& table;
  SegmentReader& reader;
  const ReplicaId id;
  const Replica replica;
  PeerAccess peers;
};

}  // namespace epochstore::storage
