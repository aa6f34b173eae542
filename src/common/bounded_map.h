#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <utility>

#include "common/lookup.h"

namespace epochstore {

// Keeps the `kCapacity` most recently inserted entries.
template <typename Value, size_t kCapacity>
class BoundedMap {
 public:
  // Has no effect if `key` is present.
  void insert_entry(uint64_t key, Value value) {
    if (!values_.try_emplace(key, std::move(value)).second) return;
    keys_.push_back(key);
    if (keys_.size() <= kCapacity) return;
    values_.erase(keys_.front());
    keys_.pop_front();
  }

  const Value* find_value(uint64_t key) const { return find_or_null(values_, key); }
  Value* find_value(uint64_t key) { return find_or_null(values_, key); }

  // Oldest first.
  const std::deque<uint64_t>& get_keys() const { return keys_; }

 private:
  std::map<uint64_t, Value> values_;
  std::deque<uint64_t> keys_;
};

}  // namespace epochstore
