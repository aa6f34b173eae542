#pragma once

#include "storage/read/chunk_assembler.h"

// A read is admitted before it is known how finely its chunk was written, and the run lists of
// single bytes are many times larger than their data.
namespace epochstore::storage {

// Returns the memory of the overlay's run lists, or 0 if the read's admission covers it.
inline size_t estimate_excess_overlay_bytes(const KeyVersions& versions,
                                            const ObjectRangeTombstones& object_versions,
                                            EpochNumber epoch, size_t output_bytes) {
  constexpr size_t kBytesPerRun = 48;
  constexpr size_t kMaxUncountedBytes = size_t{64} << 10;
  size_t run_count = 0;
  for (const Entry& entry : versions.entries) run_count += estimate_run_count(entry.region);
  for (const Entry* const box : object_versions.get_boxes(epoch)) {
    run_count += estimate_run_count(get_punched_region(box->region, versions.get_key()));
  }
  for (const Entry* const erasure : object_versions.get_erasures(epoch)) {
    if (erasure->kind != RecordKind::kTruncate) continue;
    run_count += estimate_run_count(get_kept_region(erasure->region, versions.get_key()));
  }
  const size_t byte_count =
      std::min({run_count, output_bytes, ChunkAssembler::kMaxCopyCount}) * kBytesPerRun;
  return byte_count > std::max(kMaxUncountedBytes, 2 * output_bytes) ? byte_count : 0;
}

}  // namespace epochstore::storage
