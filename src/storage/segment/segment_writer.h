#pragma once

#include "storage/format/batch_indexing.h"
#include "storage/format/segment_frame.h"
#include "storage/format/transfer_part.h"
#include "storage/segment/segment_file.h"

namespace epochstore::storage {

// Lays out one new segment, and builds its index.
class SegmentWriter {
 public:
  // `position.epoch` is 0 for a segment that takes add_record() instead of add_batch().
  SegmentWriter(StoreContext& context, SegmentPosition position, IoClass io_class)
      : context_(context), file_(context, position, io_class) {}

  // Stores `batch` verbatim.
  void add_batch(const NumberedBatch& batch);
  // The same, but consecutive batches that fill most of a large `owner.payload` are written from it
  // without a copy. `owner` holds the encoding of `batch`.
  void add_received_batch(const NumberedBatch& batch, const Batch& owner);
  // Stores only the payloads of `batches`, which belong to one group.
  void add_packed_batches(std::span<const NumberedBatch> batches);
  void add_record(std::string_view sort_key, const Record& record,
                  RecordForm form = RecordForm::kWhole);
  bool is_full() const;
  size_t get_index_bytes() const { return index_.get_memory_bytes() + batch_table_bytes_; }
  void record_result(const Status& status) { file_.record_result(status); }
  bool has_failed() const { return file_.has_failed(); }
  const std::shared_ptr<Segment>& get_segment() const { return file_.get_segment(); }

  // Complete once finish() has returned, with any result.
  BatchTable& get_batch_table() { return batch_table_; }

  // Waits until few enough bytes are in flight to add more.
  Task<Status> wait_for_capacity() { return file_.wait_for_capacity(); }
  // Appends the index and any batch table, and makes the file durable.
  // While it encodes the index, it yields to the event loop whenever `should_yield` returns true.
  Task<Status> finish(std::function<bool()> should_yield);
  Task<> truncate_stale_bytes() { return file_.truncate_stale_bytes(); }

 private:
  void index_verbatim_batch(const NumberedBatch& batch, uint64_t offset);
  void plan_index_space();
  void append_run();
  void append_padding(size_t block_offset);
  void append_frame(FrameType type, std::string_view body);
  Task<> append_index(std::function<bool()> should_yield);

  StoreContext& context_;
  SegmentFile file_;
  IndexBuilder index_;
  BatchTable batch_table_;
  size_t batch_table_bytes_ = 0;  // In memory.
  MemoryBudget::Charge index_charge_{&context_.memory};
  FrameChain chain_{get_segment()->info.id()};
  // Received batches that are adjacent in memory, until it is known how many follow.
  std::vector<NumberedBatch> run_batches_;
  Buffer run_bytes_;
  size_t run_payload_bytes_ = 0;
  std::unique_ptr<Timer> run_timer_;
};

// Writes sorted or unsorted records into as many segments as they need.
class RecordSink {
 public:
  RecordSink(StoreContext& context, ContainerId container, IoClass io_class)
      : context_(context), container_(container), io_class_(io_class) {}

  void add_record(GroupId group, std::string_view sort_key, const Record& record,
                  RecordForm form = RecordForm::kWhole);
  // Of the last kHeader. Until they are 0, only kContinuation records may be added, and no segment
  // ends.
  size_t get_missing_payload_bytes() const { return missing_payload_bytes_; }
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
  const IoClass io_class_;
  std::unique_ptr<SegmentWriter> writer_;
  size_t unpaced_bytes_ = 0;
  size_t missing_payload_bytes_ = 0;
  std::map<GroupId, SegmentList> segments_;
};

}  // namespace epochstore::storage
