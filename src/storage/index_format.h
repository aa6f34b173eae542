#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/coding.h"
#include "common/identifiers.h"
#include "protocol/record.h"
#include "storage/storage.pb.h"

namespace epochstore::storage {

class Segment;

// A payload is checksummed in pieces of this size, so that a small read verifies a small range.
inline constexpr size_t kPieceBytes = size_t{16} << 10;

// A payload this small is stored in its index entry, so that neither a lookup nor a compaction
// spends a disk request on it.
inline bool is_inline_size(uint64_t payload_bytes) { return payload_bytes <= 32; }

// A sort key is the big-endian group, the big-endian object id, and the record's key.
inline constexpr size_t kGroupPrefixBytes = 4;
inline constexpr size_t kObjectPrefixBytes = kGroupPrefixBytes + 16;
std::string make_group_prefix(GroupId group);
void assign_sort_key(std::string& sort_key, GroupId group, const ObjectId& object,
                     std::string_view key);
std::string make_sort_key(GroupId group, const ObjectId& object, std::string_view key = {});

// One version of a key. The views point into an index block.
struct Entry {
  RecordKind kind = RecordKind::kWrite;
  OrderKey order;
  std::string_view region;
  uint64_t payload_offset = 0;
  uint32_t payload_bytes = 0;
  std::string_view checksums;       // Four bytes per piece.
  std::string_view inline_payload;  // If not empty, it replaces the offset and the checksums.
  const Segment* segment = nullptr;
};

inline bool erases_object(RecordKind kind) {
  return kind == RecordKind::kEraseObject || kind == RecordKind::kTruncate;
}

// The space that a version is taken to occupy, for deciding what to compact.
inline uint64_t get_entry_cost(std::string_view sort_key, uint64_t payload_bytes) {
  return sort_key.size() - kObjectPrefixBytes + 16 + payload_bytes;
}

uint32_t compute_piece_checksum(std::string_view piece);
bool may_contain_key(const disk::Directory::Block& block, uint64_t key_hash);

// Collects a segment's entries in any order, and encodes its index.
class IndexBuilder {
 public:
  // `record.payload` is inline, or at `payload_offset` in the segment; `record.object` and `key`
  // are unused.
  void add_record(std::string_view sort_key, const Record& record, uint64_t payload_offset);
  size_t get_memory_bytes() const { return arena_.size() + slots_.size() * sizeof(Slot); }
  size_t get_entry_count() const { return slots_.size(); }

  // Returns the blocks and the directory. Describes them in `info`, as placed at `index_offset`.
  std::string encode_index(uint64_t index_offset, disk::SegmentInfo& info);

 private:
  struct Slot {
    uint64_t sort_word = 0;  // Lets the sort compare slots without touching the arena.
    size_t offset = 0;
    uint32_t key_bytes = 0;
    uint32_t body_bytes = 0;
  };
  std::string_view get_key(const Slot& slot) const {
    return {&arena_[slot.offset], slot.key_bytes};
  }

  uint64_t get_order_word(const Slot& slot) const;
  void sort_slots(std::span<Slot> slots, size_t depth);

  std::string arena_;
  std::vector<Slot> slots_;
  uint64_t external_payload_bytes_ = 0;
  uint64_t cost_bytes_ = 0;
  bool has_object_erasers_ = false;
  EpochNumber min_epoch_ = ~EpochNumber{0};
};

class BlockDecoder {
 public:
  BlockDecoder() = default;
  // Starts at or shortly before the first entry whose key is not below `start_key`.
  BlockDecoder(std::string_view block, std::string_view start_key);

  // Returns false at the end of the block, or if it is malformed.
  bool read_next();
  bool has_failed() const { return reader_.has_failed(); }
  const std::string& get_key() const { return key_; }
  const Entry& get_entry() const { return entry_; }

 private:
  ByteReader reader_{{}};
  std::string key_;
  Entry entry_;
};

}  // namespace epochstore::storage
