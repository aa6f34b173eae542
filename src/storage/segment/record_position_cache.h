#pragma once

#include <map>
#include <string>

#include "storage/format/index_format.h"
#include "storage/segment/segment.h"

namespace epochstore::storage {

// Remembers where a cursor stood at some chunk offsets of stored records with millions of runs, so
// that a later read need not visit a record from its start.
template <typename Position>
class RecordPositionCache {
 public:
  // `entry` is a version of `sort_key`. Returns the highest position that is not above
  // `chunk_offset`, or the start.
  Position find_position(std::string_view sort_key, const Entry& entry,
                         uint32_t chunk_offset) const {
    const std::pair key(make_identity(sort_key, entry), chunk_offset);
    const auto next = positions_.upper_bound(key);
    if (next == positions_.begin() || std::prev(next)->first.first != key.first) return {};
    return std::prev(next)->second;
  }

  void add_position(std::string_view sort_key, const Entry& entry, const Position& position) {
    if (positions_.size() == kMaxPositionCount) positions_.clear();
    positions_[{make_identity(sort_key, entry), position.chunk_offset}] = position;
  }

 private:
  static constexpr size_t kMaxPositionCount = 8192;

  static std::string make_identity(std::string_view sort_key, const Entry& entry) {
    std::string identity;
    append_fixed(identity, entry.segment->info.id());
    append_fixed(identity, entry.order.epoch);
    append_fixed(identity, entry.order.rank);
    append_fixed(identity, entry.order.sequence);
    append_fixed(identity, entry.payload_offset);
    append_fixed(identity, entry.region.size());
    return identity.append(sort_key);
  }

  std::map<std::pair<std::string /*record*/, uint32_t /*chunk offset*/>, Position> positions_;
};

}  // namespace epochstore::storage
