#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/interner.h"
#include "storage/format/index_format.h"

namespace epochstore::storage {

// Collects a segment's entries in any order.
class IndexBuilder {
 public:
  // `record` is valid. Its payload is inline, or at `payload_offset` in the segment, and is hashed
  // only if it has no `checksums`. With those, `payload_bytes` can replace one that is not inline.
  void add_record(GroupId group, const Record& record, uint64_t payload_offset,
                  std::optional<uint32_t> payload_bytes = std::nullopt);
  // As above, but `sort_key` replaces the group, `record.object` and `record.key`.
  void add_record(std::string_view sort_key, Record record, uint64_t payload_offset,
                  std::optional<uint32_t> payload_bytes = std::nullopt);
  // `entry_index` counts the records in the order of addition.
  void set_payload_offset(size_t entry_index, uint64_t payload_offset) {
    slots_[entry_index].payload_offset = payload_offset;
  }
  size_t get_memory_bytes() const {
    return entry_bytes_ + slots_.size() * sizeof(Slot) + prefixes_.get_memory_bytes();
  }
  // Both ignore the prefix compression, and also the directory.
  size_t estimate_index_bytes() const { return entry_bytes_; }
  size_t estimate_copy_bytes() const { return entry_bytes_ - inline_bytes_; }
  size_t get_entry_count() const { return slots_.size(); }

  // IndexEncoder::finish() in one call.
  std::string encode_index(uint64_t index_offset, disk::SegmentInfo& info) const;

 private:
  friend class IndexEncoder;

  // Compares like the first kObjectPrefixBytes of a sort key.
  struct Prefix {
    GroupId group;
    ObjectId object;

    auto operator<=>(const Prefix&) const = default;
    size_t get_hash() const {
      return object.high ^ (object.low + group.value) * 0x9e3779b97f4a7c15;
    }
  };
  struct Slot {
    const char* data = nullptr;  // The size of the record's key (4 bytes), the key, and the body.
    uint64_t payload_offset = 0;
    uint32_t body_bytes = 0;
    uint32_t prefix_index = 0;

    std::string_view get_key() const {
      uint32_t size = 0;
      std::memcpy(&size, data, sizeof size);
      return {data + sizeof size, size};
    }
    // The entry from its kind on, which omits no field but has a payload offset of 0.
    std::string_view get_body() const { return {get_key().data() + get_key().size(), body_bytes}; }
  };
  struct SortItem {
    uint64_t word = 0;
    uint32_t slot_index = 0;
  };

  char* reserve_bytes(size_t max_bytes);
  uint64_t get_order_word(const Slot& slot) const;
  void sort_items(std::vector<SortItem>& items, size_t depth) const;

  // Entries do not move, and have no prefix: it would be half of a typical one.
  BufferList arena_;
  size_t last_buffer_used_bytes_ = 0;
  std::vector<Slot> slots_;
  Interner<Prefix> prefixes_;
  size_t entry_bytes_ = 0;
  size_t inline_bytes_ = 0;  // The payloads among those.
  uint64_t saved_bytes_ = 0;
  uint64_t peer_bytes_ = 0;
  bool has_object_range_tombstones_ = false;
  uint64_t first_chunk_row_ = UINT64_MAX;
  uint64_t end_chunk_row_ = 1;  // 0 would mean that the rows are unknown.
  uint64_t chunk_only_groups_ = UINT64_MAX;
  EpochNumber min_epoch_ = ~EpochNumber{0};
  EpochNumber max_epoch_ = 0;
};

// The storage format version. A restart recognizes an index of version 3 by encoding it again.
enum class IndexVersion : uint8_t { k3, k4 };

// Sorts and encodes the entries of `builder`, which outlives it and does not change meanwhile.
class IndexEncoder {
 public:
  explicit IndexEncoder(const IndexBuilder& builder, IndexVersion version = IndexVersion::k4);
  ~IndexEncoder();

  // Works for about a millisecond, or sorts one object's entries in one group if that is longer.
  // Returns whether entries remain.
  bool encode_step();
  // Encodes the rest. Returns the blocks and the directory, and describes them in `info`, as placed
  // at `index_offset`.
  std::string finish(uint64_t index_offset, disk::SegmentInfo& info);
  // After finish(): for each record in the order of addition, the count of its group's entries
  // that precede it in the index.
  const std::vector<uint32_t>& get_positions() const { return positions_; }

 private:
  class BlockEncoder;

  // Returns the count of its entries.
  size_t encode_prefix(uint32_t prefix_index);

  const IndexBuilder& builder_;
  const std::unique_ptr<BlockEncoder> blocks_;
  std::vector<uint32_t> remaining_prefixes_;  // Their indexes, from the highest prefix down.
  std::vector<uint32_t> slot_indexes_;        // Grouped by prefix.
  std::vector<uint32_t> prefix_offsets_;      // Into `slot_indexes_`.
  std::vector<IndexBuilder::SortItem> items_;
  std::vector<uint32_t> positions_;
  std::optional<GroupId> group_;
  uint32_t group_count_ = 0;
  uint32_t next_position_ = 0;
};

}  // namespace epochstore::storage
