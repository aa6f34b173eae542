#include "storage/read/compressed_records.h"

#include "common/error.h"
#include "common/radix_sort.h"

namespace epochstore::storage {
namespace {

constexpr size_t kDescriptionOverheadBytes = 16;
// Keeps the descriptions of the largest response far below the size limit of a frame's header.
constexpr size_t kMinDataBytesPerDescriptionByte = 16;
constexpr size_t kMaxRunCount = size_t{1} << 20;

}  // namespace

wire::CompressedRecord describe_compressed_record(const Entry& entry) {
  wire::CompressedRecord record;
  record.set_region(std::string(entry.region));
  record.set_block_table(std::string(entry.block_table));
  record.set_payload_bytes(entry.payload_bytes);
  return record;
}

bool CompressedRecords::try_add_part(const VisiblePart& part) {
  const Entry& entry = *part.entry;
  if (entry.is_coded()) return false;
  const size_t decoded_bytes = entry.get_decoded_bytes();
  const size_t description_bytes =
      entry.region.size() + entry.block_table.size() + kDescriptionOverheadBytes;
  if (entry.payload_bytes + description_bytes >= decoded_bytes ||
      description_bytes * kMinDataBytesPerDescriptionByte > decoded_bytes || !part.is_whole() ||
      count_bytes(part.runs) != decoded_bytes || runs_.size() >= kMaxRunCount) {
    return false;
  }
  entries_.push_back(entry);
  runs_.insert(runs_.end(), part.runs.begin(), part.runs.end());
  return true;
}

Task<Result<RegionData>> CompressedRecords::read_region_data(SegmentReader& reader,
                                                             BufferPool& pool, const RunList& runs,
                                                             std::string_view data) {
  const Result<BufferList> payloads =
      co_await read_stored_payloads(reader, entries_, AccessPattern::kSharedRead);
  CO_RETURN_IF_ERROR(payloads);
  RegionData result;
  for (const Entry& entry : entries_) {
    result.compressed_records.push_back(describe_compressed_record(entry));
  }
  RunList remaining_runs;
  if (!data.empty()) {
    sort_by_integer_key(runs_, [](const Run& run) { return run.offset; });
    remaining_runs = subtract_runs(runs, runs_);
  }
  result.bytes = pool.allocate(get_total_size(*payloads) + count_bytes(remaining_runs));
  char* output = result.bytes.data();
  for (const Buffer& payload : *payloads) output = write_bytes(output, payload.view());
  visit_data_offsets(runs, remaining_runs, [&](size_t offset, size_t length) {
    output = write_bytes(output, data.substr(offset, length));
  });
  co_return result;
}

}  // namespace epochstore::storage
