#include "storage/segment_writer.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::storage {

void SegmentWriter::add_batch(const NumberedBatch& batch) {
  index_batch(batch, file_.get_size(), index_, batch_table_);
  batch_table_bytes_ += sizeof(StoredBatch);
  chain_.add_batch(batch);
  file_.append_bytes(batch.encoding);
}

void SegmentWriter::add_packed_batches(std::span<const NumberedBatch> batches) {
  for (const NumberedBatch& batch : batches) {
    batch_table_bytes_ += sizeof(StoredBatch) + batch.record_count * sizeof(uint32_t);
  }
  const Buffer payloads =
      pack_batches(batches, file_.get_size() + kFramePrefixBytes, index_, batch_table_);
  if (!payloads.empty()) append_frame(FrameType::kPayloads, payloads.view());
}

void SegmentWriter::append_frame(FrameType type, std::string_view body) {
  file_.append_bytes(chain_.encode_prefix(type, body));
  file_.append_bytes(body);
}

Task<> SegmentWriter::append_index(std::function<bool()> should_yield) {
  IndexEncoder encoder(index_);
  while (encoder.encode_step()) {
    if (should_yield()) co_await context_.runtime.sleep_for({});
  }
  disk::SegmentInfo& info = get_segment()->info;
  if (info.batch_epoch() == 0) {
    file_.append_bytes(encoder.finish(file_.get_size(), info));
  } else {
    append_frame(FrameType::kTrailer,
                 encode_trailer(file_.get_size() + kFramePrefixBytes, encoder, batch_table_, info));
  }
  index_ = {};
  file_.append_bytes(
      std::string(round_up(file_.get_size(), kDiskBlockBytes) - file_.get_size(), '\0'));
}

void SegmentWriter::add_record(std::string_view sort_key, const Record& record) {
  index_.add_record(sort_key, record, file_.get_size());
  if (!is_inline_size(record.payload.size())) file_.append_bytes(record.payload);
}

bool SegmentWriter::is_full() const {
  return file_.get_size() >= context_.options.segment_bytes ||
         index_.get_memory_bytes() + batch_table_bytes_ >= context_.get_max_entry_memory_bytes();
}

Task<Status> SegmentWriter::finish(std::function<bool()> should_yield) {
  co_await append_index(std::move(should_yield));
  co_return co_await file_.finish();
}

void RecordSink::add_record(GroupId group, std::string_view sort_key, const Record& record) {
  if (!writer_) writer_ = std::make_unique<SegmentWriter>(context_, container_, 0);
  SegmentList& segments = segments_[group];
  if (segments.empty() || segments.back() != writer_->get_segment()) {
    segments.push_back(writer_->get_segment());
  }
  writer_->add_record(sort_key, record);
  unpaced_bytes_ += get_entry_cost(sort_key, record.payload.size());
}

Task<Status> RecordSink::wait_for_capacity() {
  unpaced_bytes_ = 0;
  if (!writer_) co_return Status();
  co_return co_await (writer_->is_full() ? finish() : writer_->wait_for_capacity());
}

Task<Status> RecordSink::finish() {
  if (!writer_) co_return Status();
  const Status status = co_await writer_->finish([] { return true; });
  writer_.reset();
  co_return status;
}

}  // namespace epochstore::storage
