#include "storage/coding/fragment_cursor.h"

#include "epochstore/limits.h"

namespace epochstore::storage {
namespace {

constexpr uint64_t kMaxStepCellCount = 8192;
// Computing a box's bytes in one cell costs about as much as counting this many of its runs.
constexpr size_t kRunsPerCellCost = 4;

// Returns how many bytes of the valid `box` lie below `chunk_offset`. `runs` is scratch space.
uint32_t count_bytes_below(std::string_view box, uint32_t chunk_offset, RunList& runs) {
  const uint32_t byte_count = decode_region_slice(box, {chunk_offset, 1}, 1, runs).value_or(0);
  return runs.empty() ? byte_count : byte_count + chunk_offset - runs.front().offset;
}

}  // namespace

FragmentCursor::FragmentCursor(std::string_view sort_key, const Entry& entry, CellGrid grid,
                               PositionCache& cache)
    : sort_key_(sort_key),
      entry_(entry),
      grid_(grid),
      cache_(cache),
      max_run_count_(entry.kind == RecordKind::kWrite ? estimate_run_count(entry.region) : 1),
      region_(entry.region, {0, kMaxChunkBytes}) {
  if (entry.kind != RecordKind::kWrite) slice_ = {{0, kMaxValueBytes}};
}

bool FragmentCursor::run_seek_step(uint32_t chunk_offset) {
  if (max_run_count_ <= kMaxSliceRunCount || chunk_offset == get_position() ||
      (!slice_.empty() && chunk_offset <= slice_.back().get_end())) {
    return false;
  }
  // Another read can have passed this one since the last step.
  const Position cached = cache_.find_position(sort_key_, entry_, chunk_offset);
  if (cached.chunk_offset > get_position()) restart_at(cached);
  if (is_box_region(entry_.region) &&
      max_run_count_ > kRunsPerCellCost * (kMaxChunkBytes / grid_.cell_bytes)) {
    const uint64_t step_end = get_position() + kMaxStepCellCount * grid_.cell_bytes;
    skip_box_cells(static_cast<uint32_t>(std::min<uint64_t>(step_end, chunk_offset)));
    if (step_end > chunk_offset) return false;
  } else {
    if (run_index_ == slice_.size() && !read_next_slice()) return false;
    if (chunk_offset <= slice_.back().get_end()) return false;
    if (slice_.back().get_end() > get_position()) advance_to(slice_.back().get_end());
    run_index_ = slice_.size();
    position_.list_position = region_.get_position();
  }
  cache_.add_position(sort_key_, entry_, position_);
  return true;
}

bool FragmentCursor::read_next_slice() {
  run_index_ = 0;
  if (region_.read_slice(slice_)) return true;
  slice_.clear();
  return false;
}

void FragmentCursor::advance_to(uint32_t chunk_offset) {
  for (; run_index_ != slice_.size() || read_next_slice(); ++run_index_) {
    const Run& run = slice_[run_index_];
    grid_.count_fragment_bytes(std::max(run.offset, get_position()),
                               std::min(run.get_end(), chunk_offset), position_.fragment_offsets);
    if (run.get_end() >= chunk_offset) break;
  }
  position_.chunk_offset = chunk_offset;
}

void FragmentCursor::restart_at(const Position& position) {
  position_ = position;
  region_ = RegionCursor(entry_.region,
                         {get_position(), static_cast<uint32_t>(kMaxChunkBytes - get_position())},
                         position_.list_position);
  slice_.clear();
  run_index_ = 0;
}

void FragmentCursor::skip_box_cells(uint32_t chunk_offset) {
  Position position = position_;
  RunList runs;
  uint32_t counted_bytes = count_bytes_below(entry_.region, get_position(), runs);
  grid_.visit_cells(
      {{get_position(), chunk_offset - get_position()}}, [&](uint32_t index, const Run& cell) {
        const uint32_t byte_count = count_bytes_below(entry_.region, cell.get_end(), runs);
        position.fragment_offsets[index] += byte_count - counted_bytes;
        counted_bytes = byte_count;
      });
  position.chunk_offset = chunk_offset;
  restart_at(position);
}

}  // namespace epochstore::storage
