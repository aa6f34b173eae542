#include "storage/segment/segment.h"

#include <algorithm>
#include <charconv>

#include "storage/format/hole_map.h"

namespace epochstore::storage {

Segment::Segment(StoreContext& context, disk::SegmentInfo segment_info)
    : info(std::move(segment_info)), context_(context), name_(format_segment_name(info)) {
  context.runtime.get_metrics().increment("storage_segment_count");
}

Segment::~Segment() {
  context_.runtime.get_metrics().increment("storage_segment_count", -1);
  if (!context_.on_release) return;
  if (successor_) {
    context_.on_release({.name = name_,
                         .size = new_hole_bytes_,
                         .may_be_needed = true,
                         .punched_segment = std::move(successor_)});
    return;
  }
  context_.on_release({info.id(), name_, size_ - hole_bytes_,
                       was_installed() || (is_durable() && info.batch_epoch() != 0)});
}

uint64_t Segment::get_end_offset() const {
  return info.directory_offset() + info.directory_size() + info.batch_table_size();
}

std::shared_ptr<Segment> Segment::make_successor(std::string hole_map) {
  EPOCHSTORE_CHECK(is_durable() && !successor_ && !has_pending_groups());
  new_hole_bytes_ = count_hole_bytes(hole_map, info) - count_hole_bytes(info.holes(), info);
  successor_ = std::make_shared<Segment>(context_, info);
  successor_->info.set_holes(std::move(hole_map));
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
                       .punched_segment = shared_from_this()});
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

std::string format_segment_name(const disk::SegmentInfo& info) {
  return fmt::format("{}-{}-{}.segment", info.id(), info.container(), info.batch_epoch());
}

std::optional<disk::SegmentInfo> parse_segment_name(const std::string& name) {
  const char* position = name.data();
  const char* const end = position + name.size();
  const auto parse_number = [&] {
    uint64_t number = 0;
    position = std::from_chars(position, end, number).ptr;
    if (position != end) ++position;
    return number;
  };
  disk::SegmentInfo info;
  info.set_id(parse_number());
  info.set_container(parse_number());
  info.set_batch_epoch(parse_number());
  return format_segment_name(info) == name ? std::optional(info) : std::nullopt;
}

}  // namespace epochstore::storage
