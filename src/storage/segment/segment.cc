#include "storage/segment/segment.h"

#include <algorithm>

#include "storage/format/hole_map.h"
#include "storage/format/segment_name.h"

namespace epochstore::storage {

Segment::Segment(StoreContext& context, disk::SegmentInfo segment_info)
    : info(std::move(segment_info)),
      context_(context),
      name_(format_segment_name(info.id(), ContainerId(info.container()), info.batch_epoch())),
      index_copy_(std::make_shared<IndexCopyFile>(
          context, format_segment_name(info.id(), ContainerId(info.container()), info.batch_epoch(),
                                       kIndexCopySuffix))) {
  context.runtime.get_metrics().increment("storage_segment_count");
}

Segment::Segment(const Segment& original, disk::SegmentInfo copy_info)
    : info(std::move(copy_info)),
      context_(original.context_),
      name_(original.get_index_copy().get_name()),
      size_(get_end_offset()) {
  // Caches and cursors tell segments apart by their ids.
  constexpr uint64_t kIndexCopyIdBit = uint64_t{1} << 63;
  info.set_id(info.id() | kIndexCopyIdBit);
}

Segment::~Segment() {
  if (is_index_copy()) return;
  context_.runtime.get_metrics().increment("storage_segment_count", -1);
  if (!context_.on_release) return;
  if (successor_) {
    context_.on_release({.name = name_,
                         .size = new_hole_bytes_,
                         .may_be_needed = true,
                         .punched_segment = std::move(successor_),
                         .container = ContainerId(info.container())});
    return;
  }
  context_.on_release(
      {.segment_id = info.id(),
       .name = name_,
       .size = size_ - hole_bytes_,
       .may_be_needed = was_installed() || (is_durable() && info.batch_epoch() != 0),
       .position = reusable_position,
       .container = ContainerId(info.container()),
       .payload_bytes =
           was_installed() ? round_down(std::min(size_, info.index_offset()), kDiskBlockBytes) : 0,
       .hole_bytes = hole_bytes_});
}

uint64_t Segment::get_end_offset() const {
  return info.directory_offset() + info.directory_size() + info.batch_table_size();
}

std::shared_ptr<Segment> Segment::make_successor(disk::SegmentInfo successor_info) {
  EPOCHSTORE_CHECK(is_durable() && !successor_ && !has_pending_groups());
  new_hole_bytes_ =
      count_hole_bytes(successor_info.holes(), info) - count_hole_bytes(info.holes(), info);
  successor_ = std::make_shared<Segment>(context_, std::move(successor_info));
  successor_->index_copy_ = index_copy_;
  successor_->state_ = State::kInstalled;
  successor_->size_ = size_;
  successor_->hole_bytes_ = hole_bytes_ + new_hole_bytes_;
  return successor_;
}

void Segment::release_holes() {
  if (info.holes().empty() || size_ < info.index_offset()) return;
  hole_bytes_ = count_hole_bytes(info.holes(), info);
  context_.on_release({.name = name_,
                       .size = hole_bytes_,
                       .may_be_needed = true,
                       .punched_segment = shared_from_this(),
                       .container = ContainerId(info.container())});
}

void Segment::restore_hole_bytes(uint64_t byte_count) {
  EPOCHSTORE_CHECK(byte_count <= hole_bytes_);
  hole_bytes_ -= byte_count;
  if (successor_) successor_->restore_hole_bytes(byte_count);
}

void Segment::mark_installed() {
  EPOCHSTORE_CHECK(is_durable());
  state_ = State::kInstalled;
}

void Segment::remove_pending_group() {
  EPOCHSTORE_CHECK(has_pending_groups());
  --pending_group_count_;
}

void Segment::set_size(uint64_t size) {
  context_.space.record_resize(std::exchange(size_, size), size);
}

uint64_t estimate_group_peer_bytes(const SegmentList& segments) {
  uint64_t byte_count = 0;
  for (const auto& segment : segments) {
    byte_count += segment->info.peer_bytes() / std::max<uint32_t>(segment->info.group_count(), 1);
  }
  return byte_count;
}

uint64_t estimate_group_bytes(const SegmentList& segments) {
  uint64_t byte_count = 0;
  for (const auto& segment : segments) {
    byte_count += segment->get_stored_bytes() / std::max(1U, segment->info.group_count());
  }
  return byte_count;
}

}  // namespace epochstore::storage
