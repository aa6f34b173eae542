#pragma once

#include <cstdint>

// A caller of Channel::call() can preset the highest bits of a request id. The response repeats
// them, so its header tells whom the payload is for before the payload arrives.
namespace epochstore {

inline constexpr int kRequestTagShift = 40;

// Keeps the low 24 bits of `tag`.
constexpr uint64_t encode_request_tag(uint64_t tag) { return tag << kRequestTagShift; }
constexpr uint64_t extract_encoded_tag(uint64_t request_id) {
  return encode_request_tag(request_id >> kRequestTagShift);
}

}  // namespace epochstore
