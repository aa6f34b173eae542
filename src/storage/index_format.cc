#include "storage/index_format.h"

#include <algorithm>

#include "common/hash.h"

// entry: varint bytes shared with the previous key, the rest of the key, kind (1 byte), varints
//        epoch, rank, sequence, the region, varints payload offset and size, piece checksums
namespace epochstore::storage {
namespace {

constexpr size_t kBlockBytes = size_t{16} << 10;
constexpr size_t kFilterBitsPerKey = 12;
constexpr unsigned kFilterProbeCount = 6;

size_t get_filter_bit(uint64_t key_hash, unsigned probe, size_t filter_bytes) {
  const auto mixed = static_cast<uint32_t>(key_hash + probe * (key_hash >> 32));
  return (uint64_t{mixed} * filter_bytes * 8) >> 32;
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
  Slot slot{__builtin_bswap64(ByteReader(sort_key).read_fixed<uint64_t>()), arena_.size(),
            static_cast<uint32_t>(sort_key.size())};
  arena_.append(sort_key);
  append_fixed(arena_, record.kind);
  append_varint(arena_, record.order.epoch);
  append_varint(arena_, record.order.rank);
  append_varint(arena_, record.order.sequence);
  append_length_prefixed(arena_, record.region);
  append_varint(arena_, record.payload.empty() ? 0 : payload_offset);
  append_varint(arena_, record.payload.size());
  for (size_t offset = 0; offset < record.payload.size(); offset += kPieceBytes) {
    append_fixed(arena_, compute_piece_checksum(record.payload.substr(offset, kPieceBytes)));
  }
  slot.body_bytes = static_cast<uint32_t>(arena_.size() - slot.offset - slot.key_bytes);
  slots_.push_back(slot);
  payload_bytes_ += record.payload.size();
  cost_bytes_ += get_entry_cost(sort_key, record.payload.size());
  min_epoch_ = std::min(min_epoch_, record.order.epoch);
}

std::string IndexBuilder::encode_index(uint64_t index_offset, disk::SegmentInfo& info) {
  std::ranges::sort(slots_, [this](const Slot& left, const Slot& right) {
    if (left.key_prefix != right.key_prefix) return left.key_prefix < right.key_prefix;
    const int order = get_key(left).compare(get_key(right));
    return order != 0 ? order < 0 : left.offset < right.offset;
  });

  std::string index;
  disk::Directory directory;
  std::vector<uint64_t> key_hashes;
  std::string_view previous_key;
  size_t block_offset = 0;
  uint32_t group_count = 0;
  for (const Slot& slot : slots_) {
    const std::string_view key = get_key(slot);
    const auto common_bytes =
        static_cast<size_t>(std::ranges::mismatch(key, previous_key).in1 - key.begin());
    if (common_bytes < kGroupPrefixBytes) ++group_count;
    const size_t shared_bytes = key_hashes.empty() ? 0 : common_bytes;
    if (key_hashes.empty() || key != previous_key) key_hashes.push_back(compute_hash64(key));
    append_varint(index, shared_bytes);
    append_length_prefixed(index, key.substr(shared_bytes));
    index.append(arena_, slot.offset + slot.key_bytes, slot.body_bytes);
    previous_key = key;
    if (index.size() - block_offset < kBlockBytes && &slot != &slots_.back()) continue;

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
  info.set_min_epoch(min_epoch_);
  info.set_index_offset(index_offset);
  info.set_directory_offset(index_offset + index.size());
  info.set_directory_size(encoded_directory.size());
  info.set_directory_checksum(compute_hash64(encoded_directory));
  info.set_entry_count(slots_.size());
  info.set_entry_memory_bytes(get_memory_bytes());
  info.set_cost_bytes(cost_bytes_ + index_offset - payload_bytes_);
  info.set_group_count(group_count);
  return index + encoded_directory;
}

bool BlockDecoder::read_next() {
  if (reader_.is_at_end()) return false;
  const uint64_t shared_bytes = reader_.read_varint();
  if (shared_bytes > key_.size()) reader_.set_failed();
  key_.resize(std::min<uint64_t>(shared_bytes, key_.size()));
  key_.append(reader_.read_length_prefixed());
  entry_.kind = static_cast<RecordKind>(reader_.read_fixed<uint8_t>());
  entry_.order.epoch = reader_.read_varint();
  entry_.order.rank = reader_.read_varint<uint32_t>();
  entry_.order.sequence = reader_.read_varint();
  entry_.region = reader_.read_length_prefixed();
  entry_.payload_offset = reader_.read_varint();
  entry_.payload_bytes = reader_.read_varint<uint32_t>();
  entry_.checksums = reader_.read_bytes((entry_.payload_bytes + kPieceBytes - 1) / kPieceBytes * 4);
  if (key_.size() < kObjectPrefixBytes) reader_.set_failed();
  return !reader_.has_failed();
}

}  // namespace epochstore::storage
