#pragma once

#include <cstdint>

namespace epochstore::storage {

// Cuts background work into slices, since a slice delays every message that arrives during it.
// Costs are in bytes copied rather than in time, so that a simulation yields at the same points.
class WorkSlicer {
 public:
  static constexpr uint64_t kEntryCost = 1024;  // Of handling one index entry.

  // Returns whether the slice has ended, in which case the caller yields to the event loop.
  bool add_cost(uint64_t cost) {
    cost_ += cost;
    if (cost_ < kSliceCost) return false;
    cost_ = 0;
    return true;
  }

 private:
  static constexpr uint64_t kSliceCost = uint64_t{1} << 20;

  uint64_t cost_ = 0;
};

}  // namespace epochstore::storage
