#pragma once

#include <array>
#include <set>
#include <string_view>

#include "protocol/data/write_set.h"

namespace epochstore::client {

// Each rank's share of the items that an epoch's finishes list individually.
size_t get_max_item_count(uint32_t writer_count);

// What ranks have updated in an epoch, which their finish reports for the base rule.
class RankWrites {
 public:
  RankWrites() = default;
  // The ranks of an epoch share its limit of keys that are recorded individually.
  explicit RankWrites(uint32_t writer_count);

  void add_elements(std::string_view object_name);
  void add_key(std::string_view object_name, std::string_view key);
  void add_attribute(std::string_view object_name, std::string_view name);
  void add_deletion(std::string_view object_name);
  // The rank finishes without an object that it has deleted.
  void add_removal(std::string_view object_name);
  bool is_removed(uint64_t object) const { return removed_objects_.contains(object); }
  // Follows the other updates, and adds nothing if one of them is of this object.
  void add_creation(std::string_view object_name, uint64_t epoch);
  void add_writes(const RankWrites& other);

  std::array<const WriteSet*, 2> list_sets() const { return {&objects_, &keys_}; }
  // Sets the write sets, and a fingerprint if the set of objects is worth caching.
  void fill_request(wire::FinishEpochRequest& request) const;

 private:
  WriteSet objects_;
  WriteSet keys_;
  // Applies only in add_writes(), since OwnUpdates needs the keys that the finish has no room for.
  size_t max_key_count_ = WriteSet::kMaxPartCount;
  std::set<uint64_t> removed_objects_;  // Of one rank; add_writes() omits them.
};

}  // namespace epochstore::client
