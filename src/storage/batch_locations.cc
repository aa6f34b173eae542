#include "storage/batch_locations.h"

#include <bit>

namespace epochstore::storage {

uint32_t& BatchLocations::find_slot(const BatchKey& key) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  uint64_t hash = (key.session * kMultiplier + (uint64_t{key.rank} << 32 | key.sequence));
  hash = (hash ^ hash >> 29) * kMultiplier;
  for (size_t index = hash >> 32;; ++index) {
    uint32_t& slot = slots_[index & (slots_.size() - 1)];
    if (slot == 0 || locations_[slot - 1].key == key) return slot;
  }
}

BatchLocation* BatchLocations::find_batch(const BatchKey& key) {
  const uint32_t slot = find_slot(key);
  return slot != 0 ? &locations_[slot - 1] : nullptr;
}

void BatchLocations::insert_batch(const BatchLocation& location) {
  locations_.push_back(location);
  find_slot(location.key) = static_cast<uint32_t>(locations_.size());
  if (2 * locations_.size() > slots_.size()) rebuild_slots();
}

void BatchLocations::erase_segment(uint64_t segment_id) {
  std::erase_if(locations_, [&](const auto& batch) { return batch.segment_id == segment_id; });
  rebuild_slots();
}

void BatchLocations::rebuild_slots() {
  slots_.assign(std::bit_ceil(4 * locations_.size() + 4), 0);
  for (uint32_t index = 0; index < locations_.size(); ++index) {
    find_slot(locations_[index].key) = index + 1;
  }
}

}  // namespace epochstore::storage
