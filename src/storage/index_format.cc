#include "storage/index_format.h"

#include <algorithm>
#include <ranges>

#include "common/hash.h"

// block: entries, the offset of each restart entry (4 bytes each), their count (4)
// entry: varint bytes shared with the previous key, the rest of the key, kind (1 byte), varints
//        epoch, rank, sequence, the region, varints payload offset and size, piece checksums
//        (with kInlineFlag in the kind, the payload with a varint length follows the region)
namespace epochstore::storage {
namespace {

constexpr size_t kBlockBytes = size_t{16} << 10;
// Every so many entries, one has its whole key, which allows a binary search.
constexpr size_t kRestartInterval = 32;
constexpr uint8_t kInlineFlag = 0x80;
constexpr size_t kFilterBitsPerKey = 12;
constexpr unsigned kFilterProbeCount = 6;

size_t get_filter_bit(uint64_t key_hash, unsigned probe, size_t filter_bytes) {
  const auto mixed = static_cast<uint32_t>(key_hash + probe * (key_hash >> 32));
  return (uint64_t{mixed} * filter_bytes * 8) >> 32;
}

// Eight bytes of `key` as a big-endian number, padded with zeros.
uint64_t get_key_word(std::string_view key, size_t depth) {
  uint64_t word = 0;
  if (depth + sizeof word <= key.size()) {
    std::memcpy(&word, key.data() + depth, sizeof word);
  } else if (depth < key.size()) {
    std::memcpy(&word, key.data() + depth, key.size() - depth);
  }
  return __builtin_bswap64(word);
}

std::string make_filter(const std::vector<uint64_t>& key_hashes) {
  std::string filter(key_hashes.size() * kFilterBitsPerKey / 8 + 8, '\0');
  for (const uint64_t key_hash : key_hashes) {
    for (unsigned probe = 0; probe < kFilterProbeCount; ++probe) {
      const size_t bit = get_filter_bit(key_hash, probe, filter.size());
      filter[bit / 8] = static_cast<char>(filter[bit / 8] | 1 << bit % 8);
    }
  }
  return filter;
}

}  // namespace

std::string make_group_prefix(GroupId group) {
  std::string prefix;
  append_fixed(prefix, __builtin_bswap32(group.value));
  return prefix;
}

void assign_sort_key(std::string& sort_key, GroupId group, const ObjectId& object,
                     std::string_view key) {
  sort_key.resize(kObjectPrefixBytes + key.size());
  char* output = write_fixed(sort_key.data(), __builtin_bswap32(group.value));
  output = write_fixed(output, __builtin_bswap64(object.high));
  std::ranges::copy(key, write_fixed(output, __builtin_bswap64(object.low)));
}

std::string make_sort_key(GroupId group, const ObjectId& object, std::string_view key) {
  std::string sort_key;
  assign_sort_key(sort_key, group, object, key);
  return sort_key;
}

uint32_t compute_piece_checksum(std::string_view piece) {
  return static_cast<uint32_t>(compute_hash64(piece));
}

bool may_contain_key(const disk::Directory::Block& block, uint64_t key_hash) {
  const std::string& filter = block.filter();
  for (unsigned probe = 0; probe < kFilterProbeCount && !filter.empty(); ++probe) {
    const size_t bit = get_filter_bit(key_hash, probe, filter.size());
    if ((filter[bit / 8] >> bit % 8 & 1) == 0) return false;
  }
  return true;
}

void IndexBuilder::add_record(std::string_view sort_key, const Record& record,
                              uint64_t payload_offset) {
  Slot slot{0, arena_.size(), static_cast<uint32_t>(sort_key.size())};
  char fields[1 + 4 * kMaxVarintBytes];
  const bool is_inline = is_inline_size(record.payload.size());
  const auto tag =
      static_cast<uint8_t>(static_cast<uint8_t>(record.kind) | (is_inline ? kInlineFlag : 0));
  char* end = write_varint(write_fixed(fields, tag), record.order.epoch);
  end = write_varint(write_varint(end, record.order.rank), record.order.sequence);
  end = write_varint(end, record.region.size());
  arena_.append(sort_key).append(fields, end - fields).append(record.region);
  if (is_inline) {
    append_length_prefixed(arena_, record.payload);
  } else {
    end = write_varint(write_varint(fields, payload_offset), record.payload.size());
    arena_.append(fields, end - fields);
    for (size_t offset = 0; offset < record.payload.size(); offset += kPieceBytes) {
      append_fixed(arena_, compute_piece_checksum(record.payload.substr(offset, kPieceBytes)));
    }
    external_payload_bytes_ += record.payload.size();
  }
  slot.body_bytes = static_cast<uint32_t>(arena_.size() - slot.offset - slot.key_bytes);
  slots_.push_back(slot);
  cost_bytes_ += get_entry_cost(sort_key, record.payload.size());
  has_object_erasers_ |= erases_object(record.kind);
  min_epoch_ = std::min(min_epoch_, record.order.epoch);
}

// Ascends as the order key descends, for all but extreme keys. Readers do not rely on that, but it
// spares them a sort.
uint64_t IndexBuilder::get_order_word(const Slot& slot) const {
  ByteReader reader({&arena_[slot.offset + slot.key_bytes + 1], slot.body_bytes - 1});
  const uint64_t epoch = reader.read_varint() - min_epoch_;
  const uint64_t rank = reader.read_varint();
  return ~((epoch << 44) + (rank << 22) + reader.read_varint());
}

// Sorts by one word of the keys at a time: they share long prefixes, which a comparison of whole
// keys would fetch from the arena again and again. The keys are equal before `depth`.
void IndexBuilder::sort_slots(std::span<Slot> slots, size_t depth) {
  const auto is_before = [](const Slot& left, const Slot& right) {
    return left.sort_word != right.sort_word ? left.sort_word < right.sort_word
                                             : left.offset < right.offset;
  };
  const bool has_more_bytes =
      std::ranges::any_of(slots, [&](const Slot& slot) { return slot.key_bytes > depth; });
  if (!has_more_bytes) {
    for (Slot& slot : slots) slot.sort_word = get_order_word(slot);
    // The keys can still differ in their count of trailing zeros.
    std::ranges::sort(slots, [&](const Slot& left, const Slot& right) {
      return left.key_bytes != right.key_bytes ? left.key_bytes < right.key_bytes
                                               : is_before(left, right);
    });
    return;
  }
  for (Slot& slot : slots) slot.sort_word = get_key_word(get_key(slot), depth);
  if (!std::ranges::is_sorted(slots, is_before)) std::ranges::sort(slots, is_before);
  while (!slots.empty()) {
    size_t count = 1;
    while (count < slots.size() && slots[count].sort_word == slots[0].sort_word) ++count;
    if (count > 1) sort_slots(slots.first(count), depth + sizeof(uint64_t));
    slots = slots.subspan(count);
  }
}

std::string IndexBuilder::encode_index(uint64_t index_offset, disk::SegmentInfo& info) {
  sort_slots(slots_, 0);
  std::string index;
  disk::Directory directory;
  std::vector<uint64_t> key_hashes;
  std::vector<uint32_t> restart_offsets;
  size_t block_entry_count = 0;
  std::string_view previous_key;
  size_t block_offset = 0;
  uint32_t group_count = 0;
  for (const Slot& slot : slots_) {
    const std::string_view key = get_key(slot);
    const auto common_bytes =
        static_cast<size_t>(std::ranges::mismatch(key, previous_key).in1 - key.begin());
    if (common_bytes < kGroupPrefixBytes) ++group_count;
    const bool is_restart = block_entry_count++ % kRestartInterval == 0;
    if (is_restart) restart_offsets.push_back(static_cast<uint32_t>(index.size() - block_offset));
    const size_t shared_bytes = is_restart ? 0 : common_bytes;
    if (key_hashes.empty() || key != previous_key) key_hashes.push_back(compute_hash64(key));
    append_varint(index, shared_bytes);
    append_length_prefixed(index, key.substr(shared_bytes));
    index.append(arena_, slot.offset + slot.key_bytes, slot.body_bytes);
    previous_key = key;
    if (index.size() - block_offset < kBlockBytes && &slot != &slots_.back()) continue;

    for (const uint32_t offset : restart_offsets) append_fixed(index, offset);
    append_fixed(index, static_cast<uint32_t>(restart_offsets.size()));
    restart_offsets.clear();
    block_entry_count = 0;
    disk::Directory::Block& block = *directory.add_blocks();
    block.set_last_key(key.data(), key.size());
    block.set_offset(block_offset);
    block.set_size(static_cast<uint32_t>(index.size() - block_offset));
    block.set_checksum(compute_hash64(std::string_view(index).substr(block_offset)));
    block.set_filter(make_filter(key_hashes));
    key_hashes.clear();
    block_offset = index.size();
  }

  const std::string encoded_directory = directory.SerializeAsString();
  info.set_has_object_erasers(has_object_erasers_);
  info.set_min_epoch(min_epoch_);
  info.set_index_offset(index_offset);
  info.set_directory_offset(index_offset + index.size());
  info.set_directory_size(encoded_directory.size());
  info.set_directory_checksum(compute_hash64(encoded_directory));
  info.set_entry_count(slots_.size());
  info.set_entry_memory_bytes(get_memory_bytes());
  info.set_cost_bytes(cost_bytes_ + index_offset - external_payload_bytes_);
  info.set_group_count(group_count);
  index += encoded_directory;
  return index;
}

BlockDecoder::BlockDecoder(std::string_view block, std::string_view start_key) {
  constexpr size_t kFieldBytes = sizeof(uint32_t);
  const auto get_field = [&](size_t offset) {
    return ByteReader(block.substr(offset)).read_fixed<uint32_t>();
  };
  const size_t count = block.size() < kFieldBytes ? 0 : get_field(block.size() - kFieldBytes);
  if (count == 0 || count >= block.size() / kFieldBytes) {
    reader_.set_failed();
    return;
  }
  const std::string_view entries = block.substr(0, block.size() - (count + 1) * kFieldBytes);
  const auto get_restart = [&](size_t index) {
    const size_t offset = get_field(entries.size() + index * kFieldBytes);
    return ByteReader(entries.substr(std::min(offset, entries.size())));
  };
  const auto is_below_start = [&](size_t index) {
    ByteReader reader = get_restart(index);
    reader.read_varint();
    return reader.read_length_prefixed() < start_key;
  };
  const auto indexes = std::views::iota(size_t{1}, count);
  reader_ = get_restart(std::ranges::partition_point(indexes, is_below_start) - indexes.begin());
}

bool BlockDecoder::read_next() {
  if (reader_.is_at_end()) return false;
  const uint64_t shared_bytes = reader_.read_varint();
  if (shared_bytes > key_.size()) reader_.set_failed();
  key_.resize(std::min<uint64_t>(shared_bytes, key_.size()));
  key_.append(reader_.read_length_prefixed());
  const auto tag = reader_.read_fixed<uint8_t>();
  entry_ = {.kind = static_cast<RecordKind>(tag & ~kInlineFlag)};
  entry_.order.epoch = reader_.read_varint();
  entry_.order.rank = reader_.read_varint<uint32_t>();
  entry_.order.sequence = reader_.read_varint();
  entry_.region = reader_.read_length_prefixed();
  if ((tag & kInlineFlag) != 0) {
    entry_.inline_payload = reader_.read_length_prefixed();
    entry_.payload_bytes = static_cast<uint32_t>(entry_.inline_payload.size());
  } else {
    entry_.payload_offset = reader_.read_varint();
    entry_.payload_bytes = reader_.read_varint<uint32_t>();
    entry_.checksums =
        reader_.read_bytes((entry_.payload_bytes + kPieceBytes - 1) / kPieceBytes * 4);
  }
  if (key_.size() < kObjectPrefixBytes || entry_.payload_offset > INT64_MAX) reader_.set_failed();
  return !reader_.has_failed();
}

}  // namespace epochstore::storage
