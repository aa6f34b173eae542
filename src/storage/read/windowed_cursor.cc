#include "storage/read/windowed_cursor.h"

#include "common/error.h"

namespace epochstore::storage {
namespace {

// Windows start at multiples of this. A wider update does not count, since division would not help.
constexpr uint32_t kBucketBytes = 4096;
constexpr size_t kStepVersionCount = 1024;

// Returns nothing if `entry` is not a chunk update that can overlap `range`.
std::optional<RegionBounds> find_bounds(const Entry& entry, Run range) {
  if (!updates_chunk(entry.kind)) return std::nullopt;
  const Result<RegionBounds> bounds = get_region_bounds(entry.region);
  if (!bounds.is_ok() || bounds->begin >= range.get_end() || bounds->end <= range.offset) {
    return std::nullopt;
  }
  return *bounds;
}

}  // namespace

Task<Result<bool>> WindowedCursor::read_next(KeyVersions& versions) {
  if (!is_last_window()) {
    ++window_index_;
  } else {
    windows_.clear();
    window_index_ = 0;
    const Result<bool> has_key = co_await cursor_.read_next(versions, max_version_count_);
    if (!has_key.is_ok() || !versions.is_incomplete) co_return has_key;
    CO_RETURN_IF_ERROR(co_await plan_windows(versions));
  }
  CO_RETURN_IF_ERROR(co_await read_window(versions));
  co_return true;
}

Task<Status> WindowedCursor::plan_windows(KeyVersions& versions) {
  sort_key_ = versions.sort_key;
  std::vector<size_t> counts(kMaxChunkBytes / kBucketBytes);
  uint32_t begin = chunk_range_.get_end();
  uint32_t end = chunk_range_.offset;
  while (true) {
    for (const Entry& entry : versions.entries) {
      const std::optional<RegionBounds> bounds = find_bounds(entry, chunk_range_);
      if (!bounds) continue;
      begin = std::min(begin, std::max(bounds->begin, chunk_range_.offset));
      end = std::max(end, std::min(bounds->end, chunk_range_.get_end()));
      if (bounds->end - bounds->begin > kBucketBytes) continue;
      ++counts[std::max(bounds->begin, chunk_range_.offset) / kBucketBytes];
    }
    if (!versions.is_incomplete) break;
    if (slicer_.add_cost(versions.entries.size() * WorkSlicer::kEntryCost / 2)) {
      co_await slicer_.start_next_slice();
    }
    CO_RETURN_IF_ERROR(co_await cursor_.read_next(versions, kStepVersionCount));
  }
  enclosing_run_ = {begin, std::max(begin, end) - begin};

  uint32_t window_offset = chunk_range_.offset;
  size_t window_count = 0;
  for (uint32_t offset = 0; const size_t count : counts) {
    if (count != 0 && window_count != 0 && window_count + count > max_version_count_) {
      windows_.push_back({window_offset, offset - window_offset});
      window_offset = offset;
      window_count = 0;
    }
    window_count += count;
    offset += kBucketBytes;
  }
  windows_.push_back({window_offset, chunk_range_.get_end() - window_offset});
  co_return Status();
}

Task<Status> WindowedCursor::read_window(KeyVersions& versions) {
  versions.sort_key = sort_key_;
  versions.entries.clear();
  versions.blocks.clear();
  versions.is_incomplete = false;
  VersionCursor cursor(reader_, segments_, {sort_key_, sort_key_, pattern_, skipped_blocks_},
                       epochs_);
  KeyVersions step;
  do {
    CO_RETURN_IF_ERROR(co_await cursor.read_next(step, kStepVersionCount));
    const size_t entry_count = versions.entries.size();
    for (const Entry& entry : step.entries) {
      if (updates_chunk(entry.kind) ? find_bounds(entry, get_window()).has_value()
                                    : is_first_window()) {
        versions.entries.push_back(entry);
      }
    }
    if (versions.entries.size() != entry_count) {
      versions.blocks.insert(versions.blocks.end(), step.blocks.begin(), step.blocks.end());
    }
    if (slicer_.add_cost(kStepVersionCount * WorkSlicer::kEntryCost / 2)) {
      co_await slicer_.start_next_slice();
    }
  } while (step.is_incomplete);
  sort_versions(versions.entries);
  co_return Status();
}

}  // namespace epochstore::storage
