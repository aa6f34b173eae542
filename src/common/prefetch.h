#pragma once

#include <string_view>

namespace epochstore {

// Starts loading `bytes` into the CPU's cache.
inline void prefetch_bytes(std::string_view bytes) {
  constexpr size_t kCacheLineBytes = 64;
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineBytes) {
    __builtin_prefetch(bytes.data() + offset);
  }
}

}  // namespace epochstore
