#pragma once

#include <cstddef>
#include <cstdint>

#include "runtime/runtime.h"

namespace epochstore::consensus {

// A command and its effects, also those that later commands complete, enlarge a voter's snapshot by
// at most this multiple of its size.
inline constexpr uint64_t kMaxGrowthFactor = 4;

struct LogOptions {
  uint32_t voter = 0;  // This voter's index.
  uint32_t voter_count = 0;
  Duration election_timeout{};
  uint64_t snapshot_entry_count = 0;
  // Of the snapshot state or the commands in one message; a larger command is sent alone.
  size_t max_message_bytes = size_t{4} << 20;
  // What a voter keeps preallocated beyond its largest possible snapshot; at least that one's size.
  uint64_t reserve_bytes = uint64_t{2} << 20;
  // For this long a bare majority waits for the other voters, before it restarts without them.
  Duration majority_restart_delay = Duration::max();
};

}  // namespace epochstore::consensus
