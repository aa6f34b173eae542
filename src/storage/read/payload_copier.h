#pragma once

#include <vector>

#include "storage/segment/segment_reader.h"

namespace epochstore::storage {

// Copies bytes of decoded payloads to an output. Nearby copies from one payload share a range.
class PayloadCopier {
 public:
  // `entry` outlives the next run_copies(). Copies from one payload should ascend.
  [[gnu::always_inline]] void add_copy(const Entry& entry, uint32_t payload_offset,
                                       uint32_t output_offset, uint32_t length) {
    // The difference wraps around for an offset before the end of the range.
    if (last_entry_ != &entry || payload_offset - ranges_.back().end > kMaxRangeGapBytes)
      begin_range(entry, payload_offset);
    PayloadRange& range = ranges_.back();
    range.skipped_bytes += payload_offset - range.end;
    range.end = payload_offset + length;
    copies_.push_back({payload_offset - range.begin, output_offset, length});
  }
  size_t get_copy_count() const { return copies_.size(); }
  // Runs the copies that were added since the last call.
  Task<Status> run_copies(SegmentReader& reader, char* output, AccessPattern pattern);

 private:
  // A payload range is split at a larger gap, so that a strided read skips what it does not need.
  static constexpr uint32_t kMaxRangeGapBytes = 2 * kPieceBytes;

  struct Copy {
    uint32_t range_offset = 0;
    uint32_t output_offset = 0;
    uint32_t length = 0;
  };

  void begin_range(const Entry& entry, uint32_t payload_offset);

  const Entry* last_entry_ = nullptr;  // That of the last of `ranges_`.
  std::vector<PayloadRange> ranges_;
  std::vector<uint32_t> first_copy_indexes_;  // Per range.
  std::vector<Copy> copies_;
};

}  // namespace epochstore::storage
