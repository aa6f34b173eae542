#pragma once

#include <array>

#include "protocol/data/region_slice.h"
#include "storage/read/version_cursor.h"

// A read is admitted before it is known how finely its chunk was written, and the run lists of
// single bytes are many times larger than their data.
namespace epochstore::storage {

// A larger overlay is divided. The limit is high, since each part decodes the run lists again.
inline constexpr size_t kMaxOverlayBytes = size_t{48} << 20;

// Returns the memory of the overlay's run lists, or 0 if the read's admission covers it.
inline size_t estimate_excess_overlay_bytes(const KeyVersions& versions, size_t output_bytes) {
  constexpr size_t kBytesPerRun = 48;
  constexpr size_t kMaxUncountedBytes = size_t{64} << 10;
  size_t run_count = 0;
  for (const Entry& entry : versions.entries) run_count += estimate_run_count(entry.region);
  const size_t byte_count = std::min(run_count, output_bytes) * kBytesPerRun;
  return byte_count > std::max(kMaxUncountedBytes, 2 * output_bytes) ? byte_count : 0;
}

// Returns the runs of the first `byte_count` bytes of data, and those of the rest.
inline std::array<RunList, 2> split_runs(const RunList& runs, size_t byte_count) {
  std::array<RunList, 2> parts;
  for (const Run& run : runs) {
    const auto length = static_cast<uint32_t>(std::min<size_t>(run.length, byte_count));
    append_run(parts[0], run.offset, length);
    append_run(parts[1], run.offset + length, run.length - length);
    byte_count -= length;
  }
  return parts;
}

}  // namespace epochstore::storage
