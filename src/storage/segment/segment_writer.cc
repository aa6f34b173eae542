#include "storage/segment/segment_writer.h"

#include <algorithm>
#include <array>

#include "common/error.h"
#include "storage/format/digest_copy.h"

namespace epochstore::storage {
namespace {

// Fewer bytes are cheaper to copy than to add to a write as a buffer of their own.
constexpr size_t kMinZeroCopyBytes = size_t{16} << 10;

// A run without a copy needs half a block of padding on average, which is 0.8% of this size. The
// limit is lower for small segments, so that tests reach it.
size_t get_min_run_bytes(const StoreOptions& options) {
  return std::clamp<size_t>(options.segment_bytes / 16, kMinZeroCopyBytes, size_t{256} << 10);
}

}  // namespace

// For the index and its copy, each with its padding.
void SegmentWriter::plan_index_space() {
  get_segment()->get_index_copy().set_planned_bytes(
      index_.estimate_index_bytes() + index_.estimate_copy_bytes() + 2 * kDiskBlockBytes);
}

void SegmentWriter::index_verbatim_batch(const NumberedBatch& batch, uint64_t offset) {
  index_batch(batch, offset, index_, batch_table_);
  batch_table_bytes_ += sizeof(StoredBatch);
  index_charge_.set_size(get_index_bytes());
  chain_.add_batch(batch);
  plan_index_space();
}

void SegmentWriter::add_batch(const NumberedBatch& batch) {
  index_verbatim_batch(batch, file_.get_size());
  file_.append_bytes(batch.encoding);
}

void SegmentWriter::add_received_batch(const NumberedBatch& batch, const Batch& owner) {
  if (owner.payload.size() < get_min_run_bytes(context_.options)) return add_batch(batch);
  if (!run_bytes_.try_extend(owner.bytes)) {
    append_run();
    run_bytes_ = owner.bytes;
    run_payload_bytes_ = owner.payload.size();
  }
  run_batches_.push_back(batch);
  if (&batch.encoding.back() == &owner.payload.back()) {
    append_run();
  } else if (!run_timer_) {
    run_timer_ = context_.runtime.start_timer({}, [this] { append_run(); });
  }
}

void SegmentWriter::append_run() {
  run_timer_.reset();
  const Buffer bytes = std::exchange(run_bytes_, {});
  // The write keeps the whole payload allocated, but only the run counts against write credit.
  if (bytes.size() < std::max(get_min_run_bytes(context_.options), run_payload_bytes_ / 2)) {
    for (const NumberedBatch& batch : run_batches_) add_batch(batch);
  } else {
    append_padding(bytes.get_block_offset());
    for (const NumberedBatch& batch : run_batches_) {
      index_verbatim_batch(
          batch, file_.get_size() + static_cast<uint64_t>(batch.encoding.data() - bytes.data()));
    }
    file_.append_without_copy(bytes);
    context_.count_event("storage_zero_copy_runs_total");
  }
  run_batches_.clear();
}

// Makes the file end at `block_offset` within a block. A frame's body has at least one byte.
void SegmentWriter::append_padding(size_t block_offset) {
  static constexpr std::array<char, kDiskBlockBytes> kZeros{};
  if (file_.get_size() % kDiskBlockBytes == block_offset) return;
  const uint64_t min_end_offset = file_.get_size() + kFramePrefixBytes + 1;
  append_frame(FrameType::kPadding,
               {kZeros.data(), 1 + (block_offset - min_end_offset) % kDiskBlockBytes});
}

void SegmentWriter::add_packed_batches(std::span<const NumberedBatch> batches) {
  for (const NumberedBatch& batch : batches) {
    batch_table_bytes_ += sizeof(StoredBatch) + batch.record_count * sizeof(uint32_t);
  }
  const Buffer payloads = pack_batches(batches, file_.get_size() + kFramePrefixBytes, index_,
                                       batch_table_, context_.runtime.get_buffer_pool());
  plan_index_space();
  index_charge_.set_size(get_index_bytes());
  if (payloads.empty()) return;
  if (payloads.size() < kMinZeroCopyBytes)
    return append_frame(FrameType::kPayloads, payloads.view());
  file_.append_bytes(chain_.encode_prefix(FrameType::kPayloads, payloads.view()));
  file_.append_without_copy(payloads);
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
    if (std::ranges::any_of(batch_table_, [](const auto& entry) {
          return !entry.second.entry_positions.empty();
        })) {
      const std::string digest_copy = encode_digest_copy(batch_table_, info.id());
      append_frame(FrameType::kPadding, digest_copy);
      info.set_digest_copy_size(kFramePrefixBytes + digest_copy.size());
    }
    append_frame(FrameType::kTrailer,
                 encode_trailer(file_.get_size() + kFramePrefixBytes, encoder, batch_table_, info));
  }
  get_segment()->get_index_copy().set_planned_bytes(round_up(
      std::min(get_segment()->get_index_bytes(), index_.estimate_copy_bytes()), kDiskBlockBytes));
  index_ = {};
  index_charge_.set_size(batch_table_bytes_);
  file_.append_bytes(
      std::string(round_up(file_.get_size(), kDiskBlockBytes) - file_.get_size(), '\0'));
}

void SegmentWriter::add_record(std::string_view sort_key, const Record& record, RecordForm form) {
  index_charge_.set_size(get_index_bytes());
  if (form == RecordForm::kContinuation) return file_.append_bytes(record.payload);
  if (form == RecordForm::kHeader) {
    const PayloadHeader header = decode_payload_header(record.payload);
    Record described = record;
    described.checksums = header.checksums;
    index_.add_record(sort_key, described, file_.get_size(), header.payload_bytes);
    return plan_index_space();
  }
  index_.add_record(sort_key, record, file_.get_size());
  plan_index_space();
  if (!is_inline_size(record.payload.size())) file_.append_bytes(record.payload);
}

bool SegmentWriter::is_full() const {
  return file_.get_size() + run_bytes_.size() >= file_.get_target_bytes() ||
         get_index_bytes() >= context_.get_max_entry_memory_bytes();
}

Task<Status> SegmentWriter::finish(std::function<bool()> should_yield) {
  append_run();
  co_await append_index(std::move(should_yield));
  co_return co_await file_.finish();
}

void RecordSink::add_record(GroupId group, std::string_view sort_key, const Record& record,
                            RecordForm form) {
  if (!writer_) {
    writer_ = std::make_unique<SegmentWriter>(context_, SegmentPosition{container_}, io_class_);
  }
  SegmentList& segments = segments_[group];
  if (segments.empty() || segments.back() != writer_->get_segment()) {
    segments.push_back(writer_->get_segment());
  }
  writer_->add_record(sort_key, record, form);
  if (form == RecordForm::kHeader) {
    missing_payload_bytes_ = decode_payload_header(record.payload).payload_bytes;
  } else if (form == RecordForm::kContinuation) {
    missing_payload_bytes_ -= record.payload.size();
  }
  unpaced_bytes_ += get_entry_cost(sort_key, record.payload.size());
}

Task<Status> RecordSink::wait_for_capacity() {
  unpaced_bytes_ = 0;
  if (!writer_) co_return Status();
  co_return co_await (
      writer_->is_full() && missing_payload_bytes_ == 0 ? finish() : writer_->wait_for_capacity());
}

Task<Status> RecordSink::finish() {
  if (!writer_) co_return Status();
  if (missing_payload_bytes_ != 0) {
    co_return make_error(ErrorCode::kCorruption, "a divided record lacks {} bytes",
                         missing_payload_bytes_);
  }
  const Status status = co_await writer_->finish([] { return true; });
  writer_.reset();
  co_return status;
}

}  // namespace epochstore::storage
