#include "storage/read/compressed_records.h"

#include "common/error.h"
#include "common/radix_sort.h"
#include "protocol/coding/descriptor.h"
#include "protocol/data/region_slice.h"

namespace epochstore::storage {
namespace {

constexpr size_t kDescriptionOverheadBytes = 16;
// Keeps the descriptions of the largest response far below the size limit of a frame's header.
constexpr size_t kMinDataBytesPerDescriptionByte = 16;
constexpr size_t kMaxRunCount = size_t{1} << 20;
// A smaller plain record is cheaper to copy than to send from its own disk buffer.
constexpr size_t kMinPlainBytes = size_t{16} << 10;

bool pays_for_header(const Entry& entry) {
  const size_t decoded_bytes = entry.get_decoded_payload_bytes();
  const size_t description_bytes = entry.region.size() + entry.block_table.size() +
                                   entry.checksums.size() + kDescriptionOverheadBytes;
  return (entry.payload_bytes + description_bytes < decoded_bytes ||
          decoded_bytes >= kMinPlainBytes) &&
         description_bytes * kMinDataBytesPerDescriptionByte <= decoded_bytes;
}

StoredRecord make_stored_record(const Entry& entry, std::string_view region, Buffer payload) {
  return StoredRecord::create(region, entry.block_table, entry.checksums, std::move(payload));
}

}  // namespace

RegionData make_value_data(const Entry& put, Buffer payload) {
  if (payload.empty()) return {};
  return {.records = {make_stored_record(put, {}, std::move(payload))}};
}

void copy_run_data(const RunList& enclosing_runs, std::string_view data, const RunList& runs,
                   char* output) {
  visit_data_offsets(enclosing_runs, runs, [&](size_t offset, size_t length) {
    output = write_bytes(output, data.substr(offset, length));
  });
}

bool CompressedRecords::has_selected_fragment(const Entry& entry) const {
  if (entry.fragment_index != options_.cells.index) return false;
  const std::optional<Descriptor> descriptor = Descriptor::decode(entry.descriptor);
  return descriptor && descriptor->grid == options_.cells.grid;
}

bool CompressedRecords::try_add_matching_record(std::span<const Entry> versions,
                                                const RegionRequest& request) {
  const auto entry = std::ranges::find(versions, request.region, &Entry::region);
  const auto is_disjoint_write = [&](const Entry& version) {
    return version.kind == RecordKind::kWrite && are_disjoint_boxes(version.region, request.region);
  };
  if (entry == versions.end() || entry->kind != RecordKind::kWrite || !pays_for_header(*entry) ||
      !(entry->is_coded() ? has_selected_fragment(*entry) : options_.cells.selects_all()) ||
      entry->get_decoded_payload_bytes() != request.byte_count ||
      !std::all_of(versions.begin(), entry, is_disjoint_write)) {
    return false;
  }
  entries_.push_back(*entry);
  return true;
}

bool CompressedRecords::try_add_part(const VisiblePart& part) {
  const Entry& entry = *part.entry;
  if (!pays_for_header(entry) ||
      !(entry.is_coded() ? !part.is_clipped && has_selected_fragment(entry) : part.is_whole()) ||
      count_bytes(part.runs) != entry.get_decoded_payload_bytes() || runs_.size() >= kMaxRunCount) {
    return false;
  }
  entries_.push_back(entry);
  runs_.insert(runs_.end(), part.runs.begin(), part.runs.end());
  return true;
}

Task<Status> CompressedRecords::add_stored_records(SegmentReader& reader, BufferPool& pool,
                                                   const RunList& runs, RegionData& data) {
  Result<BufferList> payloads = co_await read_stored_payloads(
      reader, entries_, AccessPattern::kSharedRead, options_.should_verify_blocks);
  CO_RETURN_IF_ERROR(payloads);
  for (auto payload = payloads->begin(); const Entry& entry : entries_) {
    data.records.push_back(make_stored_record(entry, entry.region, std::move(*payload++)));
  }
  if (data.bytes.empty()) co_return Status();
  sort_by_integer_key(runs_, [](const Run& run) { return run.offset; });
  const RunList remaining_runs = subtract_runs(runs, runs_);
  Buffer remaining_bytes = pool.allocate(count_bytes(remaining_runs));
  copy_run_data(runs, data.bytes.view(), remaining_runs, remaining_bytes.data());
  data.bytes = std::move(remaining_bytes);
  co_return Status();
}

}  // namespace epochstore::storage
