#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <list>
#include <memory>
#include <optional>

#include "client/write/outgoing_batch.h"
#include "protocol/coding/batch_bundle.h"
#include "protocol/coding/erasure_code.h"
#include "protocol/copy_set.h"
#include "runtime/runtime.h"

namespace epochstore::client {

// kRelayed: the batch's relay is to pass it on. kDeferred: the member fetches it after the commit,
// unless the quorum needs that member.
enum class Delivery : uint8_t { kDeferred, kQueued, kRelayed, kSent, kAcknowledged, kRefused };

struct BatchTarget {
  ServerId server;
  uint32_t retry_tick = 0;  // The backoff after its last failure ends at this tick of the sender.
  uint64_t assignment = 0;  // A server that left the group and rejoined has dropped its batches.
  uint32_t domain = 0;
  uint32_t slot = 0;
  Delivery delivery = Delivery::kQueued;
  bool was_unavailable = false;  // It answered that it cannot take the batch yet.
  bool is_departing = false;     // Its acknowledgement does not count towards the quorum.
  bool is_deferrable = false;    // It is the epoch's deferred member of this group.
  bool is_learner = false;
  bool was_relayed = false;   // A relay's acknowledgement counts, also after that relay has ended.
  uint8_t failure_count = 0;  // Of the direct attempts, whatever part of the batch they delivered.
};

struct PendingBatch;
using PendingPointer = std::shared_ptr<PendingBatch>;
using PendingList = std::list<PendingPointer>;

// A batch and the state of its delivery to each member of its group.
struct PendingBatch {
  OutgoingBatch batch;
  absl::InlinedVector<BatchTarget, 3> targets;
  uint32_t data_count = 1;        // See GroupLayout.
  std::optional<ServerId> relay;  // Set while any target is kRelayed.
  Time relay_time = Time::min();  // When a relay was last chosen.
  Time submit_time;
  // When enough members were last usable for a quorum, on the sender's ActiveClock.
  Duration reachable_time{};
  std::optional<Time> quorum_time;
  std::unique_ptr<Status> last_error;
  uint8_t relay_failure_count = 0;  // Of the relays to members that it cannot reach directly.
  bool is_bundle = false;
  bool is_done = false;
  PendingList::iterator position;

  // The number of copies that the targets make for which `is_counted` holds.
  template <typename Predicate>
  int count_copies(Predicate is_counted) const {
    return epochstore::count_copies(data_count, targets, is_counted);
  }

  // A malformed bundle is returned whole, and a server refuses it like any malformed batch.
  Buffer get_encoding(const BatchTarget& target) const {
    Buffer encoding = is_bundle ? get_bundle_slot(batch.bytes, target.slot) : Buffer();
    if (encoding.empty()) encoding = batch.bytes;
    return encoding;
  }
  // The mean size of its encodings; 0 once the batch is done.
  size_t estimate_encoding_bytes() const {
    return is_bundle ? batch.bytes.size() / (data_count + kParityCount) : batch.bytes.size();
  }

  BatchTarget* find_deferred_target() {
    const auto target = std::ranges::find(targets, Delivery::kDeferred, &BatchTarget::delivery);
    return target != targets.end() ? &*target : nullptr;
  }

  // Returns null if the batch is done, or if `server` is no longer a member.
  BatchTarget* find_target(ServerId server, Delivery delivery) {
    if (is_done) return nullptr;
    const auto target = std::ranges::find(targets, server, &BatchTarget::server);
    return target != targets.end() && target->delivery == delivery ? &*target : nullptr;
  }
};

}  // namespace epochstore::client
