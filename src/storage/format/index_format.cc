#include "storage/format/index_format.h"

#include <algorithm>
#include <ranges>

#include "common/hash.h"
#include "protocol/coding/descriptor.h"
#include "storage/format/entry_codec.h"

// block: entries, the offset of each restart entry (4 bytes each), their count (4)
// entry: varint bytes shared with the previous key, the rest of the key; then see entry_codec.h
namespace epochstore::storage {
namespace {

constexpr size_t kFilterBitsPerKey = 12;
constexpr unsigned kFilterProbeCount = 6;
constexpr unsigned kFirstProbeCount = 3;  // These reject 94% of absent keys.

size_t get_filter_bit(uint64_t key_hash, unsigned probe, size_t filter_bytes) {
  const auto mixed = static_cast<uint32_t>(key_hash + probe * (key_hash >> 32));
  return (uint64_t{mixed} * filter_bytes * 8) >> 32;
}

}  // namespace

std::string make_filter(std::span<const uint64_t> key_hashes) {
  std::string filter(key_hashes.size() * kFilterBitsPerKey / 8 + 8, '\0');
  for (const uint64_t key_hash : key_hashes) {
    for (unsigned probe = 0; probe < kFilterProbeCount; ++probe) {
      const size_t bit = get_filter_bit(key_hash, probe, filter.size());
      filter[bit / 8] = static_cast<char>(filter[bit / 8] | 1 << bit % 8);
    }
  }
  return filter;
}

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
  write_bytes(write_fixed(output, __builtin_bswap64(object.low)), key);
}

std::string make_sort_key(GroupId group, const ObjectId& object, std::string_view key) {
  std::string sort_key;
  assign_sort_key(sort_key, group, object, key);
  return sort_key;
}

GroupId get_sort_key_group(std::string_view sort_key) {
  return GroupId(static_cast<uint32_t>(get_key_word(sort_key, 0) >> 32));
}

ObjectId get_sort_key_object(std::string_view sort_key) {
  ByteReader reader(sort_key.substr(kGroupPrefixBytes));
  const uint64_t high = __builtin_bswap64(reader.read_fixed<uint64_t>());
  return {high, __builtin_bswap64(reader.read_fixed<uint64_t>())};
}

Buffer detach_entry(Entry& entry) {
  const auto fields = {&entry.region, &entry.checksums, &entry.inline_payload, &entry.block_table,
                       &entry.descriptor};
  size_t byte_count = 0;
  for (const std::string_view* field : fields) byte_count += field->size();
  Buffer storage = Buffer::allocate(byte_count);
  for (char* output = storage.data(); std::string_view * field : fields) {
    const char* const begin = std::exchange(output, write_bytes(output, *field));
    *field = {begin, output};
  }
  return storage;
}

uint64_t count_copy_bytes(std::string_view descriptor) {
  const std::optional<Descriptor> decoded = Descriptor::decode(descriptor);
  return decoded ? decoded->count_stored_bytes() : 0;
}

void prefetch_filter(std::string_view filter, uint64_t key_hash) {
  for (unsigned probe = 0; probe < kFirstProbeCount; ++probe) {
    __builtin_prefetch(filter.data() + get_filter_bit(key_hash, probe, filter.size()) / 8);
  }
}

bool may_contain_key(std::string_view filter, uint64_t key_hash) {
  if (filter.empty()) return true;
  // Without a branch per probe, their cache misses overlap.
  const auto has_bits = [&](unsigned first_probe, unsigned end_probe) {
    unsigned bits = 1;
    for (unsigned probe = first_probe; probe < end_probe; ++probe) {
      const size_t bit = get_filter_bit(key_hash, probe, filter.size());
      bits &= static_cast<uint8_t>(filter[bit / 8]) >> bit % 8;
    }
    return bits != 0;
  };
  return has_bits(0, kFirstProbeCount) && has_bits(kFirstProbeCount, kFilterProbeCount);
}

RestartTable::RestartTable(std::string_view block) : block_(block) {
  const size_t count = block.size() < kFieldBytes ? 0 : get_field(block.size() - kFieldBytes);
  if (count >= block.size() / kFieldBytes) return;
  count_ = count;
  entries_ = block.substr(0, block.size() - (count + 1) * kFieldBytes);
}

size_t RestartTable::get_field(size_t offset) const {
  return ByteReader(block_.substr(offset)).read_fixed<uint32_t>();
}

std::string_view RestartTable::get_entries(size_t index) const {
  const size_t offset =
      index < count_ ? get_field(entries_.size() + index * kFieldBytes) : SIZE_MAX;
  return entries_.substr(std::min(offset, entries_.size()));
}

std::string_view RestartTable::get_key(size_t index) const {
  ByteReader reader(get_entries(index));
  reader.read_varint();
  return reader.read_length_prefixed();
}

size_t RestartTable::find_start(std::string_view start_key) const {
  const auto indexes = std::views::iota(size_t{1}, std::max<size_t>(count_, 1));
  const auto is_below_start = [&](size_t index) { return get_key(index) < start_key; };
  return std::ranges::partition_point(indexes, is_below_start) - indexes.begin();
}

Buffer RestartTable::copy_part(size_t first_index, size_t end_index) const {
  const std::string_view rest = get_entries(first_index);
  std::string part(rest.substr(0, rest.size() - get_entries(end_index).size()));
  append_fixed<uint32_t>(part, 0);
  append_fixed<uint32_t>(part, count_ == 0 ? 0 : 1);  // The part of a malformed block is malformed.
  return Buffer::copy_from(part);
}

BlockDecoder::BlockDecoder(std::string_view block, std::string_view start_key, bool is_index_copy)
    : is_index_copy_(is_index_copy) {
  const RestartTable restarts(block);
  const size_t start_index = restarts.find_start(start_key);
  const std::string_view entries = restarts.get_entries(start_index);
  // Each entry's size follows from its bytes, so their cache misses would not overlap otherwise.
  constexpr size_t kCacheLineBytes = 64;
  const size_t interval_bytes =
      std::min(subtract_saturating(entries.size(), restarts.get_entries(start_index + 1).size()),
               kDiskBlockBytes);
  for (size_t offset = 0; offset < interval_bytes; offset += kCacheLineBytes) {
    __builtin_prefetch(entries.data() + offset);
  }
  reader_ = ByteReader(entries);
  if (restarts.get_count() == 0) reader_.set_failed();
}

bool BlockDecoder::read_next() {
  if (reader_.is_at_end()) return false;
  const uint64_t shared_bytes = reader_.read_varint();
  if (shared_bytes > key_.size()) reader_.set_failed();
  key_.resize(std::min<uint64_t>(shared_bytes, key_.size()));
  key_.append(reader_.read_length_prefixed());
  // A local copy stays in registers.
  ByteReader reader = reader_;
  read_entry(reader, context_, entry_, is_index_copy_);
  reader_ = reader;
  context_.add_entry(entry_);
  if (key_.size() < kObjectPrefixBytes || entry_.payload_offset > INT64_MAX) reader_.set_failed();
  return !reader_.has_failed();
}

}  // namespace epochstore::storage
