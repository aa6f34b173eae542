#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "storage/aggregation/liveness.h"

namespace epochstore::storage {

// What a segment must keep.
struct LiveSpace {
  uint64_t user_bytes = 0;       // The live keys, values and array elements.
  uint64_t rewritten_bytes = 0;  // The estimated size of the segment after a compaction.
  std::string hole_map;          // The extents that may be punched; empty if they are unknown.
  bool has_failed_move = false;  // See ExtentMove.
};

using LiveSpaceMap = std::map<uint64_t, LiveSpace>;  // By segment id.

// The size of one group's records.
struct GroupBytes {
  GroupBytes() = default;
  GroupBytes(uint64_t local, uint64_t peer)
      : local_bytes(static_cast<double>(local)), peer_bytes(static_cast<double>(peer)) {}
  // An estimate of one group's share.
  explicit GroupBytes(const SegmentList& segments)
      : GroupBytes(estimate_group_bytes(segments), estimate_group_peer_bytes(segments)) {}

  // `change` can be negative, but the sums stay at or above 0.
  void add_bytes(const GroupBytes& change) {
    local_bytes = std::max(local_bytes + change.local_bytes, 0.0);
    peer_bytes = std::max(peer_bytes + change.peer_bytes, 0.0);
  }
  friend GroupBytes operator-(GroupBytes left, const GroupBytes& right) {
    left.local_bytes -= right.local_bytes;
    left.peer_bytes -= right.peer_bytes;
    return left;
  }

  double local_bytes = 0;
  double peer_bytes = 0;  // See count_peer_bytes().
};

// The live payload bytes of keys, by size class.
class KeySizeHistogram {
 public:
  void add_key(uint64_t byte_count);
  uint64_t estimate_largest_key_bytes(uint64_t key_count) const;

 private:
  struct Bucket {
    uint64_t key_count = 0;
    uint64_t byte_count = 0;
  };
  std::array<Bucket, 32> buckets_;  // By the bit width of the size; the last has no limit.
};

// Sums the results of the scans of a container's replicas, one replica after another.
class LiveSpaceCounter {
 public:
  void add_key(GroupId group, const LiveKey& key);
  // For both, `group` is the one that was scanned last.
  bool has_live_versions(const Segment& segment, GroupId group) const;
  GroupBytes get_group_bytes(GroupId group) const {
    return group == group_ ? group_bytes_ : GroupBytes();
  }
  // The same for the index bytes of the view's LivenessScan::get_held_bytes(), unless it is the
  // last.
  double get_held_index_bytes(GroupId group, size_t view_index) const {
    return group == group_ && view_index < held_index_bytes_.size() ? held_index_bytes_[view_index]
                                                                    : 0;
  }
  LiveSpace get_live_space(const Segment& segment) const;
  const KeySizeHistogram& get_key_sizes() const { return key_sizes_; }

 private:
  struct Counts {
    std::optional<GroupId> last_live_group;
    uint64_t entry_count = 0;             // After a compaction.
    std::pair<uint64_t, int> last_merge;  // Its key's ordinal and its view index.
    uint64_t user_bytes = 0;
    uint64_t external_payload_bytes = 0;  // Not inline.
    double index_bytes_per_entry = 0;
    std::string hole_map;
  };

  Counts& keep_payload(const Entry& entry);
  void add_index_bytes(const LiveKey& key, const LiveVersion& version, double byte_count);
  void add_held_index_bytes(int view_index, double byte_count);
  void attribute_index_bytes(const LiveKey& key);

  std::optional<GroupId> group_;
  GroupBytes group_bytes_;  // Its `local_bytes` are the part of all rewritten_bytes of `group_`.
  std::vector<double> held_index_bytes_;  // By view of `group_`.
  // Per overwrite of the current key: the index bytes of the versions since the previous one.
  std::vector<double> added_index_bytes_;
  uint64_t key_count_ = 0;
  KeySizeHistogram key_sizes_;
  boost::unordered_flat_map<uint64_t, Counts> counts_;  // By segment id; never iterated.
};

// Avoids an analysis after a compaction, whose `outputs` hold what was live in its inputs.
// `is_all_live` tells whether it dropped the dead versions.
void transfer_live_space(LiveSpaceMap& spaces, const std::set<uint64_t>& input_ids,
                         const std::map<GroupId, SegmentList>& outputs, bool is_all_live);

}  // namespace epochstore::storage
