#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <string_view>

#include "protocol/data/write_set.h"

namespace epochstore::client {

// What ranks have updated in an epoch, which their finish reports for the conflict check.
class RankWrites {
 public:
  // The names of keys and attributes, by their WriteSet hashes. Long names are truncated.
  using PartNames = absl::btree_map<uint64_t, std::string>;

  RankWrites() = default;
  // The ranks of an epoch share its limit of keys that are recorded individually.
  explicit RankWrites(uint32_t writer_count);

  void add_elements(std::string_view object_name);
  void add_key(std::string_view object_name, std::string_view key);
  void add_attribute(std::string_view object_name, std::string_view name);
  void add_deletion(std::string_view object_name);
  // Follows the other updates, and adds nothing if one of them is of this object.
  void add_creation(std::string_view object_name, uint64_t epoch);
  // Omits the part names of `other`.
  void add_writes(const RankWrites& other);

  const PartNames& get_part_names() const { return part_names_; }
  // Returns the union of all updates.
  wire::WriteSet encode_writes() const;
  // Sets the write sets, and a fingerprint if the set of objects is worth caching.
  void fill_request(wire::FinishEpochRequest& request) const;

 private:
  // Returns `part`.
  uint64_t record_part_name(uint64_t part, std::string_view name, size_t max_name_count);

  size_t max_key_count_ = WriteSet::kMaxPartCount;
  WriteSet objects_;
  WriteSet keys_{max_key_count_};
  PartNames part_names_;
};

}  // namespace epochstore::client
