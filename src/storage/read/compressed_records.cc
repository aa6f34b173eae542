#include "storage/read/compressed_records.h"

#include "common/error.h"
#include "common/radix_sort.h"
#include "protocol/coding/descriptor.h"

namespace epochstore::storage {
namespace {

constexpr size_t kDescriptionOverheadBytes = 16;
// Keeps the descriptions of the largest response far below the size limit of a frame's header.
constexpr size_t kMinDataBytesPerDescriptionByte = 16;
constexpr size_t kMaxRunCount = size_t{1} << 20;
// A smaller plain record is cheaper to copy than to send from its own disk buffer.
constexpr size_t kMinPlainBytes = size_t{16} << 10;

StoredRecord make_stored_record(const Entry& entry, std::string_view region, Buffer payload) {
  return StoredRecord::create(region, entry.block_table, entry.checksums, std::move(payload));
}

}  // namespace

RegionData make_value_data(const Entry& put, Buffer payload) {
  if (payload.empty()) return {};
  return {.records = {make_stored_record(put, {}, std::move(payload))}};
}

// For a fragment, the caller also compares the sizes.
bool CompressedRecords::is_whole_payload(const VisiblePart& part) const {
  if (!part.entry->is_coded()) return part.is_whole();
  if (part.is_clipped || part.entry->fragment_index != options_.cells.index) return false;
  const std::optional<Descriptor> descriptor = Descriptor::decode(part.entry->descriptor);
  return descriptor && descriptor->grid == options_.cells.grid;
}

bool CompressedRecords::try_add_part(const VisiblePart& part) {
  const Entry& entry = *part.entry;
  const size_t decoded_bytes = entry.get_decoded_payload_bytes();
  const size_t description_bytes = entry.region.size() + entry.block_table.size() +
                                   entry.checksums.size() + kDescriptionOverheadBytes;
  if ((entry.payload_bytes + description_bytes >= decoded_bytes &&
       decoded_bytes < kMinPlainBytes) ||
      description_bytes * kMinDataBytesPerDescriptionByte > decoded_bytes ||
      !is_whole_payload(part) || count_bytes(part.runs) != decoded_bytes ||
      runs_.size() >= kMaxRunCount) {
    return false;
  }
  entries_.push_back(entry);
  runs_.insert(runs_.end(), part.runs.begin(), part.runs.end());
  return true;
}

Task<Result<RegionData>> CompressedRecords::read_region_data(SegmentReader& reader,
                                                             BufferPool& pool, const RunList& runs,
                                                             std::string_view data) {
  Result<BufferList> payloads = co_await read_stored_payloads(
      reader, entries_, AccessPattern::kSharedRead, options_.should_verify_blocks);
  CO_RETURN_IF_ERROR(payloads);
  RegionData result;
  for (auto payload = payloads->begin(); const Entry& entry : entries_) {
    result.records.push_back(make_stored_record(entry, entry.region, std::move(*payload++)));
  }
  if (data.empty()) co_return result;
  sort_by_integer_key(runs_, [](const Run& run) { return run.offset; });
  const RunList remaining_runs = subtract_runs(runs, runs_);
  result.bytes = pool.allocate(count_bytes(remaining_runs));
  char* output = result.bytes.data();
  visit_data_offsets(runs, remaining_runs, [&](size_t offset, size_t length) {
    output = write_bytes(output, data.substr(offset, length));
  });
  co_return result;
}

}  // namespace epochstore::storage
