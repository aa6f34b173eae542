#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <map>
#include <string_view>

#include "protocol/schema/epoch_service.pb.h"

namespace epochstore {

// The objects that an epoch updates, and their parts: an array's elements, a key, or an attribute.
// The conflict check compares the sets of different runs. A set may cover more than was written,
// never less: names are hashed, and a set that exceeds its limits records whole objects instead of
// their parts, or all objects. Imprecision can therefore abort an epoch, but never hides a
// conflict.
class WriteSet {
 public:
  using Parts = absl::btree_set<uint64_t>;  // Empty: the whole object.

  static constexpr size_t kMaxObjectCount = 1 << 15;
  static constexpr size_t kMaxPartCount = 1 << 15;
  static constexpr uint64_t kElementsPart = 0;

  // These hashes are part of the coordinator's log format.
  static uint64_t hash_object(std::string_view name);
  static uint64_t hash_key(std::string_view key);
  static uint64_t hash_attribute(std::string_view name);
  // Each creation is a part of its own, since runs that create the same object do not conflict.
  static uint64_t hash_creation(uint64_t epoch) { return epoch << 2 | 3; }
  static bool is_attribute(uint64_t part) { return (part & 3) == 2; }

  WriteSet() = default;
  explicit WriteSet(size_t max_part_count) : max_part_count_(max_part_count) {}

  void add_part(uint64_t object, uint64_t part);
  void add_object(uint64_t object);
  void add_writes(const wire::WriteSet& writes);
  // As above, but takes constant time if the previous call had the same nonzero `fingerprint`.
  void add_writes(const wire::WriteSet& writes, uint64_t fingerprint);
  // Equal sets have equal encodings.
  wire::WriteSet encode_writes() const;

  bool is_empty() const { return !has_all_objects_ && objects_.empty(); }
  bool has_all_objects() const { return has_all_objects_; }
  // Empty if has_all_objects().
  const std::map<uint64_t, Parts>& get_objects() const { return objects_; }

 private:
  void add_all_objects();
  void enforce_limits();

  size_t max_part_count_ = kMaxPartCount;
  size_t part_count_ = 0;
  uint64_t last_fingerprint_ = 0;
  bool has_all_objects_ = false;
  std::map<uint64_t, Parts> objects_;
};

}  // namespace epochstore
