#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <limits>
#include <string>
#include <string_view>
#include <utility>

// Integer and string encodings for the formats that bypass Protocol Buffers.
namespace epochstore {

static_assert(std::endian::native == std::endian::little);

inline constexpr size_t kMaxVarintBytes = 10;

inline size_t get_varint_size(uint64_t value) { return (std::bit_width(value | 1) * 9 + 64) / 64; }

// Returns the address after the last byte written.
inline char* write_varint(char* output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) *output++ = static_cast<char>(value | 0x80);
  *output++ = static_cast<char>(value);
  return output;
}

template <typename Integer>
char* write_fixed(char* output, Integer value) {
  std::memcpy(output, &value, sizeof value);
  return output + sizeof value;
}

// With libstdc++ 12, std::ranges::copy() of a string_view is a loop instead of a memcpy().
inline char* write_bytes(char* output, std::string_view bytes) {
  return std::copy_n(bytes.data(), bytes.size(), output);
}

inline char* write_length_prefixed(char* output, std::string_view bytes) {
  return write_bytes(write_varint(output, bytes.size()), bytes);
}

inline void append_varint(std::string& output, uint64_t value) {
  for (; value >= 0x80; value >>= 7) output.push_back(static_cast<char>(value | 0x80));
  output.push_back(static_cast<char>(value));
}

template <typename Integer>
void append_fixed(std::string& output, Integer value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof value);
}

inline void append_length_prefixed(std::string& output, std::string_view bytes) {
  append_varint(output, bytes.size());
  output.append(bytes);
}

// Bounds-checked decoder. After a failure every read returns zero or empty, so a caller checks
// has_failed() once after a group of reads.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : remaining_(bytes) {}

  bool has_failed() const { return has_failed_; }
  bool is_at_end() const { return remaining_.empty(); }
  std::string_view get_remaining() const { return remaining_; }

  template <typename Integer = uint64_t>
  [[gnu::always_inline]] Integer read_varint() {
    if (!remaining_.empty() && get_byte(0) < 0x80) return take_bytes<Integer>(1, get_byte(0));
    if (remaining_.size() >= 2 && get_byte(1) < 0x80) {
      return take_bytes<Integer>(2, (get_byte(0) & 0x7f) | get_byte(1) << 7);
    }
    const auto [size, value] = decode_long_varint(remaining_);
    if (size == 0) set_failed();
    return take_bytes<Integer>(size, value);
  }

  // Like read_varint(), but without a branch on sizes of up to four bytes. It is faster only where
  // the size is unpredictable.
  template <typename Integer = uint64_t>
  [[gnu::always_inline]] Integer read_short_varint() {
    uint32_t word = UINT32_MAX;
    if (remaining_.size() >= sizeof word) std::memcpy(&word, remaining_.data(), sizeof word);
    const uint32_t final_byte_bits = ~word & 0x80808080;
    if (final_byte_bits == 0) return read_varint<Integer>();
    word &= final_byte_bits ^ (final_byte_bits - 1);
    word = (word & 0x007f007f) | (word & 0x7f007f00) >> 1;
    return take_bytes<Integer>(std::countr_zero(final_byte_bits) / 8 + 1,
                               (word & 0x3fff) | (word & 0x3fff0000) >> 2);
  }

  template <typename Integer>
  Integer read_fixed() {
    Integer value = 0;
    const std::string_view bytes = read_bytes(sizeof value);
    if (!bytes.empty()) std::memcpy(&value, bytes.data(), sizeof value);
    return value;
  }

  std::string_view read_bytes(uint64_t size) {
    if (size > remaining_.size()) {
      set_failed();
      return {};
    }
    const std::string_view bytes = remaining_.substr(0, size);
    remaining_.remove_prefix(size);
    return bytes;
  }

  [[gnu::always_inline]] std::string_view read_length_prefixed() {
    return read_bytes(read_varint());
  }

  void set_failed() {
    has_failed_ = true;
    remaining_ = {};
  }

 private:
  // Returns the size, or 0 if the varint is invalid, and the value. It is static and out of line,
  // so that callers keep the reader in registers.
  [[gnu::noinline]] static std::pair<size_t, uint64_t> decode_long_varint(std::string_view bytes) {
    uint64_t value = 0;
    for (size_t index = 0; index < std::min(bytes.size(), kMaxVarintBytes); ++index) {
      const auto byte = static_cast<uint8_t>(bytes[index]);
      if (index + 1 == kMaxVarintBytes && byte > 1) break;
      value |= uint64_t{byte & 0x7fU} << 7 * index;
      if (byte < 0x80) return {index + 1, value};
    }
    return {0, 0};
  }

  uint64_t get_byte(size_t index) const { return static_cast<uint8_t>(remaining_[index]); }

  template <typename Integer>
  Integer take_bytes(size_t size, uint64_t value) {
    remaining_.remove_prefix(size);
    if (value <= std::numeric_limits<Integer>::max()) return static_cast<Integer>(value);
    set_failed();
    return 0;
  }

  std::string_view remaining_;
  bool has_failed_ = false;
};

}  // namespace epochstore
