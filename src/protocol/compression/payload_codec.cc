#include "protocol/compression/payload_codec.h"

#include <lz4.h>

#include <array>

#include "common/coding.h"
#include "epochstore/limits.h"
#include "protocol/compression/word_format.h"

// A block of its decoded size is not encoded. The first byte of any other names its codec: the word
// size for the element codec, kLz4Codec, or from 0x80 a WordFormat.
namespace epochstore {
namespace {

constexpr char kLz4Codec = 0x10;
constexpr size_t kLayoutOffset = sizeof(uint32_t);

using BlockBuffer = std::array<char, kCompressionBlockBytes>;

// These return 0 unless the encoding is smaller than `block`.

size_t encode_detected_words(std::string_view block, char* output) {
  const std::optional<WordFormat> format = detect_word_format(block);
  return format ? encode_words(block, *format, output) : 0;
}

// A gain of less than an eighth is not worth LZ4's decoding time.
size_t encode_with_lz4(std::string_view block, char* output) {
  const auto block_bytes = static_cast<int>(block.size());
  output[0] = kLz4Codec;
  const int size = LZ4_compress_default(block.data(), output + 1, block_bytes, block_bytes / 8 * 7);
  return size > 0 && size + 1 < block_bytes ? size + 1 : 0;
}

// Replaces the encoding of `size` bytes in `output` if `encode` finds a smaller one.
size_t keep_smaller_encoding(std::string_view block, auto encode, char* output, size_t size) {
  if (size == 0) return encode(block, output);
  BlockBuffer other;
  const size_t other_size = encode(block, other.data());
  if (other_size == 0 || other_size >= size) return size;
  write_bytes(output, {other.data(), other_size});
  return other_size;
}

size_t encode_block(std::string_view block, const ElementLayout& layout, char* output) {
  if (layout.word_bytes == 0) {
    const size_t size = encode_detected_words(block, output);
    if (size != 0 && size <= block.size() / 8 * 7) return size;
    return keep_smaller_encoding(block, encode_with_lz4, output, size);
  }
  const size_t size = encode_elements(block, layout, output);
  // An array of single bytes can hold a file.
  if (layout.word_bytes > 1 || (size != 0 && size <= block.size() / 4)) return size;
  return keep_smaller_encoding(block, encode_detected_words, output, size);
}

bool decode_block(std::string_view encoded, std::span<char> output) {
  if (encoded.size() == output.size()) {
    write_bytes(output.data(), encoded);
    return true;
  }
  if (!encoded.starts_with(kLz4Codec)) return decode_words(encoded, output);
  const auto size = static_cast<int>(output.size());
  return LZ4_decompress_safe(encoded.data() + 1, output.data(),
                             static_cast<int>(encoded.size() - 1), size) == size;
}

bool is_valid_block(std::string_view encoded, size_t decoded_bytes) {
  if (encoded.size() == decoded_bytes) return true;
  if (!encoded.starts_with(kLz4Codec)) return is_valid_word_encoding(encoded, decoded_bytes);
  BlockBuffer decoded;
  return decode_block(encoded, {decoded.data(), decoded_bytes});
}

bool decodes_to(std::string_view encoded, std::string_view expected) {
  alignas(64) BlockBuffer decoded;
  return decode_block(encoded, {decoded.data(), expected.size()}) &&
         expected == std::string_view(decoded.data(), expected.size());
}

}  // namespace

std::string BlockTable::encode_header(size_t decoded_bytes, const ElementLayout& layout) {
  std::string header;
  append_fixed(header, static_cast<uint32_t>(decoded_bytes));
  header.push_back(static_cast<char>(layout.word_bytes | layout.component_count << 4));
  return header;
}

bool BlockTable::has_valid_size() const {
  return encoded_.size() >= kHeaderBytes && get_decoded_bytes() != 0 &&
         get_decoded_bytes() <= std::max(kMaxValueBytes, kMaxChunkBytes) &&
         encoded_.size() == get_encoded_bytes(get_decoded_bytes());
}

bool BlockTable::is_valid() const {
  if (!is_compressed()) return true;
  if (!has_valid_size()) return false;
  for (size_t index = 0; index < get_block_count(); ++index) {
    // A descending offset wraps around to a huge size.
    if (get_stored_block_bytes(index) - 1 >= get_decoded_block_bytes(index)) return false;
  }
  return true;
}

ElementLayout BlockTable::get_layout() const {
  const auto field = static_cast<uint8_t>(encoded_[kLayoutOffset]);
  return {static_cast<uint8_t>(field & 0xf), static_cast<uint8_t>(field >> 4)};
}

std::string compute_block_checksums(std::string_view block_table, std::string_view payload) {
  std::string checksums(BlockTable(block_table, payload.size()).get_checksum_bytes(), '\0');
  write_block_checksums(checksums.data(), block_table, payload);
  return checksums;
}

char* write_block_checksums(char* output, std::string_view block_table, std::string_view payload) {
  const BlockTable table(block_table, payload.size());
  for (size_t index = 0; index < table.get_block_count(); ++index) {
    output = write_fixed(output, compute_block_checksum(table.get_stored_block(payload, index)));
  }
  return output;
}

bool verify_block_checksums(std::string_view checksums, std::string_view block_table,
                            std::string_view payload) {
  const BlockTable table(block_table, payload.size());
  if (checksums.size() != table.get_checksum_bytes()) return false;
  ByteReader reader(checksums);
  for (size_t index = 0; index < table.get_block_count(); ++index) {
    const std::string_view block = table.get_stored_block(payload, index);
    if (reader.read_fixed<uint32_t>() != compute_block_checksum(block)) return false;
  }
  return true;
}

size_t compress_block(std::string_view block, const ElementLayout& layout, char* output) {
  const size_t size = encode_block(block, layout, output);
  return size != 0 && decodes_to({output, size}, block) ? size : 0;
}

std::optional<CompressedPayload> compress_payload(std::string_view data,
                                                  const ElementLayout& layout, BufferPool& pool) {
  if (data.size() < kMinCompressedBytes) return std::nullopt;
  CompressedPayload result{BlockTable::encode_header(data.size(), layout)};
  // Until a block shrinks, nothing is allocated or copied.
  BlockBuffer first_encoding;
  size_t size = 0;
  for (size_t offset = 0; offset < data.size(); offset += kCompressionBlockBytes) {
    if (offset != 0) append_fixed(result.block_table, static_cast<uint32_t>(size));
    const std::string_view block = data.substr(offset, kCompressionBlockBytes);
    const bool has_output = !result.payload.empty();
    char* const output = has_output ? result.payload.data() + size : first_encoding.data();
    const std::string_view encoded(output, compress_block(block, layout, output));
    if (encoded.empty()) {
      if (has_output) write_bytes(output, block);
      size += block.size();
      continue;
    }
    if (!has_output) {
      result.payload = pool.allocate(data.size());
      write_bytes(write_bytes(result.payload.data(), data.substr(0, offset)), encoded);
    }
    size += encoded.size();
  }
  if (size + result.block_table.size() >= data.size()) return std::nullopt;
  result.payload = result.payload.slice(0, size);
  return result;
}

bool is_valid_payload(std::string_view block_table, std::string_view payload) {
  const BlockTable table(block_table, payload.size());
  if (!table.is_valid()) return false;
  for (size_t index = 0; index < table.get_block_count(); ++index) {
    const std::string_view block = table.get_stored_block(payload, index);
    if (!is_valid_block(block, table.get_decoded_block_bytes(index))) return false;
  }
  return true;
}

bool decode_blocks(const BlockTable& table, size_t first_index, size_t end_index,
                   std::string_view blocks, char* output) {
  ByteReader reader(blocks);
  for (size_t index = first_index; index < end_index; ++index) {
    const size_t size = table.get_decoded_block_bytes(index);
    if (!decode_block(reader.read_bytes(table.get_stored_block_bytes(index)), {output, size})) {
      return false;
    }
    output += size;
  }
  return true;
}

std::optional<Buffer> decode_payload(std::string_view block_table, std::string_view payload,
                                     BufferPool& pool) {
  const BlockTable table(block_table, payload.size());
  if (!table.is_valid()) return std::nullopt;
  Buffer data = pool.allocate(table.get_decoded_bytes());
  if (!decode_blocks(table, 0, table.get_block_count(), payload, data.data())) return std::nullopt;
  return data;
}

}  // namespace epochstore
