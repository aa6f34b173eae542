#pragma once

#include <cstddef>
#include <cstdint>

namespace epochstore::coordinator {

// Spreads periodic work on all containers over several steps of the leader.
class RoundRobin {
 public:
  // In groups, or in servers for work that visits those: a few milliseconds.
  static constexpr size_t kMaxCostPerStep = size_t{1} << 14;

  // Calls `visit(id, value)` for the entries of `map` that follow the last visited one, each at
  // most once, until the costs that it returns reach kMaxCostPerStep. It must not add or erase
  // entries.
  void visit_entries(auto& map, auto visit) {
    auto entry = map.upper_bound(last_id_);
    for (size_t count = 0, cost = 0; count < map.size() && cost < kMaxCostPerStep; ++count) {
      if (entry == map.end()) entry = map.begin();
      last_id_ = entry->first;
      cost += visit(entry->first, entry->second);
      ++entry;
    }
  }

 private:
  uint64_t last_id_ = 0;
};

}  // namespace epochstore::coordinator
