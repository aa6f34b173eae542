#include "storage/salvage/gap_finder.h"

#include <algorithm>

namespace epochstore::storage {
namespace {

// Sorts after every key of the object or group with this `prefix`.
std::string make_upper_bound(std::string prefix) {
  prefix.resize(kObjectPrefixBytes + kMaxKeyBytes + 1, '\xff');
  return prefix;
}

Gap make_segment_gap(const Segment& segment, SortKeyRange keys) {
  return {std::move(keys),
          {segment.info.min_epoch(), segment.get_max_epoch()},
          std::min(segment.info.min_epoch(), segment.get_min_source_epoch())};
}

}  // namespace

GapFinder::GapFinder(ReplicaReader& source, const PendingBatches& pending,
                     const SalvageRequest& request)
    : source_(source),
      all_keys_{make_sort_key(source.id.group, {}),
                make_upper_bound(make_group_prefix(source.id.group))},
      segments_(source.replica.segments) {
  const EpochNumber installed_through = source.replica.state.installed_through;
  if (installed_through < request.digest_floor) {
    missing_commits_.push_back(
        {std::max(installed_through + 1, request.first_missed_epoch), request.digest_floor});
  }
  // The pending batches of a committed epoch above a missing one can be its last copy.
  for (const auto& [epoch, digest] : request.commit_digests) {
    if (epoch <= installed_through) continue;
    if (const auto segments = pending.find_salvageable_segments(source.id, epoch, digest)) {
      segments_.insert(segments_.end(), segments->begin(), segments->end());
    } else {
      missing_commits_.push_back({epoch, epoch});
    }
  }
  std::ranges::reverse(missing_commits_);
}

Task<std::shared_ptr<Segment>> GapFinder::open_index_copy(const Segment& segment) {
  if (segment.is_index_copy()) co_return nullptr;
  const Result<std::shared_ptr<Segment>> copy = co_await source_.reader.open_index_copy(segment);
  co_return copy.is_ok() ? *copy : nullptr;
}

Task<bool> GapFinder::use_copied_block(int block_index) {
  std::shared_ptr<Segment> copy = index_copy_;
  if (!copy) copy = co_await open_index_copy(*segments_[checked_segment_count_]);
  if (!copy) co_return false;
  const auto directory = co_await source_.reader.load_directory(*copy);
  if (!directory.is_ok()) co_return false;
  const Result<Buffer> block =
      co_await source_.reader.load_block(*copy, (*directory)->get_block(block_index));
  if (!block.is_ok()) co_return false;
  if (!std::exchange(index_copy_, copy)) {
    segments_.insert(segments_.begin() + static_cast<ptrdiff_t>(checked_segment_count_++), copy);
    for (int index = 0; index < (*directory)->get_block_count(); ++index) {
      skipped_blocks_.emplace(copy->info.id(), index);
    }
  }
  skipped_blocks_.erase({copy->info.id(), block_index});
  co_return true;
}

Task<std::optional<Gap>> GapFinder::run_step() {
  if (!missing_commits_.empty()) {
    const EpochRange epochs = missing_commits_.back();
    missing_commits_.pop_back();
    co_return Gap{all_keys_, epochs, epochs.first};
  }
  const Segment& segment = *segments_[checked_segment_count_];
  const auto loaded = co_await source_.watch_for_damage(source_.reader.load_directory(segment));
  if (!loaded.is_ok()) {
    // The directory can become unreadable between two steps, so the segment starts again.
    checked_block_count_ = 0;
    if (const std::shared_ptr<Segment> copy = std::exchange(index_copy_, {})) {
      segments_.erase(segments_.begin() + static_cast<ptrdiff_t>(--checked_segment_count_));
      std::erase_if(skipped_blocks_,
                    [&](const auto& block) { return block.first == copy->info.id(); });
    }
    if (std::shared_ptr<Segment> copy = co_await open_index_copy(segment)) {
      replaced_segments_.push_back(std::exchange(segments_[checked_segment_count_], copy));
      co_return std::nullopt;
    }
    Gap gap = make_segment_gap(segment, all_keys_);
    segments_.erase(segments_.begin() + static_cast<ptrdiff_t>(checked_segment_count_));
    co_return gap;
  }
  const IndexDirectory& directory = **loaded;
  const int index = directory.find_block(all_keys_.first) + checked_block_count_++;
  const std::string_view previous_key =
      index == 0 ? std::string_view() : directory.get_block(index - 1).last_key;
  if (index == directory.get_block_count() || previous_key > all_keys_.last) {
    ++checked_segment_count_;
    checked_block_count_ = 0;
    index_copy_.reset();
    co_return std::nullopt;
  }
  const IndexDirectory::Block& block = directory.get_block(index);
  const Result<Buffer> bytes =
      co_await source_.watch_for_damage(source_.reader.load_block(segment, block));
  if (bytes.is_ok()) co_return std::nullopt;
  skipped_blocks_.emplace(segment.info.id(), index);
  if (co_await use_copied_block(index)) co_return std::nullopt;
  SortKeyRange keys{std::max(all_keys_.first, std::string(previous_key)),
                    std::min(all_keys_.last, std::string(block.last_key))};
  // An erasing record in the block would affect all keys of its object.
  if (segment.info.has_object_range_tombstones()) {
    keys.last = make_upper_bound(keys.last.substr(0, kObjectPrefixBytes));
  }
  co_return make_segment_gap(segment, std::move(keys));
}

}  // namespace epochstore::storage
