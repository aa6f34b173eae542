// Builds protobuf messages from parts that are already encoded. A parser merges concatenated
// messages, so a field may follow the rest of its message.
#pragma once

#include <google/protobuf/io/coded_stream.h>

#include <array>
#include <string>

namespace epochstore {

// The tag and length that precede `size` bytes of a message or bytes field.
inline std::string encode_field_header(int field_number, size_t size) {
  using Stream = google::protobuf::io::CodedOutputStream;
  constexpr uint32_t kLengthDelimitedType = 2;
  std::array<uint8_t, 16> header;
  uint8_t* end = Stream::WriteTagToArray(
      static_cast<uint32_t>(field_number) << 3 | kLengthDelimitedType, header.data());
  end = Stream::WriteVarint64ToArray(size, end);
  return {header.data(), end};
}

inline void append_field(int field_number, std::string_view value, std::string& message) {
  message += encode_field_header(field_number, value.size());
  message += value;
}

}  // namespace epochstore
