#include "storage/segment/segment.h"

#include <algorithm>
#include <charconv>

#include "storage/format/hole_map.h"

namespace epochstore::storage {
namespace {

uint64_t subtract_saturating(uint64_t left, uint64_t right) { return left - std::min(left, right); }

}  // namespace

uint64_t StoreContext::get_capacity_bytes() const {
  return options.capacity_bytes == 0 ? file_system_bytes
                                     : std::min(options.capacity_bytes, file_system_bytes);
}

uint64_t StoreContext::get_free_bytes() const {
  return subtract_saturating(get_capacity_bytes(), used_bytes);
}

uint64_t StoreContext::get_reserve_bytes() const {
  constexpr uint64_t kMinReserveBytes = 16 * kDiskBlockBytes;
  return std::max(kMinReserveBytes, std::min(get_capacity_bytes() / 8, 2 * options.segment_bytes));
}

uint64_t StoreContext::get_available_bytes() const {
  return subtract_saturating(get_free_bytes(), get_reserve_bytes());
}

uint64_t StoreContext::get_usable_bytes() const {
  uint64_t byte_count = file_system_bytes + spare_pool.get_byte_count();
  if (options.capacity_bytes != 0) byte_count = std::min(byte_count, options.capacity_bytes);
  return subtract_saturating(byte_count, get_reserve_bytes());
}

Task<> StoreContext::measure_space() {
  const Result<DiskSpace> space = co_await disk.get_space();
  if (space.is_ok()) {
    file_system_bytes = space->available_bytes + subtract_saturating(used_bytes, buffered_bytes);
    max_capacity_bytes = std::max(max_capacity_bytes, get_capacity_bytes());
  }
}

Segment::Segment(StoreContext& context, disk::SegmentInfo segment_info)
    : info(std::move(segment_info)), context_(context), name_(format_segment_name(info)) {
  context.runtime.get_metrics().increment("storage_segment_count");
}

Segment::~Segment() {
  context_.runtime.get_metrics().increment("storage_segment_count", -1);
  const uint64_t tail_bytes = context_.spare_pool.remove_tail(*this);
  if (!context_.on_release) return;
  if (successor_) {
    context_.on_release({.name = name_,
                         .size = new_hole_bytes_,
                         .may_be_needed = true,
                         .punched_segment = std::move(successor_)});
    return;
  }
  context_.on_release({info.id(), name_, size_ - hole_bytes_,
                       was_installed || (is_durable && info.batch_epoch() != 0),
                       !info.holes().empty(), tail_bytes});
}

uint64_t Segment::get_end_offset() const {
  return info.directory_offset() + info.directory_size() + info.batch_table_size();
}

std::shared_ptr<Segment> Segment::make_successor(std::string hole_map) {
  new_hole_bytes_ = count_hole_bytes(hole_map, info) - count_hole_bytes(info.holes(), info);
  successor_ = std::make_shared<Segment>(context_, info);
  successor_->info.set_holes(std::move(hole_map));
  successor_->is_durable = successor_->was_installed = true;
  successor_->size_ = size_;
  successor_->hole_bytes_ = hole_bytes_ + new_hole_bytes_;
  context_.spare_pool.move_tail(*successor_);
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
  hole_bytes_ -= byte_count;
  if (successor_) successor_->restore_hole_bytes(byte_count);
}

void Segment::set_size(uint64_t size) { context_.used_bytes += size - std::exchange(size_, size); }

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
