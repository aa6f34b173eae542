#include "storage/read/windowed_cursor.h"

#include "common/error.h"
#include "storage/read/chunk_overlay.h"

namespace epochstore::storage {
namespace {

// Windows start at multiples of this. A wider update does not count, since division would not help.
constexpr uint32_t kBucketBytes = 4096;
constexpr size_t kStepVersionCount = 1024;
// The order key of every so many updates is a candidate for the boundary of a page.
constexpr size_t kSampleInterval = 256;

// Returns nothing if `entry` is not a chunk update that can overlap `range`.
std::optional<RegionBounds> find_bounds(const Entry& entry, Run range) {
  if (!updates_chunk(entry.kind)) return std::nullopt;
  const Result<RegionBounds> bounds = get_region_bounds(entry.region);
  if (!bounds.is_ok() || bounds->begin >= range.get_end() || bounds->end <= range.offset) {
    return std::nullopt;
  }
  return *bounds;
}

// Extends is_superseded_by() to updates whose bytes in a window are covered by several later ones
// of the same rank and epoch. As there, a kPunch does not supersede a kWrite.
class SupersededUpdateFilter {
 public:
  explicit SupersededUpdateFilter(Run window) : window_(window) {}

  // Returns false if the entries added before supersede `entry`.
  bool add_entry(const Entry& entry) {
    if ((entry.kind != RecordKind::kWrite && entry.kind != RecordKind::kPunch) ||
        estimate_run_count(entry.region) > kMaxRunCount || !decode_region(entry.region, runs_)) {
      return true;
    }
    const OrderKey previous_order = std::exchange(order_, entry.order);
    if (!coverage_ || order_.epoch != previous_order.epoch || order_.rank != previous_order.rank ||
        order_.sequence >= previous_order.sequence) {
      coverage_.emplace(ByteSet(window_), ByteSet(window_));
    }
    const bool updates_new_bytes = extend_set(coverage_->updated_bytes);
    return entry.kind == RecordKind::kWrite ? extend_set(coverage_->written_bytes)
                                            : updates_new_bytes;
  }

  // Returns the WorkSlicer cost since the last call.
  uint64_t take_cost() { return std::exchange(cost_, 0); }

 private:
  // ChunkOverlay expands a larger region only once, however often it is repeated.
  static constexpr size_t kMaxRunCount = 512;

  struct Coverage {
    ByteSet written_bytes;
    ByteSet updated_bytes;  // Written or punched.
  };

  // Adds `runs_` to `bytes`, and returns whether the set has grown.
  bool extend_set(ByteSet& bytes) {
    const uint64_t previous_byte_count = bytes.get_byte_count();
    bytes.add_runs(runs_);
    cost_ += bytes.take_step_count() * kRunWorkCost;
    return bytes.get_byte_count() != previous_byte_count;
  }

  const Run window_;
  OrderKey order_;                    // Of the last update.
  std::optional<Coverage> coverage_;  // By the updates of that rank and epoch.
  RunList runs_;
  uint64_t cost_ = 0;
};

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
  size_t update_count = 0;
  size_t wide_count = 0;
  bool has_other_versions = false;
  std::vector<OrderKey> sampled_orders;
  while (true) {
    for (const Entry& entry : versions.entries) {
      has_other_versions |= !updates_chunk(entry.kind);
      const std::optional<RegionBounds> bounds = find_bounds(entry, chunk_range_);
      if (!bounds) continue;
      if (++update_count % kSampleInterval == 0) sampled_orders.push_back(entry.order);
      begin = std::min(begin, std::max(bounds->begin, chunk_range_.offset));
      end = std::max(end, std::min(bounds->end, chunk_range_.get_end()));
      ++(bounds->end - bounds->begin > kBucketBytes
             ? wide_count
             : counts[std::max(bounds->begin, chunk_range_.offset) / kBucketBytes]);
    }
    if (!versions.is_incomplete) break;
    if (slicer_.add_cost(versions.entries.size() * WorkSlicer::kEntryCost / 2)) {
      co_await slicer_.start_next_slice();
    }
    CO_RETURN_IF_ERROR(co_await cursor_.read_next(versions, kStepVersionCount));
  }
  enclosing_run_ = {begin, std::max(begin, end) - begin};
  // Other versions belong to the first result, where they would break the order of the pages.
  if (allows_pages_ && !has_other_versions &&
      wide_count + std::ranges::max(counts) > max_version_count_) {
    plan_pages(std::move(sampled_orders));
    co_return Status();
  }

  uint32_t window_offset = chunk_range_.offset;
  size_t window_count = 0;
  for (uint32_t offset = 0; const size_t count : counts) {
    if (count != 0 && window_count != 0 && window_count + count > max_version_count_) {
      windows_.push_back({{window_offset, offset - window_offset}});
      window_offset = offset;
      window_count = 0;
    }
    window_count += count;
    offset += kBucketBytes;
  }
  windows_.push_back({{window_offset, chunk_range_.get_end() - window_offset}});
  co_return Status();
}

void WindowedCursor::plan_pages(std::vector<OrderKey> sampled_orders) {
  std::ranges::sort(sampled_orders, std::greater());
  const size_t page_sample_count = std::max<size_t>(max_version_count_ / kSampleInterval, 1);
  for (size_t count = page_sample_count; count <= sampled_orders.size();
       count += page_sample_count) {
    windows_.push_back({chunk_range_, sampled_orders[count - 1]});
  }
  windows_.push_back({chunk_range_});
}

bool WindowedCursor::is_in_page(const OrderKey& order) const {
  return order >= windows_[window_index_].min_order &&
         (!is_further_page() || order < windows_[window_index_ - 1].min_order);
}

Task<Status> WindowedCursor::read_window(KeyVersions& versions) {
  versions.sort_key = sort_key_;
  versions.entries.clear();
  versions.blocks.clear();
  versions.is_incomplete = false;
  VersionCursor cursor(reader_, segments_, {sort_key_, sort_key_, pattern_, skipped_blocks_},
                       epochs_);
  SupersededUpdateFilter filter(get_window());
  KeyVersions step;
  do {
    CO_RETURN_IF_ERROR(co_await cursor.read_next(step, kStepVersionCount));
    const size_t entry_count = versions.entries.size();
    for (const Entry& entry : step.entries) {
      if (updates_chunk(entry.kind) ? !find_bounds(entry, get_window()) : !is_first_window()) {
        continue;
      }
      if (!is_in_page(entry.order)) continue;
      // No division by offset separates updates that overlap.
      if (versions.entries.size() < max_version_count_ || filter.add_entry(entry)) {
        versions.entries.push_back(entry);
      }
      if (slicer_.add_cost(filter.take_cost())) co_await slicer_.start_next_slice();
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
