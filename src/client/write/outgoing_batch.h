#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>

#include "common/buffer.h"
#include "common/identifiers.h"
#include "epochstore/status.h"
#include "epochstore/types.h"
#include "protocol/schema/epoch_service.pb.h"

namespace epochstore::client {

// What the delivery of a batch needs to know of its epoch.
struct BatchEpoch {
  BatchEpoch(ContainerId id, EpochNumber number) : container_id(id), epoch(number) {}

  const ContainerId container_id;
  const EpochNumber epoch;
  // The epoch is decided, or cannot commit because a rank of this client will never finish.
  std::atomic<bool> is_closed = false;

  // The remaining fields belong to the loop.
  uint64_t min_map_version = 0;  // Acknowledgements count only under a map that is this new.
  std::optional<wire::Deferral> deferral;
  size_t pending_batch_count = 0;
  uint64_t process_id = 0;  // In an agent: the session that the batches came from.
};

struct RankSession;

// Memory of the write buffer that holds one or more batches of a rank.
struct BatchAllocation {
  std::shared_ptr<RankSession> rank;
  Buffer memory;
  size_t charged_bytes = 0;
  size_t batch_count = 0;  // Those that are not yet done.
  bool is_in_backlog = false;
};

struct OutgoingBatch {
  std::shared_ptr<BatchEpoch> epoch;
  GroupId group;
  Buffer bytes;           // One batch for all members, or a bundle with one for each slot.
  size_t copy_bytes = 0;  // See count_copy_bytes(). 0 in an agent.
  // Null in an agent. Batches that share one are passed to a transport together, side by side.
  std::shared_ptr<BatchAllocation> allocation;
  uint64_t id = 0;            // In an agent: the number that the batch's process gave it.
  uint32_t worker_index = 0;  // In an agent: the worker that serves that process.
};

// Runs once per batch: with success, with the reason why it is undeliverable, or with kEpochAborted
// if its epoch was closed meanwhile. It must not call the transport.
using BatchHandler = std::function<void(const OutgoingBatch&, const Status&)>;

}  // namespace epochstore::client
