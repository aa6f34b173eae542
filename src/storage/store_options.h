#pragma once

#include <cstdint>

#include "common/identifiers.h"
#include "common/task.h"
#include "runtime/runtime.h"

namespace epochstore::storage {

// A server's `reserve_file_bytes`: room for a few thousand erasing records. Deleting an object
// takes one in each of its groups.
inline constexpr uint64_t kReserveFileBytes = uint64_t{256} << 10;

struct StoreOptions {
  uint64_t memory_bytes = 0;    // Budget for indexes and caches, without write buffers.
  uint64_t capacity_bytes = 0;  // 0: the whole file system.
  uint64_t segment_bytes = 0;
  uint64_t reserve_file_bytes = 0;  // A multiple of kDiskBlockBytes; see SpaceReserve.
  Duration scrub_interval{};
  // Runs from the event loop after `durable_through` or `is_damaged` changed, a pending batch was
  // lost, or get_retained_bytes() changed.
  Callback<ContainerId> on_change;
  // Runs from the event loop after get_buffered_bytes() fell.
  Callback<> on_drain;
};

}  // namespace epochstore::storage
