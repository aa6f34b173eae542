#pragma once

#include <deque>

#include "storage/batch_indexing.h"
#include "storage/segment.h"
#include "storage/segment_frame.h"

namespace epochstore::storage {

// Streams one new segment to disk. It is synced once, by finish(), so a failure loses only data
// that was never reported as durable.
class SegmentWriter {
 public:
  // `batch_epoch` is 0 for a segment that takes add_record() instead of add_batch().
  SegmentWriter(StoreContext& context, ContainerId container, EpochNumber batch_epoch);
  ~SegmentWriter();

  // Stores `batch` verbatim.
  void add_batch(const NumberedBatch& batch);
  // Stores only the payloads of `batches`, which belong to one group.
  void add_packed_batches(std::span<const NumberedBatch> batches);
  void add_record(std::string_view sort_key, const Record& record);
  bool is_full() const;
  bool has_failed() const { return !status_.is_ok(); }
  const std::shared_ptr<Segment>& get_segment() const { return segment_; }

  // Complete once finish() has returned, with any result.
  BatchTable& get_batch_table() { return batch_table_; }

  // Waits until few enough bytes are in flight to add more.
  Task<Status> wait_for_capacity();
  // Appends the index and any batch table, and makes the file durable.
  // While it encodes the index, it yields to the event loop whenever `should_yield` returns true.
  Task<Status> finish(std::function<bool()> should_yield);

 private:
  struct Write {
    uint64_t offset = 0;
    Buffer data;
  };

  void append_frame(FrameType type, std::string_view body);
  Task<> append_index(std::function<bool()> should_yield);
  void append_bytes(std::string_view bytes);
  void submit_whole_blocks();
  Task<> create_file();
  Task<> allocate_through(uint64_t end_offset);
  Task<> run_writes();
  void record_result(const Status& status);

  StoreContext& context_;
  std::shared_ptr<Segment> segment_;
  IndexBuilder index_;
  BatchTable batch_table_;
  size_t batch_table_bytes_ = 0;  // In memory.
  FrameChain chain_{segment_->info.id()};
  uint64_t size_ = 0;
  Buffer staging_;  // Starts at a block boundary, `staged_bytes_` before the end of the data.
  size_t staged_bytes_ = 0;
  std::unique_ptr<Timer> staging_timer_;

  std::deque<Write> waiting_writes_;
  size_t buffered_bytes_ = 0;
  size_t worker_count_ = 0;
  // Writes stay below this, so that no resize of the file can cut one off.
  uint64_t write_limit_ = 0;
  bool is_allocating_ = false;
  bool has_preallocated_ = false;
  bool is_created_ = false;
  bool is_name_durable_ = false;
  Status status_;
  Notifier progress_;
  std::unique_ptr<Timer> progress_timer_;
  TaskScope tasks_;
};

// Writes sorted or unsorted records into as many segments as they need.
class RecordSink {
 public:
  RecordSink(StoreContext& context, ContainerId container)
      : context_(context), container_(container) {}

  void add_record(GroupId group, std::string_view sort_key, const Record& record);
  // Finishes a full segment and applies backpressure; call it between keys.
  Task<Status> wait_for_capacity();
  bool should_wait() const {
    return unpaced_bytes_ > kPacingBytes || (writer_ && writer_->is_full());
  }
  Task<Status> finish();
  // The segments that hold records of each group.
  std::map<GroupId, SegmentList>& get_segments() { return segments_; }

 private:
  static constexpr size_t kPacingBytes = size_t{1} << 20;

  StoreContext& context_;
  const ContainerId container_;
  std::unique_ptr<SegmentWriter> writer_;
  size_t unpaced_bytes_ = 0;
  std::map<GroupId, SegmentList> segments_;
};

}  // namespace epochstore::storage
