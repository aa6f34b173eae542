#include "storage/read/chunk_assembler.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::storage {
namespace {

bool contains_runs(const RunList& enclosing_runs, const RunList& runs) {
  auto enclosing_run = enclosing_runs.begin();
  return std::ranges::all_of(runs, [&](const Run& run) {
    while (enclosing_run != enclosing_runs.end() && enclosing_run->get_end() < run.get_end()) {
      ++enclosing_run;
    }
    return enclosing_run != enclosing_runs.end() && enclosing_run->offset <= run.offset;
  });
}

}  // namespace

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
  if (part.entry->is_coded() && !part.runs.empty()) return add_coded_part(part);
  const uint64_t payload_end = part.payload_offset + count_bytes(part.entry_runs);
  const uint64_t payload_bytes = part.entry->get_decoded_bytes();
  if (part.is_clipped ? payload_end > payload_bytes : payload_end != payload_bytes) {
    status_ =
        make_error(ErrorCode::kCorruption, "{} has a write whose region and payload differ in size",
                   part.entry->segment->get_name());
    return;
  }
  add_copies(*part.entry, part.entry_runs, part.payload_offset, part.runs);
}

void ChunkAssembler::add_copies(const Entry& entry, const RunList& payload_runs,
                                uint32_t payload_offset, const RunList& runs) {
  auto payload_run = payload_runs.begin();
  for (const Run& run : runs) {
    for (; payload_run->get_end() <= run.offset; ++payload_run) {
      payload_offset += payload_run->length;
    }
    copier_.add_copy(entry, payload_offset + run.offset - payload_run->offset,
                     get_output_offset(run.offset), run.length);
    written_bytes_ += run.length;
  }
}

// The usual read of a small box needs only the own fragment, whose runs cost less than a cursor.
bool ChunkAssembler::try_add_own_fragment(const VisiblePart& part, const CellGrid& grid) {
  constexpr size_t kMaxCellsPerRun = 8;
  const Entry& entry = *part.entry;
  if (part.is_clipped || entry.fragment_index >= grid.data_count || !uses_own_fragment() ||
      entry.get_decoded_bytes() / grid.cell_bytes >= kMaxCellsPerRun * part.entry_runs.size()) {
    return false;
  }
  const RunList payload_runs = grid.filter_runs(part.entry_runs, entry.fragment_index);
  if (count_bytes(payload_runs) != entry.get_decoded_payload_bytes() ||
      !contains_runs(payload_runs, part.runs)) {
    return false;
  }
  add_copies(entry, payload_runs, 0, part.runs);
  return true;
}

FragmentCursor& ChunkAssembler::prepare_cursor(const VisiblePart& part, const CellGrid& grid) {
  if (std::exchange(cursor_entry_, part.entry) != part.entry || !cursor_ ||
      part.runs.front().offset < cursor_->get_position()) {
    EPOCHSTORE_CHECK(scope_.peers.loader != nullptr);
    cursor_.emplace(scope_.sort_key, *part.entry, grid,
                    scope_.peers.loader->get_cursor_positions());
  }
  return *cursor_;
}

bool ChunkAssembler::run_seek_step(const VisiblePart& part) {
  if (!part.is_clipped || !part.entry->is_coded() || part.runs.empty()) return false;
  const Result<Descriptor> descriptor = decode_descriptor(*part.entry);
  return descriptor.is_ok() &&
         prepare_cursor(part, descriptor->grid).run_seek_step(part.runs.front().offset);
}

void ChunkAssembler::add_coded_part(const VisiblePart& part) {
  const Entry& entry = *part.entry;
  const Result<Descriptor> descriptor = decode_descriptor(entry);
  if (!descriptor.is_ok()) {
    status_ = descriptor.status();
    return;
  }
  if (try_add_own_fragment(part, descriptor->grid)) return;
  written_bytes_ += count_bytes(part.runs);
  FragmentCursor& cursor = prepare_cursor(part, descriptor->grid);
  while (cursor.run_seek_step(part.runs.front().offset)) continue;
  bool fits_fragments = true;
  cursor.visit_cells(part.runs, [&](uint32_t index, uint32_t fragment_offset, const Run& run) {
    fits_fragments &= fragment_offset + run.length <= descriptor->fragments[index].decoded_bytes;
    const uint32_t output_offset = get_output_offset(run.offset);
    if (index == entry.fragment_index && uses_own_fragment()) {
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
