#pragma once

#include <chrono>
#include <optional>
#include <string_view>

#include "common/error.h"
#include "epochstore/limits.h"

namespace epochstore::client {

// Keeps deadlines far from the overflow of a nanosecond clock.
inline constexpr std::chrono::milliseconds kMaxTimeout = std::chrono::years(100);

inline Status validate_size(std::string_view parameter, std::string_view bytes, size_t limit) {
  if (bytes.size() <= limit) return {};
  return make_error(ErrorCode::kLimitExceeded, "{} has {} bytes; the limit is {}", parameter,
                    bytes.size(), limit);
}

inline Status validate_key(std::string_view key) { return validate_size("key", key, kMaxKeyBytes); }

inline Status validate_timeout(std::string_view parameter,
                               std::optional<std::chrono::milliseconds> timeout) {
  if (!timeout || (timeout->count() > 0 && *timeout <= kMaxTimeout)) return {};
  return make_error(ErrorCode::kInvalidArgument, "{} is {} ms; it must be from 1 to {} ms",
                    parameter, timeout->count(), kMaxTimeout.count());
}

// In requests, 0 stands for no timeout.
inline uint64_t encode_timeout(std::optional<std::chrono::milliseconds> timeout) {
  return timeout ? static_cast<uint64_t>(timeout->count()) : 0;
}

}  // namespace epochstore::client
