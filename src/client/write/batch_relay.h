// The delivery of a batch through one member of its group, the relay, to other members. See
// "Relayed writes" in docs/internals/flow-control.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "client/write/pending_batch.h"
#include "protocol/schema/storage_service.pb.h"

namespace epochstore::client {

using TargetPredicate = absl::FunctionRef<bool(const BatchTarget&)>;

// Makes `relay`, to which the batch is being sent, pass it on to the members that it is still
// queued for. An impaired member gets its copy directly, so that no relay waits for it, and so does
// one that an earlier relay did not reach.
void choose_relay(PendingBatch& pending, const BatchTarget& relay, Time now,
                  TargetPredicate is_impaired);

// Makes a member that has acknowledged the batch the relay to the unacknowledged members for which
// `is_partitioned` holds. If it returns true, the caller queues the batch for `pending.relay`
// again.
bool choose_quorum_relay(PendingBatch& pending, Time now, TargetPredicate is_impaired,
                         TargetPredicate is_partitioned);

// `batches` and their encodings in `payload` are those of one frame to `server`. If it relays a
// bundle, this appends an element to both for each other slot that it is to reach.
void add_relays(ServerId server, std::vector<PendingPointer>& batches, BufferList& payload,
                wire::WriteRequest& request);
void record_relay_acknowledgements(std::span<const PendingPointer> batches,
                                   const wire::WriteResponse& response);

// Returns the servers that the relay did not reach, for which the caller queues the batch.
absl::InlinedVector<ServerId, 3> clear_relay(PendingBatch& pending);

}  // namespace epochstore::client
