#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <utility>

#include "migration/log_v8/wire.pb.h"

namespace epochstore::migration::log_v8 {

// The objects that an epoch updates, and their parts: an array's elements, a key, or an attribute.
// The base rule compares the sets of different runs. A set may cover more than was written, never
// less: names are hashed, and a set that exceeds its limits records whole objects instead of their
// parts, or all objects. Imprecision can therefore abort an epoch, but never hides a conflict.
class WriteSet {
 public:
  using Parts = absl::btree_set<uint64_t>;  // Empty: the whole object.
  // An object and a part. No part: the whole object.
  using Item = std::pair<uint64_t, std::optional<uint64_t>>;

  static constexpr size_t kMaxObjectCount = 1 << 15;
  static constexpr size_t kMaxPartCount = 1 << 15;
  static constexpr uint64_t kElementsPart = 0;

  static bool is_creation(uint64_t part) { return (part & 3) == 3; }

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
  // Whether the whole `object` stands for some of its parts, and was not deleted.
  bool is_widened(uint64_t object) const { return widened_objects_.contains(object); }
  // Empty if has_all_objects().
  const std::map<uint64_t, Parts>& get_objects() const { return objects_; }

 private:
  void add_widened_object(uint64_t object);
  void add_all_objects();
  void enforce_limits();

  size_t max_part_count_ = kMaxPartCount;
  size_t part_count_ = 0;
  uint64_t last_fingerprint_ = 0;
  bool has_all_objects_ = false;
  std::map<uint64_t, Parts> objects_;
  absl::btree_set<uint64_t> widened_objects_;
};

wire::RankBase::Item encode_item_base(const WriteSet::Item& item, uint64_t epoch);

}  // namespace epochstore::migration::log_v8
