#pragma once

#include <cstdint>
#include <optional>
#include <unordered_map>
#include <vector>

namespace epochstore::storage {

// Gives distinct values the indexes 0, 1, 2 and so on. `Value` has get_hash().
template <typename Value>
class Interner {
 public:
  std::optional<uint32_t> find_index(const Value& value) const {
    // Callers usually repeat the previous value.
    if (!values_.empty() && values_[last_index_] == value) return last_index_;
    const auto position = indexes_.find(value);
    if (position == indexes_.end()) return std::nullopt;
    return last_index_ = position->second;
  }

  uint32_t intern_value(const Value& value) {
    if (const std::optional<uint32_t> index = find_index(value)) return *index;
    last_index_ = static_cast<uint32_t>(values_.size());
    values_.push_back(value);
    indexes_.emplace(value, last_index_);
    return last_index_;
  }

  const std::vector<Value>& get_values() const { return values_; }
  size_t get_memory_bytes() const { return values_.size() * (2 * sizeof(Value) + kNodeBytes); }

 private:
  static constexpr size_t kNodeBytes = 40;
  struct Hasher {
    size_t operator()(const Value& value) const { return value.get_hash(); }
  };

  std::vector<Value> values_;
  std::unordered_map<Value, uint32_t, Hasher> indexes_;
  mutable uint32_t last_index_ = 0;
};

}  // namespace epochstore::storage
