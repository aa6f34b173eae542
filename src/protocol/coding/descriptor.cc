#include "protocol/coding/descriptor.h"

#include <bitset>

#include "common/coding.h"
#include "common/error.h"
#include "common/hash.h"
#include "epochstore/limits.h"
#include "protocol/compression/payload_codec.h"

// descriptor: data count and flags (1 byte); cell size; with kRotationFlag the row size, the rows
//             per plane, and the lowest decoded size; per data fragment the rest of its decoded
//             size and, without kPlainFlag, the bytes that compression saved; per fragment its
//             checksum (4). All sizes are varints.
namespace epochstore {
namespace {

constexpr size_t kMaxRecordBytes = std::max(kMaxValueBytes, kMaxChunkBytes);
constexpr uint32_t kRotationFlag = 0x80;
constexpr uint32_t kPlainFlag = 0x40;  // Only with kRotationFlag, since release 0.9.0 has neither.

size_t get_block_table_bytes(const FragmentInfo& info) {
  return info.stored_bytes == info.decoded_bytes
             ? 0
             : BlockTable::get_encoded_bytes(info.decoded_bytes);
}

}  // namespace

uint32_t compute_fragment_checksum(std::string_view block_table, std::string_view block_checksums) {
  return static_cast<uint32_t>(compute_hash64(block_checksums, compute_hash64(block_table)));
}

std::optional<Descriptor> Descriptor::decode(std::string_view encoded) {
  ByteReader reader(encoded);
  Descriptor descriptor;
  CellGrid& grid = descriptor.grid;
  const uint32_t first_byte = reader.read_fixed<uint8_t>();
  grid.data_count = first_byte & ~(kRotationFlag | kPlainFlag);
  const bool is_plain = (first_byte & kPlainFlag) != 0;
  uint32_t min_bytes = 0;
  grid.cell_bytes = reader.read_varint<uint32_t>();
  if ((first_byte & kRotationFlag) != 0) {
    grid.row_bytes = reader.read_varint<uint32_t>();
    grid.plane_row_count = reader.read_varint<uint32_t>();
    min_bytes = reader.read_varint<uint32_t>();
    if (!grid.is_rotated() || !grid.has_valid_rotation()) return std::nullopt;
  } else if (is_plain) {
    return std::nullopt;
  }
  if (grid.data_count < 2 || grid.data_count > kMaxDataCount || grid.cell_bytes == 0 ||
      grid.cell_bytes > kMaxRecordBytes) {
    return std::nullopt;
  }
  uint32_t parity_bytes = 0;
  for (FragmentInfo& info : std::span(descriptor.fragments).first(grid.data_count)) {
    info.decoded_bytes = min_bytes + reader.read_varint<uint32_t>();
    const uint32_t saved_bytes = is_plain ? 0 : reader.read_varint<uint32_t>();
    info.stored_bytes = info.decoded_bytes - saved_bytes;
    if (saved_bytes > info.decoded_bytes || info.stored_bytes < get_block_table_bytes(info)) {
      return std::nullopt;
    }
    parity_bytes = std::max(parity_bytes, info.stored_bytes);
  }
  for (uint32_t index = 0; index < descriptor.get_fragment_count(); ++index) {
    if (index >= grid.data_count) descriptor.fragments[index] = {parity_bytes, parity_bytes};
    descriptor.fragments[index].checksum = reader.read_fixed<uint32_t>();
  }
  if (reader.has_failed() || !reader.is_at_end() || parity_bytes == 0 ||
      descriptor.count_decoded_bytes() > kMaxRecordBytes) {
    return std::nullopt;
  }
  return descriptor;
}

uint8_t Descriptor::decode_data_count(std::string_view encoded) {
  return static_cast<uint8_t>(encoded.front()) & ~(kRotationFlag | kPlainFlag);
}

std::string Descriptor::encode() const {
  std::array<char, get_max_encoded_bytes(kMaxDataCount)> buffer;
  const bool is_plain = grid.is_rotated() && count_stored_bytes() == count_decoded_bytes();
  const uint32_t flags = (grid.is_rotated() ? kRotationFlag : 0) | (is_plain ? kPlainFlag : 0);
  char* output = write_fixed(buffer.data(), static_cast<uint8_t>(grid.data_count | flags));
  output = write_varint(output, grid.cell_bytes);
  uint32_t min_bytes = 0;
  if (grid.is_rotated()) {
    min_bytes =
        std::ranges::min(get_data_fragments(), {}, &FragmentInfo::decoded_bytes).decoded_bytes;
    output = write_varint(output, grid.row_bytes);
    output = write_varint(output, grid.plane_row_count);
    output = write_varint(output, min_bytes);
  }
  for (const FragmentInfo& info : get_data_fragments()) {
    output = write_varint(output, info.decoded_bytes - min_bytes);
    if (!is_plain) output = write_varint(output, info.decoded_bytes - info.stored_bytes);
  }
  for (const FragmentInfo& info : std::span(fragments).first(get_fragment_count())) {
    output = write_fixed(output, info.checksum);
  }
  return {buffer.data(), output};
}

uint64_t Descriptor::count_decoded_bytes() const {
  uint64_t byte_count = 0;
  for (const FragmentInfo& info : get_data_fragments()) byte_count += info.decoded_bytes;
  return byte_count;
}

uint64_t Descriptor::count_stored_bytes() const {
  uint64_t byte_count = 0;
  for (const FragmentInfo& info : get_data_fragments()) byte_count += info.stored_bytes;
  return byte_count;
}

std::optional<Fragment> Descriptor::split_fragment(uint32_t index, std::string_view bytes) const {
  if (index >= get_fragment_count() || bytes.size() != fragments[index].stored_bytes) {
    return std::nullopt;
  }
  const size_t table_bytes = get_block_table_bytes(fragments[index]);
  const Fragment fragment{bytes.substr(0, table_bytes), bytes.substr(table_bytes)};
  if (!BlockTable(fragment.block_table, fragment.payload.size()).is_valid()) return std::nullopt;
  return fragment;
}

bool Descriptor::matches_fragment(uint32_t index, const Fragment& fragment,
                                  std::string_view block_checksums) const {
  if (index >= get_fragment_count()) return false;
  const FragmentInfo& info = fragments[index];
  return fragment.block_table.size() == get_block_table_bytes(info) &&
         fragment.block_table.size() + fragment.payload.size() == info.stored_bytes &&
         BlockTable(fragment.block_table, fragment.payload.size()).get_decoded_bytes() ==
             info.decoded_bytes &&
         compute_fragment_checksum(fragment.block_table, block_checksums) == info.checksum;
}

bool Descriptor::verify_fragment(uint32_t index, std::string_view bytes) const {
  const std::optional<Fragment> fragment = split_fragment(index, bytes);
  return fragment &&
         matches_fragment(index, *fragment,
                          compute_block_checksums(fragment->block_table, fragment->payload));
}

Result<Buffer> Descriptor::decode_fragment(uint32_t index, std::span<const IndexedFragment> sources,
                                           BufferPool& pool) const {
  const uint32_t data_count = grid.data_count;
  std::array<uint32_t, kMaxDataCount> source_indexes{};
  std::array<std::string_view, kMaxDataCount> source_bytes;
  std::bitset<kMaxFragmentCount> is_source;
  for (size_t position = 0; position < std::min<size_t>(sources.size(), data_count); ++position) {
    source_indexes[position] = sources[position].index;
    source_bytes[position] = sources[position].bytes;
    if (sources[position].index < get_fragment_count()) is_source.set(sources[position].index);
  }
  if (index >= get_fragment_count() || is_source.count() != data_count) {
    return make_error(ErrorCode::kCorruption,
                      "cannot decode fragment {} of a {}+{} code from {} distinct fragments", index,
                      data_count, kParityCount, is_source.count());
  }
  Buffer output = pool.allocate(fragments[index].stored_bytes);
  FragmentTransform(std::span(source_indexes).first(data_count), {&index, 1})
      .apply(std::span(source_bytes).first(data_count), std::array{output.data()}, output.size());
  if (!verify_fragment(index, output.view())) {
    return make_error(ErrorCode::kCorruption, "decoded fragment {} of {} bytes fails its checksum",
                      index, output.size());
  }
  return output;
}

}  // namespace epochstore
