#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace epochstore {

// Gives distinct values the indexes 0, 1, 2 and so on. `Value` has get_hash(). The table uses open
// addressing, because a node per value doubles the cache misses of a batch with one record.
template <typename Value>
class Interner {
 public:
  std::optional<uint32_t> find_index(const Value& value) const {
    // Callers usually repeat the previous value.
    if (values_.empty()) return std::nullopt;
    if (values_[last_index_] == value) return last_index_;
    const Slot& slot = slots_[find_slot(value)];
    if (slot.index == kFree) return std::nullopt;
    return last_index_ = slot.index;
  }

  uint32_t intern_value(const Value& value) {
    if (const std::optional<uint32_t> index = find_index(value)) return *index;
    last_index_ = static_cast<uint32_t>(values_.size());
    values_.push_back(value);
    if (2 * values_.size() > slots_.size()) grow_slots();
    insert_slot({mix_hash(value), last_index_});
    return last_index_;
  }

  const std::vector<Value>& get_values() const { return values_; }
  size_t get_memory_bytes() const {
    return values_.size() * sizeof(Value) + slots_.size() * sizeof(Slot);
  }

 private:
  static constexpr uint32_t kFree = UINT32_MAX;
  struct Slot {
    uint32_t hash = 0;  // Spares most probes the cache miss on `values_`.
    uint32_t index = kFree;
  };

  static uint32_t mix_hash(const Value& value) {
    const uint64_t hash = value.get_hash();
    return static_cast<uint32_t>((hash ^ hash >> 32) * 0x9e3779b97f4a7c15 >> 32);
  }

  // Returns the position of the value's slot, or of a free one.
  size_t find_slot(const Value& value) const {
    const uint32_t hash = mix_hash(value);
    for (size_t position = hash;; ++position) {
      position &= slots_.size() - 1;
      const Slot& slot = slots_[position];
      if (slot.index == kFree || (slot.hash == hash && values_[slot.index] == value)) {
        return position;
      }
    }
  }

  void insert_slot(Slot slot) {
    size_t position = slot.hash;
    while (slots_[position &= slots_.size() - 1].index != kFree) ++position;
    slots_[position] = slot;
  }

  void grow_slots() {
    std::vector<Slot> previous_slots(slots_.empty() ? 8 : 2 * slots_.size());
    previous_slots.swap(slots_);
    for (const Slot& slot : previous_slots) {
      if (slot.index != kFree) insert_slot(slot);
    }
  }

  std::vector<Value> values_;
  std::vector<Slot> slots_;  // The size is a power of two.
  mutable uint32_t last_index_ = 0;
};

}  // namespace epochstore
