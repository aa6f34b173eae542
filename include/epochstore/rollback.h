#pragma once

#include <cstdint>
#include <optional>

#include "epochstore/client.h"

namespace epochstore {

struct RollbackOptions {
  // Without it, the call fails with kConflict while the owner is alive, or the last writer, unless
  // this process belongs to that writer's run.
  bool force = false;
  // Per process, and equal in all of them. Default: 8 for a single process, and otherwise 1.
  std::optional<uint32_t> thread_count;
  // After an accepted loss: leaves out the objects, attributes and keys that `source` has lost,
  // instead of failing with kDataLost, and lists them on standard error. Lost array elements still
  // fail. Equal in all processes.
  bool omit_lost = false;
};

// Takes `container` over, and commits a new epoch whose objects and attributes equal those of
// `source`. A snapshot of another container, or of another cluster, is cloned. After a failure,
// the container's contents are unchanged, unless the error is a kTimeout or kInterrupted of the
// commit itself.
//
// Collective: each rank passes a snapshot of the same epoch, and copies a share of it.
Result<CommitResult> rollback(const Container& container, const Snapshot& source,
                              const Communicator& communicator = {},
                              const RollbackOptions& options = {});

}  // namespace epochstore
