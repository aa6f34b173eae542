#include "storage/format/index_builder.h"

#include <algorithm>
#include <numeric>

#include "common/radix_sort.h"
#include "protocol/coding/descriptor.h"
#include "storage/format/entry_codec.h"

namespace epochstore::storage {
namespace {

// Every so many entries, one has its whole key, which allows a binary search.
constexpr size_t kRestartInterval = 32;
// Besides the entry itself; it leaves room for a batch table. Pages that stay unused cost nothing.
constexpr size_t kReservedBytesPerEntry = 24;
constexpr size_t kMinArenaBufferBytes = size_t{1} << 10;
constexpr size_t kMaxArenaBufferBytes = size_t{256} << 10;

}  // namespace

// Encodes ascending entries into blocks, followed by their directory.
class IndexEncoder::BlockEncoder {
 public:
  BlockEncoder(size_t expected_bytes, IndexVersion version) : version_(version) {
    index_.reserve(expected_bytes);
  }

  // The following entries have this group and object.
  void set_prefix(GroupId group, const ObjectId& object) {
    std::string prefix = make_sort_key(group, object);
    prefix_common_bytes_ = count_common_bytes(prefix, get_sort_key());
    sort_key_ = std::move(prefix);
    key_ = {};
  }

  // The bytes of `slot` stay valid until finish().
  void add_entry(const IndexBuilder::Slot& slot) {
    const std::string_view key = slot.get_key();
    const std::string_view body = slot.get_body();
    size_t common_bytes = std::exchange(prefix_common_bytes_, kObjectPrefixBytes);
    const bool has_same_prefix = common_bytes == kObjectPrefixBytes;
    if (has_same_prefix) common_bytes += count_common_bytes(key, key_);
    const bool is_same_key = has_same_prefix && key.size() == key_.size() &&
                             common_bytes == kObjectPrefixBytes + key.size();
    key_ = key;
    if (!is_same_key) {
      if (sort_key_.size() < get_sort_key().size()) sort_key_.resize(get_sort_key().size());
      write_bytes(sort_key_.data() + kObjectPrefixBytes, key);
    }
    const std::string_view sort_key = get_sort_key();
    if (!is_same_key || key_hashes_.empty()) key_hashes_.push_back(compute_hash64(sort_key));
    const bool is_restart = entry_count_++ % kRestartInterval == 0;
    if (is_restart) {
      restart_offsets_.push_back(static_cast<uint32_t>(block_bytes_));
      common_bytes = 0;
      context_ = {};
    }

    const size_t max_bytes = block_bytes_ + 2 * kMaxVarintBytes + sort_key.size() + body.size();
    if (block_.size() < max_bytes) block_.resize(2 * max_bytes);
    char* output = write_varint(block_.data() + block_bytes_, common_bytes);
    output = write_length_prefixed(output, sort_key.substr(common_bytes));
    Entry entry;
    ByteReader reader(body);
    read_entry(reader, {}, entry);
    entry.payload_offset = slot.payload_offset;
    const bool may_omit_fields = !is_restart && version_ != IndexVersion::k3;
    output = write_entry(output, entry, may_omit_fields ? &context_ : nullptr);
    context_.add_entry(entry);
    block_bytes_ = static_cast<size_t>(output - block_.data());
    if (block_bytes_ >= kIndexBlockBytes) finish_block();
  }

  std::string finish(uint64_t index_offset, disk::SegmentInfo& info) {
    if (entry_count_ != 0) finish_block();
    const std::string directory = directory_.SerializeAsString();
    info.set_index_offset(index_offset);
    info.set_directory_offset(index_offset + index_.size());
    info.set_directory_size(directory.size());
    info.set_directory_checksum(compute_hash64(directory));
    return std::move(index_.append(directory));
  }

 private:
  std::string_view get_sort_key() const {
    return {sort_key_.data(), sort_key_.empty() ? 0 : kObjectPrefixBytes + key_.size()};
  }

  void finish_block() {
    const size_t block_offset = index_.size();
    index_.append(block_, 0, block_bytes_);
    for (const uint32_t offset : restart_offsets_) append_fixed(index_, offset);
    append_fixed(index_, static_cast<uint32_t>(restart_offsets_.size()));
    disk::Directory::Block& block = *directory_.add_blocks();
    block.set_last_key(std::string(get_sort_key()));
    block.set_offset(block_offset);
    block.set_size(static_cast<uint32_t>(index_.size() - block_offset));
    block.set_checksum(compute_hash64(std::string_view(index_).substr(block_offset)));
    block.set_filter(make_filter(key_hashes_));
    key_hashes_.clear();
    restart_offsets_.clear();
    entry_count_ = block_bytes_ = 0;
  }

  const IndexVersion version_;
  std::string index_;
  disk::Directory directory_;
  std::string block_;  // Its first `block_bytes_` are used.
  size_t block_bytes_ = 0;
  size_t entry_count_ = 0;
  std::vector<uint64_t> key_hashes_;
  std::vector<uint32_t> restart_offsets_;
  std::string sort_key_;  // The prefix and `key_`, followed by unused bytes.
  std::string_view key_;
  size_t prefix_common_bytes_ = 0;
  EntryContext context_;
};

char* IndexBuilder::reserve_bytes(size_t max_bytes) {
  if (arena_.empty() || last_buffer_used_bytes_ + max_bytes > arena_.back().size()) {
    arena_.push_back(Buffer::allocate(
        std::max(max_bytes, std::clamp(entry_bytes_, kMinArenaBufferBytes, kMaxArenaBufferBytes))));
    last_buffer_used_bytes_ = 0;
  }
  return arena_.back().data() + last_buffer_used_bytes_;
}

void IndexBuilder::add_record(std::string_view sort_key, Record record, uint64_t payload_offset,
                              std::optional<uint32_t> payload_bytes) {
  record.object = get_sort_key_object(sort_key);
  record.key = sort_key.substr(kObjectPrefixBytes);
  add_record(get_sort_key_group(sort_key), record, payload_offset, payload_bytes);
}

void IndexBuilder::add_record(GroupId group, const Record& record, uint64_t payload_offset,
                              std::optional<uint32_t> payload_bytes) {
  Entry entry{.kind = record.kind,
              .fragment_index = record.fragment_index,
              .order = record.order,
              .region = record.region,
              .payload_bytes = payload_bytes.value_or(record.payload.size()),
              .block_table = record.block_table,
              .descriptor = record.descriptor};
  const bool is_inline = is_inline_size(entry.payload_bytes);
  if (is_inline) entry.inline_payload = record.payload;
  if (record.is_coded()) {
    const Descriptor descriptor = Descriptor::decode(record.descriptor).value();
    entry.coded_data_bytes = static_cast<uint32_t>(descriptor.count_decoded_bytes());
    peer_bytes_ += descriptor.count_stored_bytes() - entry.payload_bytes;
  }
  const BlockTable blocks = entry.get_blocks();
  char* const data =
      reserve_bytes(sizeof(uint32_t) + record.key.size() + kMaxEntryOverheadBytes +
                    record.region.size() + record.descriptor.size() + record.block_table.size() +
                    (is_inline ? entry.payload_bytes : blocks.get_checksum_bytes()));
  char* const body =
      write_bytes(write_fixed(data, static_cast<uint32_t>(record.key.size())), record.key);
  char* end = write_entry(body, entry, nullptr);
  if (!is_inline) {
    end = record.checksums.empty() ? write_block_checksums(end, record.block_table, record.payload)
                                   : write_bytes(end, record.checksums);
  }
  Slot& slot = slots_.emplace_back();
  slot.data = data;
  slot.payload_offset = payload_offset;
  slot.body_bytes = static_cast<uint32_t>(end - body);
  slot.prefix_index = prefixes_.intern_value({group, record.object});
  last_buffer_used_bytes_ += static_cast<size_t>(end - data);
  entry_bytes_ += static_cast<size_t>(end - data);
  if (is_inline) inline_bytes_ += entry.payload_bytes;
  saved_bytes_ += blocks.get_decoded_bytes() - entry.payload_bytes;
  has_object_range_tombstones_ |= erases_object(record.kind);
  if (updates_chunk(record.kind) || record.kind == RecordKind::kEraseKey) {
    const uint64_t row = get_chunk_row(record.key);
    first_chunk_row_ = std::min(first_chunk_row_, row);
    end_chunk_row_ = std::max(end_chunk_row_, row + 1);
  }
  if (!updates_chunk(record.kind)) chunk_only_groups_ &= ~get_group_bit(group);
  min_epoch_ = std::min(min_epoch_, record.order.epoch);
  max_epoch_ = std::max(max_epoch_, record.order.epoch);
}

// Ascends as the order key descends, for all but extreme keys. Readers do not rely on that, but it
// saves them a sort.
uint64_t IndexBuilder::get_order_word(const Slot& slot) const {
  ByteReader reader(slot.get_body());
  if ((reader.read_fixed<uint8_t>() & kKindMask) == 0) reader.read_bytes(1);
  const uint64_t epoch = reader.read_varint() - min_epoch_;
  const uint64_t rank = reader.read_varint();
  return ~((epoch << 44) + (rank << 22) + reader.read_varint());
}

// Sorts by one word of the keys at a time, from the first byte in which they differ. The keys,
// padded with zeros, are equal before `depth`.
void IndexBuilder::sort_items(std::vector<SortItem>& items, size_t depth) const {
  const auto get_word = [](const SortItem& item) { return item.word; };
  const auto get_key_bytes = [&](const SortItem& item) {
    return slots_[item.slot_index].get_key().size();
  };
  const std::string_view first_key = slots_[items.front().slot_index].get_key();
  size_t common_bytes = first_key.size();
  size_t max_key_bytes = 0;
  for (const SortItem& item : items) {
    const std::string_view key = slots_[item.slot_index].get_key();
    common_bytes = count_common_bytes(first_key.substr(0, common_bytes), key);
    max_key_bytes = std::max(max_key_bytes, key.size());
  }
  depth = std::max(depth, common_bytes);
  if (depth >= max_key_bytes) {
    for (SortItem& item : items) item.word = get_order_word(slots_[item.slot_index]);
    sort_by_integer_key(items, get_word);
    // The keys can still differ in their count of trailing zeros.
    if (common_bytes != max_key_bytes) sort_by_integer_key(items, get_key_bytes);
    return;
  }

  for (SortItem& item : items) item.word = get_key_word(slots_[item.slot_index].get_key(), depth);
  sort_by_integer_key(items, get_word);
  std::vector<SortItem> ties;
  for (auto first = items.begin(); first != items.end();) {
    const auto end = std::find_if(first + 1, items.end(),
                                  [&](const SortItem& item) { return item.word != first->word; });
    if (end - first > 1) {
      ties.assign(first, end);
      sort_items(ties, depth + sizeof(uint64_t));
      std::ranges::copy(ties, first);
    }
    first = end;
  }
}

std::string IndexBuilder::encode_index(uint64_t index_offset, disk::SegmentInfo& info) const {
  return IndexEncoder(*this).finish(index_offset, info);
}

// A counting sort by prefix leaves parts that fit the CPU's cache.
IndexEncoder::IndexEncoder(const IndexBuilder& builder, IndexVersion version)
    : builder_(builder),
      blocks_(std::make_unique<BlockEncoder>(
          builder.entry_bytes_ + kReservedBytesPerEntry * builder.slots_.size(), version)),
      remaining_prefixes_(builder.prefixes_.get_values().size()),
      slot_indexes_(builder.slots_.size()),
      prefix_offsets_(remaining_prefixes_.size() + 1),
      positions_(builder.slots_.size()) {
  for (const IndexBuilder::Slot& slot : builder.slots_) ++prefix_offsets_[slot.prefix_index];
  std::inclusive_scan(prefix_offsets_.begin(), prefix_offsets_.end(), prefix_offsets_.begin());
  for (auto index = static_cast<uint32_t>(slot_indexes_.size()); index-- > 0;) {
    slot_indexes_[--prefix_offsets_[builder.slots_[index].prefix_index]] = index;
  }
  std::iota(remaining_prefixes_.begin(), remaining_prefixes_.end(), 0);
  std::ranges::sort(remaining_prefixes_, std::greater(),
                    [&](uint32_t index) { return builder.prefixes_.get_values()[index]; });
}

IndexEncoder::~IndexEncoder() = default;

size_t IndexEncoder::encode_prefix(uint32_t prefix_index) {
  const IndexBuilder::Prefix& prefix = builder_.prefixes_.get_values()[prefix_index];
  if (std::exchange(group_, prefix.group) != prefix.group) {
    ++group_count_;
    next_position_ = 0;
  }
  const uint32_t offset = prefix_offsets_[prefix_index];
  items_.resize(prefix_offsets_[prefix_index + 1] - offset);
  for (size_t index = 0; index < items_.size(); ++index) {
    items_[index].slot_index = slot_indexes_[offset + index];
  }
  if (items_.size() > 1) builder_.sort_items(items_, 0);
  blocks_->set_prefix(prefix.group, prefix.object);
  for (const IndexBuilder::SortItem& item : items_) {
    blocks_->add_entry(builder_.slots_[item.slot_index]);
    positions_[item.slot_index] = next_position_++;
  }
  return items_.size();
}

bool IndexEncoder::encode_step() {
  constexpr size_t kStepEntryCount = 16'384;
  for (size_t entry_count = 0; entry_count < kStepEntryCount && !remaining_prefixes_.empty();
       remaining_prefixes_.pop_back()) {
    entry_count += encode_prefix(remaining_prefixes_.back());
  }
  return !remaining_prefixes_.empty();
}

std::string IndexEncoder::finish(uint64_t index_offset, disk::SegmentInfo& info) {
  while (encode_step()) continue;
  info.set_has_object_range_tombstones(builder_.has_object_range_tombstones_);
  info.set_min_epoch(builder_.min_epoch_);
  info.set_max_epoch(builder_.max_epoch_);
  info.set_first_chunk_row(std::min(builder_.first_chunk_row_, builder_.end_chunk_row_));
  info.set_end_chunk_row(builder_.end_chunk_row_);
  info.set_chunk_only_groups(builder_.chunk_only_groups_);
  info.set_entry_count(builder_.slots_.size());
  info.set_entry_memory_bytes(builder_.get_memory_bytes());
  info.set_saved_bytes(builder_.saved_bytes_);
  info.set_peer_bytes(builder_.peer_bytes_);
  info.set_group_count(group_count_);
  return blocks_->finish(index_offset, info);
}

}  // namespace epochstore::storage
