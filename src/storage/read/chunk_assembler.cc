#include "storage/read/chunk_assembler.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::storage {

void ChunkAssembler::begin_region(const RunList& output_runs, const CodedScope& scope) {
  scope_ = scope;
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
  if (part.entry->kind != RecordKind::kWrite && part.entry->kind != RecordKind::kPut) return;
  if (part.entry->is_coded() && !part.runs.empty()) return add_coded_runs(*part.entry, part.runs);
  const uint64_t payload_end = part.payload_offset + count_bytes(part.entry_runs);
  const uint64_t payload_bytes = part.entry->get_decoded_bytes();
  if (part.is_clipped ? payload_end > payload_bytes : payload_end != payload_bytes) {
    status_ =
        make_error(ErrorCode::kCorruption, "{} has a write whose region and payload differ in size",
                   part.entry->segment->get_name());
    return;
  }
  auto entry_run = part.entry_runs.begin();
  uint32_t entry_run_start = part.payload_offset;
  for (const Run& run : part.runs) {
    for (; entry_run->get_end() <= run.offset; ++entry_run) entry_run_start += entry_run->length;
    copier_.add_copy(*part.entry, entry_run_start + run.offset - entry_run->offset,
                     get_output_offset(run.offset), run.length);
    written_bytes_ += run.length;
  }
}

void ChunkAssembler::add_coded_runs(const Entry& entry, const RunList& runs) {
  EPOCHSTORE_CHECK(scope_.peers.loader != nullptr);
  written_bytes_ += count_bytes(runs);
  const Result<Descriptor> descriptor = decode_descriptor(entry);
  if (!descriptor.is_ok()) {
    status_ = descriptor.status();
    return;
  }
  if (std::exchange(cursor_entry_, &entry) != &entry || !cursor_ ||
      runs.front().offset < cursor_->get_position()) {
    cursor_.emplace(entry.kind == RecordKind::kWrite ? entry.region : "", descriptor->grid);
  }
  bool fits_fragments = true;
  cursor_->visit_cells(runs, [&](uint32_t index, uint32_t fragment_offset, const Run& run) {
    fits_fragments &= fragment_offset + run.length <= descriptor->fragments[index].decoded_bytes;
    const uint32_t output_offset = get_output_offset(run.offset);
    if (index == entry.fragment_index && !scope_.replaces_damaged_fragment &&
        !scope_.peers.policy.verifies_parity) {
      return copier_.add_copy(entry, fragment_offset, output_offset, run.length);
    }
    if (remote_parts_.empty() || remote_parts_.back().entry != &entry ||
        run.offset < remote_parts_.back().pieces.back().run.get_end()) {
      remote_parts_.push_back({scope_, &entry, *descriptor});
    }
    remote_parts_.back().pieces.push_back({index, fragment_offset, output_offset, run});
    ++remote_piece_count_;
  });
  if (fits_fragments) return;
  status_ = make_error(ErrorCode::kCorruption,
                       "{} has a record whose region and fragments differ in size",
                       entry.segment->get_name());
}

Task<Status> ChunkAssembler::read_data(SegmentReader& reader, char* output, AccessPattern pattern) {
  CO_RETURN_IF_ERROR(status_);
  cursor_entry_ = nullptr;
  if (remote_parts_.empty())
    co_return status_ = co_await copier_.run_copies(reader, output, pattern);
  std::vector<Task<Status>> copies;
  copies.push_back(copier_.run_copies(reader, output, pattern));
  for (RemotePart& part : remote_parts_)
    copies.push_back(copy_remote_part(reader, part, output, pattern));
  status_ = co_await wait_for_success(std::move(copies));
  for (const RemotePart& part : std::exchange(remote_parts_, {})) {
    if (part.layout) remote_layout_ = part.layout;
  }
  remote_piece_count_ = 0;
  co_return status_;
}

Task<Status> read_parts(SegmentReader& reader, CodedScope scope, std::span<const VisiblePart> parts,
                        const RunList& output_runs, char* output, AccessPattern pattern) {
  ChunkAssembler assembler;
  assembler.begin_region(output_runs, scope);
  for (const VisiblePart& part : parts) assembler.add_part(part);
  co_return co_await assembler.read_data(reader, output, pattern);
}

Task<Result<Buffer>> read_value_bytes(SegmentReader& reader, CodedScope scope, const Entry& put,
                                      Run range, AccessPattern pattern) {
  const VisiblePart part{&put, {{0, put.get_decoded_bytes()}}, {range}};
  const Buffer output = Buffer::allocate(range.length);
  CO_RETURN_IF_ERROR(
      co_await read_parts(reader, scope, {&part, 1}, part.runs, output.data(), pattern));
  co_return output;
}

}  // namespace epochstore::storage
