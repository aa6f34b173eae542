#include "client/epoch/rank_buffer.h"

#include <algorithm>
#include <array>

#include "common/radix_sort.h"
#include "protocol/coding/batch_bundle.h"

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

Record RankBuffer::StagedRecord::get_slot_record(uint32_t slot) const {
  Record record = get_record();
  record.descriptor = record.block_table;
  const Descriptor descriptor = Descriptor::decode(record.descriptor).value();
  const uint32_t index =
      SlotRotation(object, record.key, descriptor.grid.data_count).get_fragment_index(slot);
  ByteReader fragments(record.payload);
  for (const FragmentInfo& info : std::span(descriptor.fragments).first(index)) {
    fragments.read_bytes(info.stored_bytes);
  }
  const Fragment fragment =
      descriptor
          .split_fragment(index, fragments.read_bytes(descriptor.fragments[index].stored_bytes))
          .value();
  record.fragment_index = static_cast<uint8_t>(index);
  record.block_table = fragment.block_table;
  record.payload = fragment.payload;
  return record;
}

RankBuffer::~RankBuffer() { release_staged(); }

size_t RankBuffer::count_max_field_bytes(const Record& record, const PayloadOptions& options) {
  const size_t field_bytes = record.key.size() + record.region.size() + options.byte_count;
  if (field_bytes < kLargeRecordBytes && !options.should_code()) return field_bytes;
  return RecordEncoder(record, options).get_max_bytes(/*has_batch_space=*/true) -
         BatchBuilder::get_max_bytes(1, 0);
}

void RankBuffer::add_record(GroupId group, const Record& record) {
  add_record(group, record, {record.payload.size()}, MemorySource{record.payload});
}

void RankBuffer::add_record(GroupId group, Record record, const PayloadOptions& options,
                            PayloadSource source) {
  // Reading first keeps the cache line shared between writer threads.
  if (std::atomic<bool>& flag = session_->epoch->has_progress; !flag) flag = true;
  record.order.sequence = record_count_++;
  const size_t other_bytes = record.key.size() + record.region.size();
  const bool is_small = other_bytes + options.byte_count < kLargeRecordBytes;
  if (is_small && !options.should_compress() && !options.should_code()) {
    const Run range{0, static_cast<uint32_t>(options.byte_count)};
    return stage_record({group, static_cast<uint32_t>(other_bytes + range.length)}, record,
                        range.length, [&](char* payload) { source({&range, 1}, payload); });
  }

  RecordEncoder encoder(record, options);
  if (is_small) {
    // Each parity fragment can be as large as the payload.
    std::array<char, (2 + kParityCount) * kLargeRecordBytes> storage;
    encoder.encode_payload(source, storage.data(), /*has_batch_space=*/false);
    return stage_encoded(group, encoder);
  }
  WriteBuffer::Storage storage =
      buffer_.allocate_batches(encoder.get_max_bytes(/*has_batch_space=*/true));
  const size_t used_bytes =
      encoder.encode_payload(source, storage.bytes.data(), /*has_batch_space=*/true);
  if (other_bytes + encoder.count_stored_bytes() < kLargeRecordBytes &&
      (encoder.is_coded() || encoder.get_record(0).block_table.size() <= UINT8_MAX)) {
    return stage_encoded(group, encoder);
  }
  submit_encoded(group, encoder, std::move(storage), used_bytes);
}

void RankBuffer::submit_encoded(GroupId group, const RecordEncoder& encoder,
                                WriteBuffer::Storage storage, size_t used_bytes) {
  // Shrinking by more than half would leave holes in the pool that no later record can use.
  const Buffer encoding = storage.bytes;
  WriteBuffer::Storage memory = std::move(storage);
  if (used_bytes != encoding.size()) {
    memory.bytes =
        used_bytes >= encoding.size() / 2 ? BufferPool::try_shrink(encoding, used_bytes) : Buffer();
  }
  const bool needs_copy = memory.bytes.empty();
  if (needs_copy) memory = buffer_.allocate_batches(used_bytes);

  const MutexLock lock(mutex_);
  const Batch built = encoder.build_batch(take_batch_header(group), encoding.slice(0, used_bytes));
  digest_.add_hash(built.hash);
  if (needs_copy) std::copy_n(encoding.data(), used_bytes, memory.bytes.data());
  OutgoingBatch batch{session_->epoch, group,
                      memory.bytes.slice(static_cast<size_t>(built.bytes.data() - encoding.data()),
                                         built.bytes.size()),
                      count_copy_bytes(built)};
  buffer_.submit_batches(session_, {&batch, 1}, std::move(memory));
}

void RankBuffer::stage_encoded(GroupId group, const RecordEncoder& encoder) {
  Record staged = encoder.get_record(0);
  if (encoder.is_coded()) staged.block_table = staged.descriptor;
  const auto get_fragment = [&](uint32_t index) {
    const Record part = encoder.get_record(index);
    return Fragment{encoder.is_coded() ? part.block_table : "", part.payload};
  };
  size_t field_bytes = 0;
  size_t payload_bytes = 0;
  for (uint32_t index = 0; index < encoder.get_part_count(); ++index) {
    const Fragment fragment = get_fragment(index);
    field_bytes +=
        BatchBuilder::get_field_bytes(encoder.get_record(index), fragment.payload.size());
    payload_bytes += fragment.block_table.size() + fragment.payload.size();
  }
  stage_record({group, static_cast<uint32_t>(field_bytes), encoder.get_part_count()}, staged,
               payload_bytes, [&](char* output) {
                 for (uint32_t index = 0; index < encoder.get_part_count(); ++index) {
                   const Fragment fragment = get_fragment(index);
                   output =
                       write_bytes(write_bytes(output, fragment.block_table), fragment.payload);
                 }
               });
}

void RankBuffer::stage_record(StagedEntry entry, const Record& record, size_t payload_bytes,
                              absl::FunctionRef<void(char*)> fill_payload) {
  MutexLock lock(mutex_);
  const size_t previous_bytes = staged_bytes_;
  fill_payload(append_staged(entry, record, payload_bytes));
  if (staged_bytes_ == previous_bytes) return;
  buffer_.staged_bytes_ += staged_bytes_ - previous_bytes;
  if (ticket_ == 0) ticket_ = buffer_.add_rank(weak_from_this());
  if (staged_bytes_ >= kMaxStagedBytes) flush_staged();
  lock.unlock();
  buffer_.limit_staged_bytes();
}

char* RankBuffer::append_staged(StagedEntry entry, const Record& record, size_t payload_bytes) {
  const size_t field_bytes =
      record.key.size() + record.region.size() + record.block_table.size() + payload_bytes;
  const size_t size = round_up(sizeof(StagedRecord) + field_bytes, alignof(StagedRecord));
  if (blocks_.empty() || last_block_used_bytes_ + size > blocks_.back().size()) {
    const size_t block_bytes = std::clamp(staged_bytes_, kMinBlockBytes, kMaxBlockBytes);
    staged_bytes_ += blocks_.emplace_back(Buffer::allocate(std::max(size, block_bytes))).size();
    last_block_used_bytes_ = 0;
  }
  char* const address = blocks_.back().data() + last_block_used_bytes_;
  last_block_used_bytes_ += size;
  entry.record = new (address) StagedRecord{record.object,
                                            record.order.sequence,
                                            static_cast<uint16_t>(record.key.size()),
                                            static_cast<uint16_t>(record.region.size()),
                                            static_cast<uint16_t>(payload_bytes),
                                            static_cast<uint8_t>(record.block_table.size()),
                                            record.kind};

  const size_t previous_capacity = entries_.capacity();
  entries_.push_back(entry);
  staged_bytes_ += (entries_.capacity() - previous_capacity) * sizeof(StagedEntry);
  char* const region = write_bytes(address + sizeof(StagedRecord), record.key);
  return write_bytes(write_bytes(region, record.region), record.block_table);
}

Digest RankBuffer::flush() {
  const MutexLock lock(mutex_);
  flush_staged();
  return digest_;
}

void RankBuffer::flush_staged() noexcept {
  try {
    sort_by_integer_key(entries_, [](const StagedEntry& entry) { return entry.get_batch_class(); });
  } catch (const std::bad_alloc&) {
    std::ranges::sort(entries_, {}, [](const StagedEntry& entry) {
      return std::pair(entry.get_batch_class(), entry.record->sequence);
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
    while (entry_count < entries.size() &&
           entries[entry_count].get_batch_class() == entries[first].get_batch_class() &&
           field_bytes < kAllocationBytes) {
      field_bytes += entries[entry_count++].field_bytes;
    }
    const size_t record_count = entry_count - first;
    const uint32_t part_count = entries[first].part_count;
    plan.push_back({entries.subspan(first, record_count),
                    (part_count != 1 ? get_bundle_header_bytes(part_count) : 0) +
                        part_count * BatchBuilder::get_max_bytes(record_count, 0) + field_bytes});
    allocated_bytes += plan.back().max_bytes;
  }

  const WriteBuffer::Storage allocation = buffer_.allocate_batches(allocated_bytes);
  std::vector<OutgoingBatch> batches;
  batches.reserve(plan.size());
  for (size_t offset = 0; const PlannedBatch& planned : plan) {
    batches.push_back(
        build_staged_batch(planned.entries, allocation.bytes.slice(offset, planned.max_bytes)));
    offset += planned.max_bytes;
  }
  buffer_.submit_batches(session_, batches, allocation);
  return entry_count;
}

OutgoingBatch RankBuffer::build_staged_batch(Entries entries, const Buffer& storage) {
  const BatchHeader header = take_batch_header(entries.front().group);
  const uint32_t part_count = entries.front().part_count;
  if (part_count == 1) {
    BatchBuilder builder(storage);
    for (const StagedEntry& entry : entries) builder.add_record(entry.record->get_record());
    Batch batch = builder.finish(header);
    digest_.add_hash(batch.hash);
    return {session_->epoch, header.group, std::move(batch.bytes), batch.encoding.size()};
  }
  write_bundle_header(storage, part_count);
  size_t size = get_bundle_header_bytes(part_count);
  Batch batch;
  for (uint32_t slot = 0; slot < part_count; ++slot) {
    BatchBuilder builder(storage.slice(size, storage.size() - size));
    for (const StagedEntry& entry : entries)
      builder.add_record(entry.record->get_slot_record(slot));
    batch = builder.finish(header);
    set_bundle_slot(storage, slot, batch.encoding);
    size = static_cast<size_t>(batch.bytes.data() - storage.data()) + batch.bytes.size();
  }
  digest_.add_hash(batch.hash);
  return {session_->epoch, header.group, storage.slice(0, size), count_copy_bytes(batch)};
}

BatchHeader RankBuffer::take_batch_header(GroupId group) {
  std::vector<uint32_t>& counts = batch_counts_[group.value / kGroupsPerPage];
  counts.resize(kGroupsPerPage);
  const EpochSession& epoch = *session_->epoch;
  return {epoch.container->id,
          epoch.epoch,
          group,
          {session_->rank, session_->id, counts[group.value % kGroupsPerPage]++}};
}

void RankBuffer::release_staged() {
  blocks_.clear();
  entries_ = std::vector<StagedEntry>();
  buffer_.staged_bytes_ -= std::exchange(staged_bytes_, 0);
  if (ticket_ != 0) buffer_.remove_rank(std::exchange(ticket_, 0));
}

}  // namespace epochstore::client
