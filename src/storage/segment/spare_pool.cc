#include "storage/segment/spare_pool.h"

#include "common/lookup.h"
#include "storage/format/segment_name.h"

namespace epochstore::storage {
namespace {

// In a longer pause between checkpoints, deletions delay no write.
constexpr auto kRetention = std::chrono::seconds(1);
// Other stores or programs can fill the file system quickly.
constexpr auto kPollInterval = std::chrono::milliseconds(200);

}  // namespace

bool SparePool::is_large_enough(uint64_t segment_bytes) const {
  return segment_bytes >= options_.segment_bytes / 256;
}

// The current capacity would be no measure: it shrinks as other stores fill the same file system.
bool SparePool::has_free_space() const {
  return space_.get_available_bytes() > space_.get_max_capacity_bytes() / 4;
}

void SparePool::record_write(ContainerId container, uint64_t segment_bytes) {
  if (!is_large_enough(segment_bytes)) return;
  containers_[container].last_write_time = runtime_.get_time();
  if (!std::exchange(is_polling_, true)) tasks_.spawn(release_unneeded_files());
}

bool SparePool::needs_file(const SegmentPosition& position) const {
  const Container* const state = find_or_null(containers_, position.container);
  return state != nullptr && !state->files.contains(position.index) && has_free_space();
}

Task<bool> SparePool::add_file(const ReleasedFile& file) {
  if (!file.position || !is_large_enough(file.size) || !needs_file(*file.position)) co_return false;
  const SegmentPosition position = *file.position;
  // A restart deletes an unlisted segment with epoch 0, and does not scan it.
  ReleasedFile spare{file.segment_id, format_segment_name(file.segment_id, position.container, 0),
                     file.size};
  if (!(co_await disk_.rename_file(file.name, spare.name)).is_ok()) co_return false;
  if (needs_file(position)) {
    containers_.at(position.container).files[position.index] = {position.epoch, std::move(spare)};
    ++file_count_;
  } else {
    on_release_(std::move(spare));
  }
  co_return true;
}

std::optional<ReleasedFile> SparePool::take_file(const SegmentPosition& position) {
  Container* const state = find_or_null(containers_, position.container);
  const SpareFile* const spare =
      state != nullptr ? find_or_null(state->files, position.index) : nullptr;
  if (spare == nullptr || spare->epoch >= position.epoch) return std::nullopt;
  --file_count_;
  return std::move(state->files.extract(position.index).mapped().file);
}

Task<> SparePool::release_unneeded_files() {
  while (!containers_.empty()) {
    co_await runtime_.sleep_for(kPollInterval);
    if (!is_empty()) co_await space_.measure_file_system();
    for (auto entry = containers_.begin(); entry != containers_.end();) {
      Container& state = entry->second;
      if (has_free_space() && runtime_.get_time() < state.last_write_time + kRetention) {
        ++entry;
        continue;
      }
      for (auto& [index, spare] : state.files) on_release_(std::move(spare.file));
      file_count_ -= state.files.size();
      entry = containers_.erase(entry);
    }
  }
  is_polling_ = false;
}

}  // namespace epochstore::storage
