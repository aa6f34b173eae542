#pragma once

namespace epochstore {

// Returns a pointer to the value of `key` in `map`, or null.
template <typename Map, typename Key>
auto* find_or_null(Map& map, const Key& key) {
  const auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

}  // namespace epochstore
