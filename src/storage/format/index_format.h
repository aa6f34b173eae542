#pragma once

#include <algorithm>
#include <bit>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/coding.h"
#include "common/identifiers.h"
#include "protocol/compression/payload_codec.h"
#include "protocol/data/record.h"
#include "storage/format/storage.pb.h"

namespace epochstore::storage {

class Segment;

// A payload is checksummed in pieces of this size, so that a small read verifies a small range.
// The pieces of a compressed payload are its blocks, which decode to this size.
inline constexpr size_t kPieceBytes = kCompressionBlockBytes;

// A payload this small is stored in its index entry, so that neither a lookup nor a compaction
// spends a disk request on it.
inline bool is_inline_size(uint64_t payload_bytes) { return payload_bytes <= 32; }

// A sort key is the big-endian group, the big-endian object id, and the record's key.
inline constexpr size_t kIndexBlockBytes = size_t{16} << 10;  // A block ends at or above this size.
inline constexpr size_t kGroupPrefixBytes = 4;
inline constexpr size_t kObjectPrefixBytes = kGroupPrefixBytes + 16;
std::string make_group_prefix(GroupId group);
void assign_sort_key(std::string& sort_key, GroupId group, const ObjectId& object,
                     std::string_view key);
std::string make_sort_key(GroupId group, const ObjectId& object, std::string_view key = {});
GroupId get_sort_key_group(std::string_view sort_key);
ObjectId get_sort_key_object(std::string_view sort_key);

// Eight bytes of `key`, from `offset`, as a big-endian number that is padded with zeros.
inline uint64_t get_key_word(std::string_view key, size_t offset) {
  constexpr size_t kWordBytes = sizeof(uint64_t);
  if (offset >= key.size()) return 0;
  uint64_t word = 0;
  if (key.size() < kWordBytes) {
    for (const char byte : key.substr(offset)) word = word << 8 | static_cast<uint8_t>(byte);
    return word << 8 * (kWordBytes - (key.size() - offset));
  }
  // A copy of constant size is one instruction, so the last word overlaps the one before it.
  const size_t start = std::min(offset, key.size() - kWordBytes);
  std::memcpy(&word, key.data() + start, kWordBytes);
  return __builtin_bswap64(word) << 8 * (offset - start);
}

inline size_t count_common_bytes(std::string_view left, std::string_view right) {
  constexpr size_t kWordBytes = sizeof(uint64_t);
  const size_t size = std::min(left.size(), right.size());
  size_t offset = 0;
  while (offset + kWordBytes <= size &&
         std::memcmp(left.data() + offset, right.data() + offset, kWordBytes) == 0) {
    offset += kWordBytes;
  }
  const uint64_t difference = get_key_word(left, offset) ^ get_key_word(right, offset);
  return std::min(size, offset + std::countl_zero(difference) / 8);
}

// One version of a key. The views point into an index block.
struct Entry {
  RecordKind kind = RecordKind::kWrite;
  uint8_t fragment_index = 0;     // Of a coded record.
  uint32_t coded_data_bytes = 0;  // The same: the size of its decoded data, in all fragments.
  OrderKey order;
  std::string_view region;
  uint64_t payload_offset = 0;
  uint32_t payload_bytes = 0;       // As stored.
  std::string_view checksums;       // Four bytes per piece.
  std::string_view inline_payload;  // If not empty, it replaces the offset and the checksums.
  const Segment* segment = nullptr;
  std::string_view block_table;  // Not empty if the payload is compressed.
  // Not empty if the record is coded. The payload, with its checksums and block table, is then one
  // fragment, while `region` is that of the whole record.
  std::string_view descriptor;

  bool is_coded() const { return !descriptor.empty(); }
  BlockTable get_blocks() const { return {block_table, payload_bytes}; }
  uint32_t get_decoded_payload_bytes() const { return get_blocks().get_decoded_bytes(); }
  // The size of the record's data.
  uint32_t get_decoded_bytes() const {
    return is_coded() ? coded_data_bytes : get_decoded_payload_bytes();
  }
  // The share of `payload_bytes` that `decoded_bytes` of the data are taken to occupy.
  uint64_t estimate_stored_bytes(uint64_t decoded_bytes) const {
    if ((block_table.empty() && !is_coded()) || decoded_bytes == 0) return decoded_bytes;
    return (decoded_bytes * payload_bytes + get_decoded_bytes() - 1) / get_decoded_bytes();
  }
  // Leaves out the object and the key. `stored_payload` has been verified against `checksums`.
  Record make_record(std::string_view stored_payload) const {
    return {.kind = kind,
            .order = order,
            .region = region,
            .payload = stored_payload,
            .block_table = block_table,
            .checksums = checksums,
            .descriptor = descriptor,
            .fragment_index = fragment_index};
  }
};

// Copies what `entry` points into, so that it no longer keeps its index block allocated.
[[nodiscard]] Buffer detach_entry(Entry& entry);

// The stored size of one copy of a coded record: the sum of its data fragments. 0 if `descriptor`
// is empty or malformed.
uint64_t count_copy_bytes(std::string_view descriptor);
// The part of that copy which a member with `payload_bytes` of it does not hold. Quotas add it to
// the member's own bytes.
inline uint64_t count_peer_bytes(std::string_view descriptor, uint64_t payload_bytes) {
  return descriptor.empty() ? 0
                            : std::max(count_copy_bytes(descriptor), payload_bytes) - payload_bytes;
}

// What an entry's encoding may take from the entries before it, back to the last restart entry.
struct EntryContext {
  EpochNumber epoch = 0;
  uint32_t rank = 0;
  std::string_view region;
  // Of the last payload that is not inline; 0 if there is none.
  uint32_t payload_bytes = 0;
  uint64_t payload_end = 0;

  void add_entry(const Entry& entry) {
    epoch = entry.order.epoch;
    rank = entry.order.rank;
    region = entry.region;
    if (is_inline_size(entry.payload_bytes)) return;
    payload_bytes = entry.payload_bytes;
    payload_end = entry.payload_offset + entry.payload_bytes;
  }
};

inline bool erases_object(RecordKind kind) {
  return kind == RecordKind::kEraseObject || kind == RecordKind::kTruncate ||
         kind == RecordKind::kLostKeys || kind == RecordKind::kPunchBox;
}
inline bool updates_chunk(RecordKind kind) {
  return kind == RecordKind::kWrite || kind == RecordKind::kPunch ||
         kind == RecordKind::kLostRegion;
}
inline bool updates_key(RecordKind kind) {
  return kind == RecordKind::kPut || kind == RecordKind::kDeleteKey ||
         kind == RecordKind::kLostValue;
}

// A chunk's first coordinate, along which most arrays grow. Any key has one.
inline uint64_t get_chunk_row(std::string_view key) {
  return std::min(ByteReader(key).read_varint(), UINT64_MAX - 1);
}
// False if the segment has no record that affects a chunk of `row`, apart from range tombstones.
inline bool may_contain_chunk_row(const disk::SegmentInfo& info, uint64_t row) {
  return info.end_chunk_row() == 0 || (row >= info.first_chunk_row() && row < info.end_chunk_row());
}

// The bit of SegmentInfo.chunk_only_groups that any other record of `group` clears.
inline uint64_t get_group_bit(GroupId group) { return uint64_t{1} << group.value % 64; }
// False if all records that the segment has for `group` are chunk updates.
inline bool may_contain_values(const disk::SegmentInfo& info, GroupId group) {
  return (info.chunk_only_groups() & get_group_bit(group)) == 0;
}

// The space that a version is taken to occupy, for pacing writes.
inline uint64_t get_entry_cost(std::string_view sort_key, uint64_t payload_bytes) {
  return sort_key.size() - kObjectPrefixBytes + 16 + payload_bytes;
}

std::string make_filter(std::span<const uint64_t> key_hashes);
void prefetch_filter(std::string_view filter, uint64_t key_hash);
bool may_contain_key(std::string_view filter, uint64_t key_hash);

// The entries of an index block at which decoding can start.
class RestartTable {
 public:
  explicit RestartTable(std::string_view block);

  size_t get_count() const { return count_; }  // 0 if the block is malformed.
  // The encoding from a restart entry to the end of the block; empty for get_count().
  std::string_view get_entries(size_t index) const;
  std::string_view get_key(size_t index) const;
  // Returns the last restart entry whose key is below `start_key`, or the first.
  size_t find_start(std::string_view start_key) const;
  // Returns a block with the entries from the first restart entry up to the second.
  Buffer copy_part(size_t first_index, size_t end_index) const;

 private:
  static constexpr size_t kFieldBytes = sizeof(uint32_t);

  size_t get_field(size_t offset) const;

  std::string_view block_;
  std::string_view entries_;
  size_t count_ = 0;
};

class BlockDecoder {
 public:
  BlockDecoder() = default;
  // Starts at or shortly before the first entry whose key is not below `start_key`.
  // The entries of an index copy have no `inline_payload` and no `checksums`.
  BlockDecoder(std::string_view block, std::string_view start_key, bool is_index_copy = false);

  // Returns false at the end of the block, or if it is malformed.
  bool read_next();
  bool has_failed() const { return reader_.has_failed(); }
  const std::string& get_key() const { return key_; }
  const Entry& get_entry() const { return entry_; }
  // The encoding of the entries that read_next() has yet to return.
  std::string_view get_remaining_entries() const { return reader_.get_remaining(); }

 private:
  ByteReader reader_{{}};
  std::string key_;
  Entry entry_;
  EntryContext context_;
  bool is_index_copy_ = false;
};

}  // namespace epochstore::storage
