#include "protocol/data/write_set.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "common/hash.h"

namespace epochstore {

uint64_t WriteSet::hash_object(std::string_view name) { return compute_hash64(name); }

// The two low bits distinguish the kinds of parts.
uint64_t WriteSet::hash_key(std::string_view key) { return compute_hash64(key) << 2 | 1; }

uint64_t WriteSet::hash_attribute(std::string_view name) { return compute_hash64(name) << 2 | 2; }

void WriteSet::add_part(uint64_t object, uint64_t part) {
  if (has_all_objects_) return;
  const auto [entry, is_new] = objects_.try_emplace(object);
  if (!is_new && entry->second.empty()) return;
  part_count_ += entry->second.insert(part).second ? 1 : 0;
  enforce_limits();
}

void WriteSet::add_object(uint64_t object) {
  if (has_all_objects_) return;
  part_count_ -= std::exchange(objects_[object], {}).size();
  enforce_limits();
}

void WriteSet::add_all_objects() {
  has_all_objects_ = true;
  objects_.clear();
  part_count_ = 0;
}

void WriteSet::enforce_limits() {
  if (objects_.size() > kMaxObjectCount) add_all_objects();
  if (part_count_ <= max_part_count_) return;
  std::vector<std::pair<size_t /*part count*/, uint64_t /*object*/>> largest_first;
  for (const auto& [object, parts] : objects_) {
    if (!parts.empty()) largest_first.emplace_back(parts.size(), object);
  }
  std::ranges::sort(largest_first, std::greater());
  // Freeing a quarter of the limit amortizes the sort.
  for (const auto& [count, object] : largest_first) {
    if (part_count_ <= max_part_count_ - max_part_count_ / 4) break;
    part_count_ -= count;
    objects_[object].clear();
  }
}

void WriteSet::add_writes(const wire::WriteSet& writes) {
  if (writes.has_all_objects()) add_all_objects();
  for (const wire::WriteSet::Object& entry : writes.objects()) {
    if (entry.parts().empty()) add_object(entry.object());
    for (const uint64_t part : entry.parts()) add_part(entry.object(), part);
  }
}

void WriteSet::add_writes(const wire::WriteSet& writes, uint64_t fingerprint) {
  if (std::exchange(last_fingerprint_, fingerprint) != fingerprint) add_writes(writes);
}

wire::WriteSet WriteSet::encode_writes() const {
  wire::WriteSet writes;
  writes.set_has_all_objects(has_all_objects_);
  for (const auto& [object, parts] : objects_) {
    wire::WriteSet::Object& entry = *writes.add_objects();
    entry.set_object(object);
    for (const uint64_t part : parts) entry.add_parts(part);
  }
  return writes;
}

}  // namespace epochstore
