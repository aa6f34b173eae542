#pragma once

#include <cstdint>

// The values of wire::Message::target_index. A server's is its id.
namespace epochstore {

inline constexpr uint32_t kMaxCoordinatorCount = 7;

// Exceeds all server ids.
inline constexpr uint32_t kAnyCoordinatorTarget = uint32_t{1} << 31;

constexpr uint32_t make_coordinator_target(uint32_t coordinator_index) {
  return kAnyCoordinatorTarget + 1 + coordinator_index;
}

constexpr bool matches_target(uint32_t node_index, uint32_t target_index) {
  return target_index == kAnyCoordinatorTarget ? node_index > kAnyCoordinatorTarget
                                               : node_index == target_index;
}

}  // namespace epochstore
