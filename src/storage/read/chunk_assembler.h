#pragma once

#include <vector>

#include "storage/coding/fragment_cursor.h"
#include "storage/coding/remote_part.h"
#include "storage/read/chunk_overlay.h"
#include "storage/read/payload_copier.h"

namespace epochstore::storage {

// Copies the visible parts of a chunk's versions from their payloads into the data of a region.
class ChunkAssembler {
 public:
  static constexpr size_t kMaxCopyCount = size_t{1} << 17;

  // The region's data follows that of the earlier regions, with which it shares disk reads.
  // `output_runs` must be valid while its parts are added. All regions have less than 4 GiB.
  // Without a `scope`, no part may be coded.
  void begin_region(const RunList& output_runs, const CodedScope& scope = {});
  // The visible runs of `part` lie within the last region, and its entry outlives the assembler.
  // A punch has no effect. A value counts as a chunk. A coded part needs no `entry_runs`.
  void add_part(const VisiblePart& part);
  // A part can lie behind millions of runs of a coded record. Each call does about 1 ms of that
  // work of add_part(), or returns false.
  bool run_seek_step(const VisiblePart& part);
  // Whether no write was added, not even an invalid one.
  bool is_empty() const { return written_bytes_ == 0 && status_.is_ok(); }
  uint64_t get_output_bytes() const { return output_bytes_; }
  uint64_t get_written_bytes() const { return written_bytes_; }
  // Whether read_data() should precede further parts, to limit the memory.
  bool is_full() const { return copier_.get_copy_count() + remote_piece_count_ >= kMaxCopyCount; }
  // Copies the parts that were added since the last call. `output` holds the data of all regions.
  // The bytes that no part supplies stay unchanged.
  Task<Status> read_data(SegmentReader& reader, char* output, AccessPattern pattern);
  // After read_data(): the layout of any compressed fragment that other members have supplied.
  const std::optional<ElementLayout>& get_remote_layout() const { return remote_layout_; }

 private:
  uint32_t get_output_offset(uint32_t chunk_offset);
  // `payload_runs` are those of the entry's payload from `payload_offset` on, and contain `runs`.
  void add_copies(const Entry& entry, const RunList& payload_runs, uint32_t payload_offset,
                  const RunList& runs);
  bool uses_own_fragment() const {
    return !scope_.replaces_damaged_fragment && !scope_.peers.policy.verifies_parity;
  }
  bool try_add_own_fragment(const VisiblePart& part, const CellGrid& grid);
  FragmentCursor& prepare_cursor(const VisiblePart& part, const CellGrid& grid);
  void add_coded_part(const VisiblePart& part);

  std::span<const Run> output_runs_;
  uint32_t output_bytes_ = 0;
  std::vector<uint32_t> output_starts_;  // Per output run.
  size_t output_index_ = 0;              // Of the last lookup; lookups mostly ascend.
  CodedScope scope_;
  PayloadCopier copier_;
  // A record with many runs has consecutive parts, which share the cursor.
  const Entry* cursor_entry_ = nullptr;
  std::optional<FragmentCursor> cursor_;
  std::vector<RemotePart> remote_parts_;
  size_t remote_piece_count_ = 0;
  std::optional<ElementLayout> remote_layout_;
  uint64_t written_bytes_ = 0;
  Status status_;
};

// Reads the visible bytes of the kWrite `parts` into `output`, which holds the data of
// `output_runs`.
Task<Status> read_parts(SegmentReader& reader, CodedScope scope, std::span<const VisiblePart> parts,
                        const RunList& output_runs, char* output, AccessPattern pattern);
// Returns the decoded `range` of the value of `put`. The range is not empty, and within the value.
Task<Result<Buffer>> read_value_bytes(SegmentReader& reader, CodedScope scope, const Entry& put,
                                      Run range, AccessPattern pattern);

}  // namespace epochstore::storage
