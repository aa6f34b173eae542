#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/task.h"
#include "protocol/data/record.h"
#include "protocol/rpc/link_scheduler.h"
#include "storage/api/replica_store.h"

// How a member of a coded group gets the bytes that its own fragments lack. The source only
// transports requests; the store chooses the slots, verifies, decodes and caches.
namespace epochstore::storage {

// One fragment of one coded record of a replica.
struct FragmentId {
  ObjectId object;
  std::string key;
  OrderKey order;
  uint64_t checksum = 0;    // From the record's descriptor.
  uint32_t byte_count = 0;  // The same. It lets both sides reserve memory.
};

// One element per FragmentId. It is empty if the member does not have that fragment.
using FragmentList = std::vector<std::optional<Buffer>>;

// Bytes that are visible at `epoch`, of a chunk or of a value.
struct PlainRead {
  EpochNumber epoch = 0;
  ObjectId object;
  std::string key;
  RunList runs;  // One run if `is_value`.
  bool is_value = false;
  bool skips_lagging_members = false;  // See FetchPolicy.
};

// How a view or an export uses the FragmentSource.
struct FetchPolicy {
  TrafficClass traffic_class = TrafficClass::kClient;
  // This slot is asked only if the others do not suffice, as in a hedge for a late owner.
  std::optional<uint32_t> avoided_slot;
  // A read that needs a peer fails with kNotFound. A member answers a PlainRead with this policy.
  bool is_local_only = false;
  // A member that lacks commits counts as having no plain data, and not as silent. A salvage needs
  // that to end after a loss, and gets such a member's plain data from the member's own stream.
  bool skips_lagging_members = false;
  // A read gets all data fragments of a record, and checks the parity against them.
  bool verifies_parity = false;
  // As a source for decoding, this slot is asked only after another has failed, or stays late.
  std::optional<uint32_t> slow_slot;

  auto operator<=>(const FetchPolicy&) const = default;
};

// Each call addresses the other servers that are members of the replica's group in `slot`. There
// are two during a move, and normally none in the caller's own slot. A call ends within a timeout,
// and fails if there is no such member or one of them does not answer.
class FragmentSource {
 public:
  virtual ~FragmentSource() = default;

  // Whether a member in `slot` is expected to answer promptly. The store asks such slots first.
  virtual bool is_responsive(ReplicaId replica, uint32_t slot) const = 0;
  // The member answers with ReadStore::read_fragments(). The source divides `ids` as the limits of
  // its messages require.
  virtual Task<Result<FragmentList>> fetch_fragments(ReplicaId replica, uint32_t slot,
                                                     std::vector<FragmentId> ids,
                                                     TrafficClass traffic_class) = 0;
  // Returns the decoded data of `read.runs`. The member answers as for a client's read, with
  // View::read_chunk() or View::read_value_range(), but with FetchPolicy::is_local_only. The result
  // is empty only if the member is complete through `read.epoch` and its view failed with kNotFound
  // or kCorruption, or as `read.skips_lagging_members` permits.
  virtual Task<Result<std::optional<Buffer>>> fetch_plain_data(ReplicaId replica, uint32_t slot,
                                                               PlainRead read,
                                                               TrafficClass traffic_class) = 0;
};

}  // namespace epochstore::storage
