#pragma once

#include "epochstore/limits.h"
#include "protocol/data/batch.h"
#include "storage/format/index_format.h"

// The encoding of an index entry after its key. Both directions run once per record and replica,
// so they are inline.
//
// entry: kind and flags (1 byte), varints epoch, rank and sequence, the region with a varint
//        length; if it is coded, the descriptor likewise, the fragment index (1) and the varint
//        size of the record's data; any block table with a varint length, varints payload offset
//        and size, piece checksums
namespace epochstore::storage {

inline constexpr size_t kMaxEntryOverheadBytes = 3 + 9 * kMaxVarintBytes;

// These bits are 0 for a higher kind or one with kCompressedFlag or kCodedFlag, which then follows
// in a byte of its own.
inline constexpr uint8_t kKindMask = 0x07;
// The payload, with a varint length, replaces its offset, size and checksums.
inline constexpr uint8_t kInlineFlag = 0x80;
// The other flags omit fields that follow from the EntryContext. Format version 3 has none.
inline constexpr uint8_t kSameEpochFlag = 0x40;
inline constexpr uint8_t kSameRankFlag = 0x20;
inline constexpr uint8_t kSameExtentFlag = 0x10;  // The region, and the size unless it is inline.
inline constexpr uint8_t kAdjacentFlag = 0x08;    // The offset is `payload_end`.

// Omits what `previous` allows, if it is given.
[[gnu::always_inline]] inline char* write_entry(char* output, const Entry& entry,
                                                const EntryContext* previous) {
  const bool is_inline = is_inline_size(entry.payload_bytes);
  const auto kind = static_cast<uint8_t>(static_cast<uint8_t>(entry.kind) |
                                         (entry.block_table.empty() ? 0 : kCompressedFlag) |
                                         (entry.is_coded() ? kCodedFlag : 0));
  unsigned tag = (kind <= kKindMask ? kind : 0) | (is_inline ? kInlineFlag : 0);
  if (previous != nullptr) {
    const bool has_payloads = !is_inline && previous->payload_bytes != 0;
    if (entry.order.epoch == previous->epoch) tag |= kSameEpochFlag;
    if (entry.order.rank == previous->rank) tag |= kSameRankFlag;
    if ((is_inline || entry.payload_bytes == previous->payload_bytes) &&
        entry.region == previous->region) {
      tag |= kSameExtentFlag;
    }
    if (has_payloads && entry.payload_offset == previous->payload_end) tag |= kAdjacentFlag;
  }
  output = write_fixed(output, static_cast<uint8_t>(tag));
  if (kind > kKindMask) output = write_fixed(output, kind);
  if ((tag & kSameEpochFlag) == 0) output = write_varint(output, entry.order.epoch);
  if ((tag & kSameRankFlag) == 0) output = write_varint(output, entry.order.rank);
  output = write_varint(output, entry.order.sequence);
  if ((tag & kSameExtentFlag) == 0) output = write_length_prefixed(output, entry.region);
  if (entry.is_coded()) {
    output = write_fixed(write_length_prefixed(output, entry.descriptor), entry.fragment_index);
    output = write_varint(output, entry.coded_data_bytes);
  }
  if (!entry.block_table.empty()) output = write_length_prefixed(output, entry.block_table);
  if (is_inline) return write_length_prefixed(output, entry.inline_payload);
  if ((tag & kAdjacentFlag) == 0) output = write_varint(output, entry.payload_offset);
  if ((tag & kSameExtentFlag) == 0) output = write_varint(output, entry.payload_bytes);
  return write_bytes(output, entry.checksums);
}

[[gnu::always_inline]] inline void read_entry(ByteReader& reader, const EntryContext& previous,
                                              Entry& entry, bool is_index_copy = false) {
  const auto tag = reader.read_fixed<uint8_t>();
  const bool has_same_extent = (tag & kSameExtentFlag) != 0;
  const int kind = (tag & kKindMask) != 0 ? tag & kKindMask : reader.read_fixed<uint8_t>();
  entry = {.kind = static_cast<RecordKind>(kind & ~(kCompressedFlag | kCodedFlag))};
  entry.order.epoch = (tag & kSameEpochFlag) != 0 ? previous.epoch : reader.read_varint();
  entry.order.rank = (tag & kSameRankFlag) != 0 ? previous.rank : reader.read_varint<uint32_t>();
  entry.order.sequence = reader.read_varint();
  entry.region = has_same_extent ? previous.region : reader.read_length_prefixed();
  if ((kind & kCodedFlag) != 0) {
    // The descriptor is validated only when it is used.
    entry.descriptor = reader.read_length_prefixed();
    entry.fragment_index = reader.read_fixed<uint8_t>();
    entry.coded_data_bytes = reader.read_varint<uint32_t>();
    if (entry.coded_data_bytes == 0 || entry.coded_data_bytes > kMaxValueBytes ||
        (entry.kind != RecordKind::kWrite && entry.kind != RecordKind::kPut)) {
      entry.descriptor = {};
      reader.set_failed();
    }
  }
  if ((kind & kCompressedFlag) != 0) {
    entry.block_table = reader.read_length_prefixed();
    // The offsets are validated only when the payload is read.
    if (!entry.get_blocks().has_valid_size()) {
      entry.block_table = {};
      reader.set_failed();
    }
  }
  if ((tag & kInlineFlag) != 0) {
    entry.payload_bytes = reader.read_varint<uint32_t>();
    if (!is_index_copy) entry.inline_payload = reader.read_bytes(entry.payload_bytes);
    return;
  }
  entry.payload_offset =
      (tag & kAdjacentFlag) != 0 ? previous.payload_end : reader.read_short_varint();
  entry.payload_bytes = has_same_extent ? previous.payload_bytes : reader.read_varint<uint32_t>();
  if (is_index_copy) return;
  entry.checksums = reader.read_bytes(entry.get_blocks().get_checksum_bytes());
}

}  // namespace epochstore::storage
