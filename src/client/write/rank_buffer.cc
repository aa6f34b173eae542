#include "client/write/rank_buffer.h"

#include <algorithm>
#include <array>

#include "common/radix_sort.h"

namespace epochstore::client {
namespace {

// From this size, a second copy of a record costs about as much as a batch of its own.
constexpr size_t kLargeRecordBytes = size_t{8} << 10;
constexpr size_t kMinBlockBytes = 512;
constexpr size_t kMaxBlockBytes = size_t{64} << 10;
// Lets the servers work while a rank stages more.
constexpr size_t kMaxStagedBytes = size_t{8} << 20;
constexpr size_t kAllocationBytes = size_t{96} << 10;
constexpr uint32_t kGroupsPerPage = 128;

}  // namespace

Record RankBuffer::StagedRecord::get_record() const {
  const char* const key = reinterpret_cast<const char*>(this + 1);
  return {.kind = kind,
          .object = object,
          .key = {key, key_bytes},
          .order = {.sequence = sequence},
          .region = {key + key_bytes, region_bytes},
          .payload = {key + key_bytes + region_bytes + block_table_bytes, payload_bytes},
          .block_table = {key + key_bytes + region_bytes, block_table_bytes}};
}

RankBuffer::~RankBuffer() { release_staged(); }

void RankBuffer::add_record(GroupId group, Record record, std::optional<ElementLayout> layout) {
  if (const auto compressed = try_compress(record.payload, layout)) {
    return add_compressed(group, record, *compressed);
  }
  add_record(group, record, record.payload.size(),
             [&](char* payload) { write_bytes(payload, record.payload); });
}

std::optional<CompressedPayload> RankBuffer::try_compress(
    std::string_view payload, const std::optional<ElementLayout>& layout) const {
  if (!layout) return std::nullopt;
  return compress_payload(payload, *layout, buffer_.runtime_.get_buffer_pool());
}

void RankBuffer::add_compressed(GroupId group, Record record, const CompressedPayload& compressed) {
  record.payload = compressed.payload.view();
  record.block_table = compressed.block_table;
  add_record(group, record);
}

void RankBuffer::add_record(GroupId group, Record record, size_t payload_bytes,
                            absl::FunctionRef<void(char*)> fill_payload,
                            std::optional<ElementLayout> layout) {
  const size_t field_bytes = BatchBuilder::get_field_bytes(record, payload_bytes);
  const bool is_large = field_bytes >= kLargeRecordBytes || record.block_table.size() > UINT8_MAX;
  if (!is_large && layout && payload_bytes >= kMinCompressedBytes) {
    std::array<char, kLargeRecordBytes> payload;
    fill_payload(payload.data());
    record.payload = {payload.data(), payload_bytes};
    return add_record(group, record, layout);
  }

  // Reading first keeps the cache line shared between writer threads.
  if (std::atomic<bool>& flag = session_->epoch->has_progress; !flag) flag = true;
  // Only the rank's own task adds records, so the sequence needs no lock.
  record.order.sequence = record_count_;
  if (is_large) {
    // An incompressible payload is then already in its batch.
    Buffer allocation = buffer_.allocate_batches(BatchBuilder::get_max_bytes(1, field_bytes));
    BatchBuilder builder(allocation);
    char* const payload = builder.add_record_with_space(record, payload_bytes);
    fill_payload(payload);
    if (const auto compressed = try_compress({payload, payload_bytes}, layout)) {
      // The compressed batch then reuses these pages, and a host budget needs room for only one.
      builder = {};
      allocation = {};
      return add_compressed(group, record, *compressed);
    }
    ++record_count_;
    const std::scoped_lock lock(mutex_);
    OutgoingBatch batch = finish_batch(group, builder);
    buffer_.submit_batches(session_, {&batch, 1}, std::move(allocation));
    return;
  }

  ++record_count_;
  std::unique_lock lock(mutex_);
  const size_t previous_bytes = staged_bytes_;
  fill_payload(stage_record(group, record, payload_bytes));
  if (staged_bytes_ == previous_bytes) return;
  buffer_.staged_bytes_ += staged_bytes_ - previous_bytes;
  if (ticket_ == 0) ticket_ = buffer_.add_rank(weak_from_this());
  if (staged_bytes_ >= kMaxStagedBytes) flush_staged();
  lock.unlock();
  buffer_.limit_staged_bytes();
}

char* RankBuffer::stage_record(GroupId group, const Record& record, size_t payload_bytes) {
  const size_t field_bytes = BatchBuilder::get_field_bytes(record, payload_bytes);
  const size_t size = round_up(sizeof(StagedRecord) + field_bytes, alignof(StagedRecord));
  if (blocks_.empty() || last_block_used_bytes_ + size > blocks_.back().size()) {
    const size_t block_bytes = std::clamp(staged_bytes_, kMinBlockBytes, kMaxBlockBytes);
    staged_bytes_ += blocks_.emplace_back(Buffer::allocate(std::max(size, block_bytes))).size();
    last_block_used_bytes_ = 0;
  }
  char* const address = blocks_.back().data() + last_block_used_bytes_;
  last_block_used_bytes_ += size;
  const auto* const staged =
      new (address) StagedRecord{record.object,
                                 record.order.sequence,
                                 static_cast<uint16_t>(record.key.size()),
                                 static_cast<uint16_t>(record.region.size()),
                                 static_cast<uint16_t>(payload_bytes),
                                 static_cast<uint8_t>(record.block_table.size()),
                                 record.kind};

  const size_t previous_capacity = entries_.capacity();
  entries_.push_back({group, static_cast<uint32_t>(field_bytes), staged});
  staged_bytes_ += (entries_.capacity() - previous_capacity) * sizeof(StagedEntry);
  char* const region = write_bytes(address + sizeof(StagedRecord), record.key);
  return write_bytes(write_bytes(region, record.region), record.block_table);
}

Digest RankBuffer::flush() {
  const std::scoped_lock lock(mutex_);
  flush_staged();
  return digest_;
}

void RankBuffer::flush_staged() noexcept {
  try {
    sort_by_integer_key(entries_, [](const StagedEntry& entry) { return entry.group.value; });
  } catch (const std::bad_alloc&) {
    std::ranges::sort(entries_, {}, [](const StagedEntry& entry) {
      return std::pair(entry.group, entry.record->sequence);
    });
  }
  for (Entries entries = entries_; !entries.empty();) {
    entries = entries.subspan(submit_staged(entries));
  }
  release_staged();
}

size_t RankBuffer::submit_staged(Entries entries) {
  struct PlannedBatch {
    Entries entries;
    size_t max_bytes = 0;
  };
  std::vector<PlannedBatch> plan;
  size_t entry_count = 0;
  size_t allocated_bytes = 0;
  while (entry_count < entries.size() && allocated_bytes < kAllocationBytes) {
    const size_t first = entry_count;
    size_t field_bytes = 0;
    while (entry_count < entries.size() && entries[entry_count].group == entries[first].group &&
           field_bytes < kAllocationBytes) {
      field_bytes += entries[entry_count++].field_bytes;
    }
    const size_t record_count = entry_count - first;
    plan.push_back({entries.subspan(first, record_count),
                    BatchBuilder::get_max_bytes(record_count, field_bytes)});
    allocated_bytes += plan.back().max_bytes;
  }

  const Buffer allocation = buffer_.allocate_batches(allocated_bytes);
  std::vector<OutgoingBatch> batches;
  batches.reserve(plan.size());
  for (size_t offset = 0; const PlannedBatch& planned : plan) {
    BatchBuilder builder(allocation.slice(offset, planned.max_bytes));
    offset += planned.max_bytes;
    for (const StagedEntry& entry : planned.entries) builder.add_record(entry.record->get_record());
    batches.push_back(finish_batch(planned.entries.front().group, builder));
  }
  buffer_.submit_batches(session_, batches, allocation);
  return entry_count;
}

uint32_t RankBuffer::take_batch_sequence(GroupId group) {
  std::vector<uint32_t>& counts = batch_counts_[group.value / kGroupsPerPage];
  counts.resize(kGroupsPerPage);
  return counts[group.value % kGroupsPerPage]++;
}

OutgoingBatch RankBuffer::finish_batch(GroupId group, BatchBuilder& builder) {
  const EpochSession& epoch = *session_->epoch;
  const BatchKey key{session_->rank, session_->id, take_batch_sequence(group)};
  Batch batch = builder.finish({epoch.container->id, epoch.epoch, group, key});
  digest_.add_hash(batch.hash);
  return {session_->epoch, group, std::move(batch.bytes)};
}

void RankBuffer::release_staged() {
  blocks_.clear();
  entries_ = std::vector<StagedEntry>();
  buffer_.staged_bytes_ -= std::exchange(staged_bytes_, 0);
  if (ticket_ != 0) buffer_.remove_rank(std::exchange(ticket_, 0));
}

}  // namespace epochstore::client
