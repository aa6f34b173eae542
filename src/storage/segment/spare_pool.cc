#include "storage/segment/spare_pool.h"

#include <algorithm>

#include "storage/segment/segment.h"

namespace epochstore::storage {

bool SparePool::is_needed() const {
  return context_.runtime.get_time() <
             context_.last_append_time + context_.options.spare_file_retention &&
         context_.get_available_bytes() > context_.max_capacity_bytes / 4 + byte_count_;
}

// The next checkpoint is unlikely to need more than all retained ones take.
bool SparePool::is_full() const {
  constexpr size_t kMinFileCount = 16;
  return files_.size() + tails_.size() >= kMinFileCount && byte_count_ >= context_.used_bytes;
}

bool SparePool::is_expiring() const {
  constexpr auto kMaxExpiryDelay = std::chrono::seconds(10);
  return byte_count_ != 0 && context_.last_append_time + context_.options.spare_file_retention <
                                 context_.runtime.get_time() + kMaxExpiryDelay;
}

Task<bool> SparePool::add_file(const ReleasedFile& file) {
  const uint64_t size = file.size + file.tail_bytes;
  std::optional<disk::SegmentInfo> previous_info = parse_segment_name(file.name);
  // An unfinished segment may still have writes in flight, which would damage its successor.
  if (!has_capacity() || !file.may_be_needed || file.has_holes || !previous_info ||
      size < context_.options.segment_bytes / 256) {
    co_return false;
  }
  // A restart deletes a file of this name, since no manifest lists it.
  disk::SegmentInfo info;
  info.set_id(context_.next_segment_id++);
  File spare{format_segment_name(info), size, *std::move(previous_info)};
  if (!(co_await context_.disk.rename_file(file.name, spare.name)).is_ok()) co_return false;
  files_.push_back(std::move(spare));
  byte_count_ += size;
  context_.count_event("storage_recycled_segments_total");
  co_return true;
}

std::optional<SparePool::File> SparePool::take_file(const disk::SegmentInfo& info,
                                                    uint64_t expected_bytes) {
  constexpr uint64_t kMaxSizeRatio = 2;
  // The scan after a crash tells old batches from new ones only by their container and epoch.
  const auto is_safe = [&](const File& file) {
    return info.batch_epoch() == 0 || file.previous_info.batch_epoch() != info.batch_epoch() ||
           file.previous_info.container() != info.container();
  };
  const uint64_t target_bytes = expected_bytes != 0 ? expected_bytes : UINT64_MAX;
  const auto position = std::ranges::min_element(files_, {}, [&](const File& file) {
    return std::pair(!is_safe(file),
                     std::max(file.size, target_bytes) - std::min(file.size, target_bytes));
  });
  if (position == files_.end() || !is_safe(*position)) return std::nullopt;
  // A far larger file is left for a larger segment, unless it keeps other files out of the pool.
  if (position->size / kMaxSizeRatio > target_bytes && !is_full()) return std::nullopt;
  File file = std::move(*position);
  files_.erase(position);
  byte_count_ -= file.size;
  return file;
}

void SparePool::release_file(File file) {
  context_.used_bytes += file.size;
  context_.on_release({.name = std::move(file.name), .size = file.size});
}

void SparePool::add_tail(Segment& segment, uint64_t byte_count, Time expiry_time) {
  if (byte_count == 0) return;
  tails_[segment.info.id()] = {&segment, byte_count, expiry_time};
  byte_count_ += byte_count;
}

void SparePool::move_tail(Segment& successor) {
  const auto position = tails_.find(successor.info.id());
  if (position != tails_.end()) position->second.segment = &successor;
}

uint64_t SparePool::remove_tail(const Segment& segment) {
  const auto position = tails_.find(segment.info.id());
  // A successor has the same id.
  if (position == tails_.end() || position->second.segment != &segment) return 0;
  const uint64_t byte_count = tails_.extract(position).mapped().byte_count;
  byte_count_ -= byte_count;
  return byte_count;
}

Task<> SparePool::release_unneeded_space() {
  if (!is_needed()) {
    for (File& file : std::exchange(files_, {})) {
      byte_count_ -= file.size;
      release_file(std::move(file));
    }
  }
  // The tails of long-lived segments must not keep whole files out of the pool.
  const auto is_unneeded = [this](const auto& entry) {
    return entry.second.expiry_time <= context_.runtime.get_time() || !has_capacity();
  };
  for (auto tail = std::ranges::find_if(tails_, is_unneeded); tail != tails_.end();
       tail = std::ranges::find_if(tails_, is_unneeded)) {
    // The reference keeps the file from being recycled before it is truncated.
    const std::shared_ptr<Segment> segment = tail->second.segment->shared_from_this();
    const uint64_t tail_bytes = tails_.extract(tail).mapped().byte_count;
    // After a failure, the tail is freed with the file.
    std::ignore = co_await context_.disk.resize_file(segment->get_name(), segment->get_size());
    byte_count_ -= tail_bytes;
    context_.count_event("storage_trimmed_segments_total");
  }
}

}  // namespace epochstore::storage
