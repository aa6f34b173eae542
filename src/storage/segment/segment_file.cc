#include "storage/segment/segment_file.h"

#include <algorithm>
#include <bit>

#include "common/error.h"

namespace epochstore::storage {
namespace {

constexpr size_t kMinStagingBytes = size_t{16} << 10;
constexpr size_t kMaxWriteBytes = size_t{1} << 20;
constexpr size_t kMaxWorkerCount = 4;
constexpr uint64_t kMaxPreallocationBytes = uint64_t{64} << 20;
constexpr size_t kMaxBackgroundBufferedBytes = size_t{4} << 20;
// Staged bytes are written after this long, so that little is left for the flush at seal.
constexpr auto kStagingDelay = std::chrono::milliseconds(100);

std::shared_ptr<Segment> make_segment(StoreContext& context, SegmentPosition position) {
  disk::SegmentInfo info;
  info.set_id(context.segment_ids.allocate_id());
  info.set_container(position.container.value);
  info.set_batch_epoch(position.epoch);
  return std::make_shared<Segment>(context, std::move(info));
}

}  // namespace

SegmentFile::SegmentFile(StoreContext& context, SegmentPosition position, IoClass io_class)
    : context_(context),
      segment_(make_segment(context, position)),
      io_class_(io_class),
      position_(position),
      write_limit_(std::min<uint64_t>(kMaxWriteBytes, context.options.segment_bytes / 4)),
      preallocation_(context.space, [this] {
        if (!is_allocating_ && !is_finishing_) tasks_.spawn(release_preallocation());
      }) {
  ++context_.open_segment_count;
  tasks_.spawn(create_file());
}

SegmentFile::~SegmentFile() {
  --context_.open_segment_count;
  context_.space.remove_buffered_bytes(io_class_, buffered_bytes_);
  if (buffered_bytes_ != 0 && context_.on_drain) context_.on_drain();
}

// An epoch's first segment starts before the previous commit has freed any file, so it reuses one
// that has waited for a whole epoch. A short one keeps that space small
// (journal/design/spare-space.md).
uint64_t SegmentFile::get_target_bytes() const {
  const bool is_first = position_.epoch != 0 && position_.index == 0;
  return std::min(context_.options.segment_bytes / (is_first ? 4 : 1),
                  context_.get_max_segment_bytes());
}

void SegmentFile::append_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    if (staging_.empty()) {
      // The buffer grows with the file, so that a small epoch stays cheap.
      const size_t share_bytes =
          context_.memory.get_capacity_bytes() / 8 / context_.open_segment_count;
      staging_ = context_.runtime.get_buffer_pool().allocate_aligned(
          std::clamp(round_up(std::min(size_ + bytes.size(), share_bytes), kDiskBlockBytes),
                     kMinStagingBytes, kMaxWriteBytes));
      staging_charge_.set_size(staging_.size());
    }
    const size_t count = std::min(bytes.size(), staging_.size() - staged_bytes_);
    std::copy_n(bytes.data(), count, staging_.data() + staged_bytes_);
    bytes.remove_prefix(count);
    staged_bytes_ += count;
    size_ += count;
    if (staged_bytes_ == staging_.size()) submit_whole_blocks();
  }
  set_allocated_bytes(allocated_bytes_);
  segment_->set_size(round_up(size_, kDiskBlockBytes));
  if (next_write_.size + staged_bytes_ >= kDiskBlockBytes && !staging_timer_) {
    staging_timer_ = context_.runtime.start_timer(kStagingDelay, [this] { submit_whole_blocks(); });
  }
}

void SegmentFile::append_without_copy(const Buffer& bytes) {
  EPOCHSTORE_CHECK(bytes.get_block_offset() == size_ % kDiskBlockBytes);
  const size_t head_bytes = std::min(bytes.size(), round_up(size_, kDiskBlockBytes) - size_);
  const size_t block_bytes = round_down(bytes.size() - head_bytes, kDiskBlockBytes);
  append_bytes(bytes.view().substr(0, head_bytes));
  add_staged_blocks();
  size_ += block_bytes;  // First, because add_blocks() starts writes, which allocate from it.
  add_blocks(bytes.slice(head_bytes, block_bytes));
  append_bytes(bytes.view().substr(head_bytes + block_bytes));
  context_.runtime.get_metrics().increment("storage_zero_copy_bytes_total",
                                           static_cast<double>(block_bytes));
}

void SegmentFile::add_blocks(Buffer blocks) {
  while (!blocks.empty()) {
    const size_t count = std::min(blocks.size(), kMaxWriteBytes - next_write_.size);
    next_write_.data.push_back(blocks.slice(0, count));
    next_write_.size += count;
    blocks = blocks.slice(count, blocks.size() - count);
    if (next_write_.size == kMaxWriteBytes) submit_write();
  }
}

void SegmentFile::add_staged_blocks() {
  const size_t count = round_down(staged_bytes_, kDiskBlockBytes);
  const Buffer blocks = staging_.slice(0, count);
  staging_ = count == staging_.size() ? Buffer() : staging_.slice(count, staging_.size() - count);
  staged_bytes_ -= count;
  add_blocks(blocks);
}

void SegmentFile::submit_write() {
  staging_timer_.reset();
  const size_t size = next_write_.size;
  if (size == 0) return;
  waiting_writes_.push_back(std::exchange(next_write_, {.offset = next_write_.offset + size}));
  buffered_bytes_ += size;
  context_.space.add_buffered_bytes(io_class_, size);
  if (is_created_ && worker_count_ < kMaxWorkerCount) tasks_.spawn(run_writes());
}

void SegmentFile::submit_whole_blocks() {
  add_staged_blocks();
  submit_write();
}

// Waiters resume from a timer, since they may destroy this file and with it the calling task.
void SegmentFile::record_result(const Status& status) {
  if (status_.is_ok()) status_ = status;
  if (progress_timer_) return;
  progress_timer_ = context_.runtime.start_timer({}, [this] {
    progress_timer_.reset();
    progress_.notify_all();
  });
}

Task<bool> SegmentFile::reuse_spare_file() {
  std::optional<ReleasedFile> spare = context_.spare_pool.take_file(position_);
  if (!spare) co_return false;
  // Like preallocated blocks, the file's blocks count as the segment grows into them.
  context_.space.record_release(spare->size);
  if (!(co_await context_.disk.rename_file(spare->name, segment_->get_name())).is_ok()) {
    context_.space.record_resize(0, spare->size);
    context_.on_release(*std::move(spare));
    co_return false;
  }
  write_limit_ = spare_file_bytes_ = spare->size;
  set_allocated_bytes(spare->size);
  context_.count_event("storage_reused_files_total");
  co_return true;
}

Task<> SegmentFile::create_file() {
  if (!co_await reuse_spare_file()) {
    record_result(co_await context_.disk.create_file(segment_->get_name()));
  }
  is_created_ = true;
  while (worker_count_ < kMaxWorkerCount && !waiting_writes_.empty()) tasks_.spawn(run_writes());
  record_result(co_await context_.disk.sync_directory());
  is_name_durable_ = true;
}

uint64_t SegmentFile::choose_allocation_limit() const {
  // A full segment only adds its index.
  if (size_ >= get_target_bytes()) return round_up(size_, kDiskBlockBytes);
  const uint64_t step_bytes =
      std::min({7 * size_, kMaxPreallocationBytes, context_.options.segment_bytes,
                context_.space.get_preallocatable_bytes()});
  // Powers of two give aligned extents.
  return round_up(size_, std::bit_floor(std::max<uint64_t>(step_bytes, kDiskBlockBytes)));
}

// ext4 serializes direct writes that extend a file, so all but small files are allocated ahead of
// their writes (journal/design/storage-layout.md).
Task<> SegmentFile::allocate_through(uint64_t end_offset) {
  while (end_offset > write_limit_ && is_allocating_) co_await progress_.wait();
  if (end_offset <= write_limit_) co_return;
  const uint64_t limit = choose_allocation_limit();
  is_allocating_ = is_preallocated_ = true;
  set_allocated_bytes(limit);
  // After a failure, the writes extend the file or report the error.
  if (!(co_await context_.disk.allocate_file(segment_->get_name(), limit)).is_ok()) {
    set_allocated_bytes(0);
  }
  is_allocating_ = false;
  write_limit_ = limit;
  record_result({});
}

void SegmentFile::set_allocated_bytes(uint64_t byte_count) {
  allocated_bytes_ = byte_count;
  preallocation_.set_bytes(subtract_saturating(byte_count, round_up(size_, kDiskBlockBytes)));
}

// The writes in flight end below the new limit, and later ones wait for the truncation.
Task<> SegmentFile::release_preallocation() {
  is_allocating_ = is_preallocated_ = true;
  write_limit_ = round_up(size_, kDiskBlockBytes);
  set_allocated_bytes(0);
  // After a failure, finish() truncates the file.
  std::ignore = co_await context_.disk.resize_file(segment_->get_name(), write_limit_);
  is_allocating_ = false;
  record_result({});
  co_await context_.space.measure_file_system();
}

Task<> SegmentFile::run_writes() {
  ++worker_count_;
  while (!waiting_writes_.empty()) {
    const Write write = std::move(waiting_writes_.front());
    waiting_writes_.pop_front();
    Status status;
    if (!has_failed()) {
      co_await allocate_through(write.offset + write.size);
      status = co_await context_.disk_queue.write_file(io_class_, segment_->get_name(),
                                                       write.offset, write.data);
      context_.written_bytes += static_cast<double>(write.size);
      if (position_.epoch != 0) context_.spare_pool.record_write(position_.container, size_);
    }
    buffered_bytes_ -= write.size;
    context_.space.remove_buffered_bytes(io_class_, write.size);
    context_.on_drain();
    record_result(status);
  }
  --worker_count_;
}

Task<Status> SegmentFile::wait_for_capacity() {
  while (buffered_bytes_ > kMaxBackgroundBufferedBytes) co_await progress_.wait();
  co_return status_;
}

Task<Status> SegmentFile::finish() {
  submit_whole_blocks();
  staging_ = {};
  staging_charge_.set_size(0);
  is_finishing_ = true;
  while (buffered_bytes_ != 0 || !is_created_ || is_allocating_) co_await progress_.wait();
  if (is_preallocated_ && !has_failed()) {
    set_allocated_bytes(0);
    record_result(co_await context_.disk.resize_file(segment_->get_name(), size_));
  }
  if (!has_failed()) record_result(co_await context_.disk.sync_file(segment_->get_name()));
  while (!is_name_durable_) co_await progress_.wait();
  if (!has_failed()) segment_->mark_durable();
  if (has_failed()) context_.count_event("storage_failed_segments_total");
  co_return status_;
}

Task<> SegmentFile::truncate_stale_bytes() {
  Status status;
  if (spare_file_bytes_ > size_) {
    set_allocated_bytes(0);
    status = co_await context_.disk.resize_file(segment_->get_name(), size_);
  }
  // After a failure, the bytes are freed with the file.
  if (status.is_ok()) segment_->reusable_position = position_;
}

}  // namespace epochstore::storage
