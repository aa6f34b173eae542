#pragma once

#include <deque>

#include "storage/segment/segment.h"

namespace epochstore::storage {

// Streams one new segment to disk. It is synced once, by finish(), so a failure loses only data
// that was never reported as durable.
class SegmentFile {
 public:
  SegmentFile(StoreContext& context, SegmentPosition position, IoClass io_class);
  ~SegmentFile();

  void append_bytes(std::string_view bytes);
  // Writes the whole blocks of `bytes` from its own memory. The block offset of `bytes` must equal
  // that of the end of the file.
  void append_without_copy(const Buffer& bytes);
  uint64_t get_size() const { return size_; }
  // The size at which the segment is full.
  uint64_t get_target_bytes() const;
  // The first error fails the file.
  void record_result(const Status& status);
  bool has_failed() const { return !status_.is_ok(); }
  const std::shared_ptr<Segment>& get_segment() const { return segment_; }

  // Waits until few enough bytes are in flight to append more.
  Task<Status> wait_for_capacity();
  // Makes the file durable. Its size must be a multiple of kDiskBlockBytes.
  Task<Status> finish();
  // After finish() has succeeded, frees what remains of a spare file's previous segment, and makes
  // the file reusable. That can take as long as writing those bytes, so no flush waits for it.
  Task<> truncate_stale_bytes();

 private:
  struct Write {
    uint64_t offset = 0;
    size_t size = 0;
    BufferList data;
  };

  void add_blocks(Buffer blocks);
  void add_staged_blocks();
  void submit_write();
  void submit_whole_blocks();
  Task<bool> reuse_spare_file();
  Task<> create_file();
  uint64_t choose_allocation_limit() const;
  Task<> allocate_through(uint64_t end_offset);
  void set_allocated_bytes(uint64_t byte_count);
  Task<> release_preallocation();
  Task<> run_writes();

  StoreContext& context_;
  std::shared_ptr<Segment> segment_;
  const IoClass io_class_;
  const SegmentPosition position_;
  uint64_t spare_file_bytes_ = 0;  // 0 for a new file.
  uint64_t size_ = 0;
  Buffer staging_;  // Starts at a block boundary, `staged_bytes_` before the end of the data.
  size_t staged_bytes_ = 0;
  MemoryBudget::Charge staging_charge_{&context_.memory};
  Write next_write_;  // The blocks before `staging_` that are not yet submitted.
  std::unique_ptr<Timer> staging_timer_;

  std::deque<Write> waiting_writes_;
  size_t buffered_bytes_ = 0;
  size_t worker_count_ = 0;
  // A write that ends beyond this waits for a preallocation.
  uint64_t write_limit_ = 0;
  uint64_t allocated_bytes_ = 0;  // Ahead of the writes, or by a spare file's previous segment.
  SpaceAccount::Preallocation preallocation_;
  bool is_allocating_ = false;  // An allocation or its release is in flight.
  bool is_finishing_ = false;
  bool is_preallocated_ = false;  // The file may end after the data, at `write_limit_`.
  bool is_created_ = false;
  bool is_name_durable_ = false;
  Status status_;
  Notifier progress_;
  std::unique_ptr<Timer> progress_timer_;
  TaskScope tasks_;
};

}  // namespace epochstore::storage
