#pragma once

#include <cstddef>

// Memory that the client library sets aside, since most of its code is not exception-safe. A failed
// allocation releases part of it and is repeated. Code whose memory grows with a call's data fails
// with check_memory_reserve() until the reserve is complete again. All functions are thread-safe.
namespace epochstore {

// Until this call the reserve is empty, and counts as complete.
void enable_memory_reserve();
// Follows a failed allocation of `byte_count`. Returns false if repeating that is useless.
bool release_memory_reserve(size_t byte_count);
// Returns whether the reserve is complete.
bool refill_memory_reserve();

}  // namespace epochstore
