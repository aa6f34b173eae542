#include "storage/batch_locations.h"

#include <bit>

namespace epochstore::storage {

BatchLocations::Slot& BatchLocations::find_slot(const BatchKey& key) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  const uint64_t word = key.session * kMultiplier + (uint64_t{key.rank} << 32 | key.sequence);
  const auto hash = static_cast<uint32_t>((word ^ word >> 29) * kMultiplier >> 32);
  for (size_t index = hash;; ++index) {
    Slot& slot = slots_[index & (slots_.size() - 1)];
    if (slot.position == 0) slot.hash = hash;
    if (slot.position == 0 || (slot.hash == hash && locations_[slot.position - 1].key == key)) {
      return slot;
    }
  }
}

BatchLocation* BatchLocations::find_batch(const BatchKey& key) {
  const uint32_t position = find_slot(key).position;
  return position != 0 ? &locations_[position - 1] : nullptr;
}

void BatchLocations::insert_batch(const BatchLocation& location) {
  locations_.push_back(location);
  find_slot(location.key).position = static_cast<uint32_t>(locations_.size());
  if (2 * locations_.size() > slots_.size()) rebuild_slots();
}

void BatchLocations::erase_segment(uint64_t segment_id) {
  std::erase_if(locations_, [&](const auto& batch) { return batch.segment_id == segment_id; });
  rebuild_slots();
}

void BatchLocations::rebuild_slots() {
  slots_.assign(std::bit_ceil(3 * locations_.size() + 4), {});
  for (uint32_t index = 0; index < locations_.size(); ++index) {
    find_slot(locations_[index].key).position = index + 1;
  }
}

}  // namespace epochstore::storage
