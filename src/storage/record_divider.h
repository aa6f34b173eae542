#pragma once

#include "storage/format/transfer_part.h"
#include "storage/segment/segment_reader.h"

namespace epochstore::storage {

// Encodes a large stored record as a header and continuations, so that no server holds all of it.
class RecordDivider {
 public:
  static bool should_divide(const Entry& entry, size_t part_bytes) {
    return entry.payload_bytes > std::max(part_bytes, kMinContinuationBytes);
  }

  // The arguments outlive the divider.
  RecordDivider(SegmentReader& reader, std::string_view sort_key, const Entry& entry)
      : reader_(reader), sort_key_(sort_key), entry_(entry) {}

  bool is_finished() const { return decoded_offset_ == entry_.get_decoded_payload_bytes(); }
  // Returns a part with the next continuation. In the first, the header precedes it.
  Task<Result<Buffer>> read_part(size_t part_bytes, AccessPattern pattern);

 private:
  static constexpr size_t kMinContinuationBytes = size_t{1} << 20;

  SegmentReader& reader_;
  const std::string_view sort_key_;
  const Entry& entry_;
  uint32_t decoded_offset_ = 0;
};

}  // namespace epochstore::storage
