#pragma once

#include <algorithm>
#include <cstddef>

namespace epochstore::migration::log_v8 {

// How many members a group has, each in its own failure domain.
inline constexpr int kReplicaCount = 3;
// How many members of a group hold a batch before its writer finishes and its epoch commits.
inline constexpr int kMinCopyCount = 2;

}  // namespace epochstore::migration::log_v8
