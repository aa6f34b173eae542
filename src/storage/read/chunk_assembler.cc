#include "storage/read/chunk_assembler.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::storage {
namespace {

// A payload range is split at a larger gap, so that a strided read skips what it does not need.
constexpr uint32_t kMaxRangeGapBytes = 2 * kPieceBytes;

}  // namespace

void ChunkAssembler::begin_region(const RunList& output_runs) {
  output_runs_ = output_runs;
  output_index_ = 0;
  output_starts_.clear();
  output_starts_.reserve(output_runs.size());
  for (const Run& run : output_runs) {
    output_starts_.push_back(std::exchange(output_bytes_, output_bytes_ + run.length));
  }
}

uint32_t ChunkAssembler::get_output_offset(uint32_t chunk_offset) {
  const auto is_in_run = [&] {
    return output_index_ < output_runs_.size() &&
           chunk_offset - output_runs_[output_index_].offset < output_runs_[output_index_].length;
  };
  if (!is_in_run()) ++output_index_;
  if (!is_in_run()) {
    const auto next_run = std::ranges::upper_bound(output_runs_, chunk_offset, {}, &Run::offset);
    output_index_ = static_cast<size_t>(next_run - output_runs_.begin() - 1);
  }
  return output_starts_[output_index_] + chunk_offset - output_runs_[output_index_].offset;
}

void ChunkAssembler::add_part(const VisiblePart& part) {
  if (part.entry->kind != RecordKind::kWrite) return;
  const uint64_t payload_end = part.payload_offset + count_bytes(part.entry_runs);
  const uint64_t payload_bytes = part.entry->get_decoded_bytes();
  if (part.is_clipped ? payload_end > payload_bytes : payload_end != payload_bytes) {
    status_ =
        make_error(ErrorCode::kCorruption, "{} has a write whose region and payload differ in size",
                   part.entry->segment->get_name());
    return;
  }
  const size_t first_range_index = ranges_.size();
  auto entry_run = part.entry_runs.begin();
  uint32_t entry_run_start = part.payload_offset;
  for (const Run& run : part.runs) {
    for (; entry_run->get_end() <= run.offset; ++entry_run) entry_run_start += entry_run->length;
    const uint32_t begin = entry_run_start + run.offset - entry_run->offset;
    if (ranges_.size() == first_range_index || begin > ranges_.back().end + kMaxRangeGapBytes) {
      ranges_.push_back({part.entry, begin, begin});
      first_copy_indexes_.push_back(static_cast<uint32_t>(copies_.size()));
    }
    PayloadRange& range = ranges_.back();
    range.skipped_bytes += begin - range.end;
    range.end = begin + run.length;
    copies_.push_back({begin - range.begin, get_output_offset(run.offset), run.length});
    written_bytes_ += run.length;
  }
}

Task<Status> ChunkAssembler::read_data(SegmentReader& reader, char* output, AccessPattern pattern) {
  CO_RETURN_IF_ERROR(status_);
  const auto copy_range = [&](size_t range_index, std::string_view bytes, const Buffer&) {
    const size_t end_index =
        range_index + 1 < ranges_.size() ? first_copy_indexes_[range_index + 1] : copies_.size();
    for (size_t index = first_copy_indexes_[range_index]; index < end_index; ++index) {
      const Copy& copy = copies_[index];
      std::copy_n(bytes.data() + copy.range_offset, copy.length, output + copy.output_offset);
    }
  };
  status_ = co_await reader.visit_payloads(ranges_, pattern, copy_range);
  ranges_.clear();
  first_copy_indexes_.clear();
  copies_.clear();
  co_return status_;
}

Task<Status> read_parts(SegmentReader& reader, std::span<const VisiblePart> parts,
                        const RunList& output_runs, char* output, AccessPattern pattern) {
  ChunkAssembler assembler;
  assembler.begin_region(output_runs);
  for (const VisiblePart& part : parts) assembler.add_part(part);
  co_return co_await assembler.read_data(reader, output, pattern);
}

}  // namespace epochstore::storage
