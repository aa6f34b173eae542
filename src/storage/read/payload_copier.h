#pragma once

#include <vector>

#include "storage/segment/segment_reader.h"

namespace epochstore::storage {

// Copies bytes of decoded payloads to an output. Nearby copies from one payload share a range.
class PayloadCopier {
 public:
  // `entry` outlives the next run_copies(). Copies from one payload should ascend.
  void add_copy(const Entry& entry, uint32_t payload_offset, uint32_t output_offset,
                uint32_t length) {
    if (ranges_.empty() || ranges_.back().entry != &entry || payload_offset < ranges_.back().end ||
        payload_offset > ranges_.back().end + kMaxRangeGapBytes) {
      ranges_.push_back({&entry, payload_offset, payload_offset});
      first_copy_indexes_.push_back(static_cast<uint32_t>(copies_.size()));
    }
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

  std::vector<PayloadRange> ranges_;
  std::vector<uint32_t> first_copy_indexes_;  // Per range.
  std::vector<Copy> copies_;
};

}  // namespace epochstore::storage
