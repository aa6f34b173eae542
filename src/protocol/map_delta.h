// Differences between versions of the cluster map. The whole map grows with the cluster, so sending
// it to every process after each change would occupy the leader's link for seconds.
#pragma once

#include <string>
#include <vector>

#include "protocol/schema/common.pb.h"

namespace epochstore {

// Records the version at which each entry of a cluster map last changed.
class MapChangeTracker {
 public:
  // `map` is a later version of the previous one. Versions may be left out.
  void record_map(const wire::ClusterMap& map);
  bool can_make_delta(uint64_t base_version) const {
    return base_version != 0 && base_version >= first_version_ && base_version <= header_.version();
  }
  // Such a delta omits the new groups that have not changed since. A server keeps only its own
  // groups, so it needs only those; a client needs the packed map, which is smaller.
  bool spans_new_layout(uint64_t base_version) const { return base_version < layout_version_; }
  wire::ClusterMapDelta make_delta(uint64_t base_version) const;

 private:
  // Comparing encodings is several times faster than keeping and comparing a copy of the map.
  struct Entry {
    std::string bytes;
    uint64_t version = 0;
  };

  wire::ClusterMapDelta header_;  // The fields that every delta has.
  uint64_t first_version_ = 0;    // All later versions were recorded; at most one added a layout.
  uint64_t layout_version_ = 0;   // The last one that did.
  google::protobuf::RepeatedPtrField<wire::GroupLayout> added_layouts_;
  std::vector<Entry> servers_;
  std::vector<Entry> groups_;
};

// Whether `delta` is well formed and covers the version of `map`. Only a packed map gains layouts.
bool can_apply_map_delta(const wire::ClusterMapDelta& delta, const wire::ClusterMap& map);
void apply_map_delta(const wire::ClusterMapDelta& delta, wire::ClusterMap& map);

}  // namespace epochstore
