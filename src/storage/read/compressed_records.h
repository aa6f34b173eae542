#pragma once

#include <vector>

#include "storage/api/read_store.h"
#include "storage/read/chunk_overlay.h"

namespace epochstore::storage {

// `payload` is that of `put` as stored, and has been verified.
RegionData make_value_data(const Entry& put, Buffer payload);

// Collects the records that a read passes on without decoding them.
class CompressedRecords {
 public:
  explicit CompressedRecords(const RegionOptions& options) : options_(options) {}

  // Takes `part` if it is a whole record or fragment that is large enough to pay for its header.
  bool try_add_part(const VisiblePart& part);
  // Takes the newest of `versions` that can overlap `region`, if it is a write of exactly that.
  bool try_add_matching_record(std::span<const Entry> versions, std::string_view region);
  // For index blocks that the entries point into, and that the caller does not keep.
  void keep_index_blocks(BufferList blocks) { index_blocks_ = std::move(blocks); }
  void clear() { *this = CompressedRecords(options_); }
  bool is_empty() const { return entries_.empty(); }
  uint64_t get_decoded_bytes() const { return count_bytes(runs_); }

  // `data` is that of `runs`, and is undefined where the collected records are. It is empty if no
  // other record is visible.
  Task<Result<RegionData>> read_region_data(SegmentReader& reader, BufferPool& pool,
                                            const RunList& runs, std::string_view data);

 private:
  bool has_selected_fragment(const Entry& entry) const;

  RegionOptions options_;
  std::vector<Entry> entries_;
  BufferList index_blocks_;
  RunList runs_;  // Of all entries, unsorted.
};

}  // namespace epochstore::storage
