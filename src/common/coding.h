#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <limits>
#include <string>
#include <string_view>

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

inline char* write_length_prefixed(char* output, std::string_view bytes) {
  return std::ranges::copy(bytes, write_varint(output, bytes.size())).out;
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
    // Most values have one or two bytes.
    if (sizeof(Integer) >= 2 && remaining_.size() >= 2 &&
        (remaining_[0] & remaining_[1] & 0x80) == 0) {
      const unsigned first = static_cast<uint8_t>(remaining_[0]);
      const unsigned second = static_cast<uint8_t>(remaining_[1]);
      remaining_.remove_prefix(1 + (first >> 7));
      return static_cast<Integer>(first < 0x80 ? first : (first & 0x7fU) | second << 7);
    }
    return read_long_varint<Integer>();
  }

  template <typename Integer>
  Integer read_long_varint() {
    uint64_t value = 0;
    for (unsigned shift = 0; shift < 64 && !remaining_.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(remaining_.front());
      remaining_.remove_prefix(1);
      if (shift == 63 && byte > 1) break;
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte >= 0x80) continue;
      if (value > std::numeric_limits<Integer>::max()) break;
      return static_cast<Integer>(value);
    }
    set_failed();
    return 0;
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

  std::string_view read_length_prefixed() { return read_bytes(read_varint()); }

  void set_failed() {
    has_failed_ = true;
    remaining_ = {};
  }

 private:
  std::string_view remaining_;
  bool has_failed_ = false;
};

}  // namespace epochstore
