#pragma once

#include <algorithm>
#include <cstddef>

namespace epochstore {

// How many copies a healthy group has; protocol/copy_set.h defines a copy.
inline constexpr int kReplicaCount = 3;
// How many copies a batch has before its writer finishes and its epoch commits.
inline constexpr int kMinCopyCount = 2;

// How many other coordinators a starting coordinator has to hear from: the smallest count that
// includes a member of every majority. It is 2 for 3 coordinators, 3 for 5, and 4 for 7.
constexpr size_t get_recovery_quorum(size_t coordinator_count) {
  return std::min((coordinator_count + 1) / 2, coordinator_count - 1);
}

}  // namespace epochstore
