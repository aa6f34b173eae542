#pragma once

#include <vector>

#include "storage/api/read_store.h"
#include "storage/read/chunk_overlay.h"

namespace epochstore::storage {

// `payload` is that of `put` as stored, and has been verified.
RegionData make_value_data(const Entry& put, Buffer payload);

// Copies the data of `runs` out of `data`, which is that of `enclosing_runs`.
void copy_run_data(const RunList& enclosing_runs, std::string_view data, const RunList& runs,
                   char* output);

// Collects the records that a read passes on without decoding them.
class CompressedRecords {
 public:
  explicit CompressedRecords(const RegionOptions& options) : options_(options) {}

  // Takes `part` if it is a whole record or fragment that is large enough to pay for its header.
  bool try_add_part(const VisiblePart& part);
  // Takes the newest of `versions` that can overlap the region, if it is a write of exactly that.
  bool try_add_matching_record(std::span<const Entry> versions, const RegionRequest& request);
  void clear() { *this = CompressedRecords(options_); }
  bool is_empty() const { return entries_.empty(); }
  uint64_t get_decoded_bytes() const { return count_bytes(runs_); }

  // Reads the records into `data`, and removes their runs from `data.bytes`. Those are the data of
  // `runs`, or empty if no other record is visible.
  Task<Status> add_stored_records(SegmentReader& reader, BufferPool& pool, const RunList& runs,
                                  RegionData& data);

 private:
  bool has_selected_fragment(const Entry& entry) const;

  RegionOptions options_;
  std::vector<Entry> entries_;
  RunList runs_;  // Of all entries, unsorted.
};

}  // namespace epochstore::storage
