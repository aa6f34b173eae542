#pragma once

#include <algorithm>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "common/buffer_pool.h"
#include "common/hash.h"
#include "protocol/compression/element_codec.h"

// A compressed payload is a sequence of independent blocks, each of which decodes to
// kCompressionBlockBytes, except the last. Its block table travels beside it, so that a reader can
// find a block without reading the others.
namespace epochstore {

// Where the blocks of a payload are. An empty table describes a payload that is not compressed.
//
// table: decoded size (4 bytes), word_bytes | component_count << 4 (1), and the offset of each
//        block but the first (4 each)
class BlockTable {
 public:
  static constexpr size_t kHeaderBytes = 5;

  BlockTable(std::string_view encoded, size_t payload_bytes)
      : encoded_(encoded), payload_bytes_(payload_bytes) {}

  // The size of the table of a compressed payload; `decoded_bytes` is not 0.
  static size_t get_encoded_bytes(size_t decoded_bytes) {
    return kHeaderBytes + (decoded_bytes - 1) / kCompressionBlockBytes * sizeof(uint32_t);
  }

  // Returns the start of a table, to which the caller appends the offsets.
  static std::string encode_header(size_t decoded_bytes, const ElementLayout& layout);

  // Whether the table has one offset per block, which the methods below require.
  bool has_valid_size() const;
  // Whether, in addition, each block lies within the payload.
  bool is_valid() const;
  bool is_compressed() const { return !encoded_.empty(); }
  size_t get_decoded_bytes() const { return is_compressed() ? read_field(0) : payload_bytes_; }
  size_t get_block_count() const {
    return (get_decoded_bytes() + kCompressionBlockBytes - 1) / kCompressionBlockBytes;
  }
  // Returns the payload's size for an `index` after the last block.
  size_t get_block_offset(size_t index) const {
    if (index >= get_block_count()) return payload_bytes_;
    if (index == 0 || !is_compressed()) return index * kCompressionBlockBytes;
    return read_field(kHeaderBytes + (index - 1) * sizeof(uint32_t));
  }
  size_t get_stored_block_bytes(size_t index) const {
    return get_block_offset(index + 1) - get_block_offset(index);
  }
  std::string_view get_stored_block(std::string_view payload, size_t index) const {
    return payload.substr(get_block_offset(index), get_stored_block_bytes(index));
  }
  size_t get_checksum_bytes() const { return get_block_count() * sizeof(uint32_t); }
  size_t get_decoded_block_bytes(size_t index) const {
    return std::min(kCompressionBlockBytes, get_decoded_bytes() - index * kCompressionBlockBytes);
  }
  // What the writer passed to compress_payload(), without `row_bytes`.
  ElementLayout get_layout() const;

 private:
  uint32_t read_field(size_t offset) const {
    uint32_t value = 0;
    std::memcpy(&value, encoded_.data() + offset, sizeof value);
    return value;
  }

  std::string_view encoded_;
  size_t payload_bytes_;
};

// A payload's checksums are 4 bytes per block, compressed or not: the low half of the hash of the
// block's stored bytes. A writer computes them, and they stay with the payload on disk.
inline uint32_t compute_block_checksum(std::string_view stored_block) {
  return static_cast<uint32_t>(compute_hash64(stored_block));
}
// These require a valid table.
std::string compute_block_checksums(std::string_view block_table, std::string_view payload);
char* write_block_checksums(char* output, std::string_view block_table, std::string_view payload);
bool verify_block_checksums(std::string_view checksums, std::string_view block_table,
                            std::string_view payload);

struct CompressedPayload {
  std::string block_table;
  Buffer payload;  // It keeps an allocation of the decoded size.
};

// Below this size, the headers take most of the gain.
inline constexpr size_t kMinCompressedBytes = 256;

// Returns the size of the encoding, or 0 unless it is smaller than `block`. No checksum covers
// `block`, so the encoding is decoded and compared with it; a difference also gives 0. `output` has
// room for `block.size()` bytes.
size_t compress_block(std::string_view block, const ElementLayout& layout, char* output);

// Returns nothing unless the result is smaller than `data`.
std::optional<CompressedPayload> compress_payload(std::string_view data,
                                                  const ElementLayout& layout, BufferPool& pool);

// Whether the table is valid and all blocks can be decoded.
bool is_valid_payload(std::string_view block_table, std::string_view payload);

// Decodes the blocks [first_index, end_index), whose stored bytes are `blocks`, to `output`.
// Returns false if one is malformed.
[[nodiscard]] bool decode_blocks(const BlockTable& table, size_t first_index, size_t end_index,
                                 std::string_view blocks, char* output);

// Returns nothing if the table or a block is malformed.
std::optional<Buffer> decode_payload(std::string_view block_table, std::string_view payload,
                                     BufferPool& pool);

}  // namespace epochstore
