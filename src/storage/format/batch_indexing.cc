#include "storage/format/batch_indexing.h"

#include <algorithm>

#include "common/prefetch.h"
#include "common/radix_sort.h"
#include "protocol/data/checked_update.h"
#include "protocol/data/placement.h"

// trailer: index blocks, directory, batch table, SegmentInfo, the size of SegmentInfo (4 bytes)
namespace epochstore::storage {
namespace {

void add_batch_summary(const BatchView& batch, BatchSection& section) {
  section.digest.add_hash(batch.hash);
  if (batch.is_coded()) section.slot = batch.slot;
}

void add_catalog_update(const Record& record, BatchSection& section) {
  if (is_checked_record(record)) section.catalog_updates.push_back(make_checked_update(record));
}

struct PayloadSlot {
  uint32_t locality_key = 0;
  uint32_t entry_index = 0;
  std::string_view payload;
};

// Equal for the payloads that one read is likely to need. Values stay in arrival order, in which a
// rank's keys are adjacent. Chunks that collide only share their disk reads.
uint32_t get_locality_key(const Record& record) {
  constexpr int kChunkBits = 18;
  if (record.kind != RecordKind::kWrite) return 0;
  return static_cast<uint32_t>(compute_hash64(record.key, record.object.high) >> (64 - kChunkBits));
}

}  // namespace

void index_batch(const NumberedBatch& batch, uint64_t offset, IndexBuilder& index,
                 BatchTable& table) {
  BatchSection& section = table[batch.header.group];
  add_batch_summary(batch, section);
  section.batches.push_back({.key = batch.header.key,
                             .size = static_cast<uint32_t>(batch.encoding.size()),
                             .offset = offset,
                             .session_index = batch.session_index});
  for (RecordReader reader(batch); reader.read_next();) {
    const Record& record = reader.get_record();
    index.add_record(batch.header.group, record,
                     offset + static_cast<uint64_t>(record.payload.data() - batch.encoding.data()));
    add_catalog_update(record, section);
  }
}

Buffer pack_batches(std::span<const NumberedBatch> batches, uint64_t offset, IndexBuilder& index,
                    BatchTable& table, BufferPool& pool) {
  const GroupId group = batches.front().header.group;
  BatchSection& section = table[group];
  size_t record_count = 0;
  for (const NumberedBatch& batch : batches) record_count += batch.record_count;
  std::vector<PayloadSlot> slots;
  slots.reserve(record_count);
  size_t payload_bytes = 0;
  for (const NumberedBatch& batch : batches) {
    add_batch_summary(batch, section);
    section.batches.push_back({batch.header.key, static_cast<uint32_t>(batch.encoding.size()),
                               batch.record_count, section.entry_positions.size(),
                               batch.session_index});
    // The window has left the CPU's cache. Fetching the next batch in parts overlaps that with the
    // work on this one.
    std::string_view uncached = &batch != &batches.back() ? (&batch + 1)->encoded_records : "";
    const size_t prefetch_step_bytes = uncached.size() / batch.record_count + 1;
    for (RecordReader reader(batch); reader.read_next();) {
      prefetch_bytes(uncached.substr(0, prefetch_step_bytes));
      uncached.remove_prefix(std::min(prefetch_step_bytes, uncached.size()));
      const Record& record = reader.get_record();
      const auto entry_index = static_cast<uint32_t>(index.get_entry_count());
      // encode_trailer() replaces it by the position.
      section.entry_positions.push_back(entry_index);
      index.add_record(group, record, 0);
      add_catalog_update(record, section);
      if (is_inline_size(record.payload.size())) continue;
      slots.emplace_back(get_locality_key(record), entry_index, record.payload);
      payload_bytes += record.payload.size();
    }
  }

  sort_by_integer_key(slots, [](const PayloadSlot& slot) { return slot.locality_key; });
  const size_t block_offset = offset % kDiskBlockBytes;
  Buffer payloads =
      pool.allocate_aligned(block_offset + payload_bytes).slice(block_offset, payload_bytes);
  for (char* output = payloads.data(); const PayloadSlot& slot : slots) {
    index.set_payload_offset(slot.entry_index,
                             offset + static_cast<uint64_t>(output - payloads.data()));
    output = write_bytes(output, slot.payload);
  }
  return payloads;
}

std::string encode_trailer(uint64_t offset, IndexEncoder& index, BatchTable& table,
                           disk::SegmentInfo& info) {
  std::string trailer = index.finish(offset, info);
  const std::vector<uint32_t>& positions = index.get_positions();
  for (auto& [group, section] : table) {
    for (uint32_t& position : section.entry_positions) position = positions[position];
  }
  const size_t index_bytes = trailer.size();
  append_batch_table(trailer, table);
  const std::string_view encoded_table = std::string_view(trailer).substr(index_bytes);
  info.set_batch_table_size(encoded_table.size());
  info.set_batch_table_checksum(compute_hash64(encoded_table));
  const std::string encoded_info = info.SerializeAsString();
  append_fixed(trailer.append(encoded_info), static_cast<uint32_t>(encoded_info.size()));
  return trailer;
}

std::optional<Trailer> decode_trailer(std::string_view encoded, const disk::SegmentInfo& expected) {
  // Empty if `encoded` is shorter than `size`.
  const auto take_suffix = [&](size_t size) {
    if (size > encoded.size()) return std::string_view();
    const std::string_view suffix = encoded.substr(encoded.size() - size);
    encoded.remove_suffix(size);
    return suffix;
  };
  const std::string_view encoded_info =
      take_suffix(ByteReader(take_suffix(sizeof(uint32_t))).read_fixed<uint32_t>());
  disk::SegmentInfo info;
  if (!info.ParseFromArray(encoded_info.data(), static_cast<int>(encoded_info.size())) ||
      info.id() != expected.id() || info.container() != expected.container() ||
      info.batch_epoch() != expected.batch_epoch()) {
    return std::nullopt;
  }
  std::optional<BatchTable> table =
      decode_batch_table(take_suffix(info.batch_table_size()), info.batch_epoch());
  if (!table) return std::nullopt;
  return Trailer{std::move(info), *std::move(table)};
}

}  // namespace epochstore::storage
