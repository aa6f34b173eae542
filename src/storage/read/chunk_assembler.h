#pragma once

#include <vector>

#include "storage/read/chunk_overlay.h"

namespace epochstore::storage {

// Copies the visible parts of a chunk's versions from their payloads into the data of a region.
class ChunkAssembler {
 public:
  static constexpr size_t kMaxCopyCount = size_t{1} << 17;

  // The region's data follows that of the earlier regions, with which it shares disk reads.
  // `output_runs` must be valid while its parts are added. All regions have less than 4 GiB.
  void begin_region(const RunList& output_runs);
  // The visible runs of `part` lie within the last region, and its entry outlives the assembler.
  // A punch has no effect.
  void add_part(const VisiblePart& part);
  // Whether no write was added, not even an invalid one.
  bool is_empty() const { return written_bytes_ == 0 && status_.is_ok(); }
  uint64_t get_output_bytes() const { return output_bytes_; }
  uint64_t get_written_bytes() const { return written_bytes_; }
  // Whether read_data() should precede further parts, to limit the memory.
  bool is_full() const { return copies_.size() >= kMaxCopyCount; }
  // Copies the parts that were added since the last call. `output` holds the data of all regions.
  // The bytes that no part supplies stay unchanged.
  Task<Status> read_data(SegmentReader& reader, char* output, AccessPattern pattern);

 private:
  struct Copy {
    uint32_t range_offset = 0;
    uint32_t output_offset = 0;
    uint32_t length = 0;
  };

  uint32_t get_output_offset(uint32_t chunk_offset);

  std::span<const Run> output_runs_;
  uint32_t output_bytes_ = 0;
  std::vector<uint32_t> output_starts_;  // Per output run.
  size_t output_index_ = 0;              // Of the last lookup; lookups mostly ascend.
  std::vector<PayloadRange> ranges_;
  std::vector<uint32_t> first_copy_indexes_;  // Per range.
  std::vector<Copy> copies_;
  uint64_t written_bytes_ = 0;
  Status status_;
};

// Reads the visible bytes of the kWrite `parts` into `output`, which holds the data of
// `output_runs`.
Task<Status> read_parts(SegmentReader& reader, std::span<const VisiblePart> parts,
                        const RunList& output_runs, char* output, AccessPattern pattern);

}  // namespace epochstore::storage
