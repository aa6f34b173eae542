#include "storage/format/batch_table.h"

#include <algorithm>

#include "common/coding.h"
#include "storage/format/batch_key_set.h"

// All counts and integers without a size are varints, and strings have a varint length.
// table:   session count; per session its rank and id (8 bytes); per group its id, plus
//          (slot + 1) << 32 if it has coded batches, and its section
// section: a string of the digest's sum (16 bytes); the count of catalog records, each with name,
//          rank, sequence and value; then batches
// batch:   session index, sequence, size, packed entry count; then the position of each packed
//          entry, or the file offset if there is none
namespace epochstore::storage {
namespace {

constexpr int kSlotShift = 32;

void append_section(std::string& output, const BatchSection& section,
                    std::span<const uint32_t> stored_indexes) {
  append_fixed(output, section.digest.sum.high);
  append_fixed(output, section.digest.sum.low);
  append_varint(output, section.catalog_updates.size());
  for (const auto& [name, update] : section.catalog_updates) {
    append_length_prefixed(output, name);
    append_varint(output, update.order.rank);
    append_varint(output, update.order.sequence);
    append_length_prefixed(output, update.value);
  }
  const size_t header_bytes = output.size();
  output.resize(header_bytes +
                (5 * section.batches.size() + section.entry_positions.size()) * kMaxVarintBytes);
  char* end = output.data() + header_bytes;
  for (const StoredBatch& batch : section.batches) {
    end = write_varint(end, stored_indexes[batch.session_index]);
    end = write_varint(write_varint(end, batch.key.sequence), batch.size);
    end = write_varint(end, batch.packed_entry_count);
    if (batch.packed_entry_count == 0) {
      end = write_varint(end, batch.offset);
      continue;
    }
    for (const uint32_t position : section.get_entry_positions(batch)) {
      end = write_varint(end, position);
    }
  }
  output.resize(static_cast<size_t>(end - output.data()));
}

std::optional<BatchSection> decode_section(std::string_view encoded, EpochNumber epoch,
                                           std::span<const RankSessionId> sessions) {
  ByteReader reader(encoded);
  BatchSection section;
  section.digest.sum.high = reader.read_fixed<uint64_t>();
  section.digest.sum.low = reader.read_fixed<uint64_t>();
  for (uint64_t count = reader.read_varint(); count != 0 && !reader.has_failed(); --count) {
    auto& [name, update] = section.catalog_updates.emplace_back();
    name = reader.read_length_prefixed();
    update.order = {epoch, reader.read_varint<uint32_t>(), reader.read_varint()};
    update.value = reader.read_length_prefixed();
  }
  while (!reader.is_at_end()) {
    const uint64_t session_index = reader.read_varint();
    if (session_index >= sessions.size()) return std::nullopt;
    StoredBatch& batch = section.batches.emplace_back();
    batch.key = {sessions[session_index].rank, sessions[session_index].session,
                 reader.read_varint<uint32_t>()};
    batch.size = reader.read_varint<uint32_t>();
    batch.packed_entry_count = reader.read_varint<uint32_t>();
    if (batch.size > kMaxBatchBytes) return std::nullopt;
    batch.offset =
        batch.packed_entry_count == 0 ? reader.read_varint() : section.entry_positions.size();
    for (uint32_t count = batch.packed_entry_count; count != 0 && !reader.has_failed(); --count) {
      section.entry_positions.push_back(reader.read_varint<uint32_t>());
    }
  }
  section.digest.batch_count = section.batches.size();
  if (reader.has_failed()) return std::nullopt;
  return section;
}

}  // namespace

void append_batch_table(std::string& output, const BatchTable& table) {
  constexpr uint32_t kUnused = UINT32_MAX;
  // The table lists only the sessions that this segment has.
  std::vector<uint32_t> stored_indexes;
  uint32_t session_count = 0;
  std::string encoded;
  for (const auto& [group, section] : table) {
    for (const StoredBatch& batch : section.batches) {
      if (batch.session_index >= stored_indexes.size()) {
        stored_indexes.resize(2 * size_t{batch.session_index} + 1, kUnused);
      }
      if (stored_indexes[batch.session_index] != kUnused) continue;
      stored_indexes[batch.session_index] = session_count++;
      append_varint(encoded, batch.key.rank);
      append_fixed(encoded, batch.key.session);
    }
  }
  append_varint(output, session_count);
  output += encoded;
  for (const auto& [group, section] : table) {
    encoded.clear();
    append_section(encoded, section, stored_indexes);
    const uint64_t slot_field = section.slot ? *section.slot + 1 : 0;
    append_varint(output, group.value | slot_field << kSlotShift);
    append_length_prefixed(output, encoded);
  }
}

std::optional<BatchTable> decode_batch_table(std::string_view encoded, EpochNumber epoch,
                                             std::span<const GroupId> only_groups) {
  ByteReader reader(encoded);
  std::vector<RankSessionId> sessions;
  for (uint64_t count = reader.read_varint(); count != 0 && !reader.has_failed(); --count) {
    sessions.push_back({reader.read_varint<uint32_t>(), reader.read_fixed<uint64_t>()});
  }
  BatchTable table;
  while (!reader.is_at_end()) {
    const uint64_t group_and_slot = reader.read_varint();
    const GroupId group(static_cast<uint32_t>(group_and_slot));
    const std::string_view encoded_section = reader.read_length_prefixed();
    if (!only_groups.empty() && !std::ranges::binary_search(only_groups, group)) continue;
    std::optional<BatchSection> section = decode_section(encoded_section, epoch, sessions);
    if (!section) return std::nullopt;
    if (const uint64_t slot_field = group_and_slot >> kSlotShift) section->slot = slot_field - 1;
    table[group] = *std::move(section);
  }
  if (reader.has_failed()) return std::nullopt;
  return table;
}

}  // namespace epochstore::storage
