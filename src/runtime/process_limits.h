#pragma once

#include <algorithm>
#include <cstdint>

// Settings that affect the whole process.
namespace epochstore {

// Returns the soft RLIMIT_NOFILE.
uint64_t get_descriptor_limit();

// A node refuses to start with a lower RLIMIT_NOFILE.
inline constexpr uint64_t kMinNodeDescriptorLimit = 64;
// The part of a node's descriptor `limit` that its sockets leave to files.
constexpr uint64_t get_reserved_descriptor_count(uint64_t limit) {
  return std::min<uint64_t>(limit / 2, 1024);
}

// Returns the soft RLIMIT_AS.
uint64_t get_address_space_limit();
// Raises the soft RLIMIT_AS to the hard limit.
void raise_address_space_limit();

// Raises the soft RLIMIT_NOFILE to the hard limit and returns the limit in force.
uint64_t raise_descriptor_limit();

// Sizes the kernel's descriptor table for the raised limit, or for 32,768 descriptors. Once a
// process has threads, each doubling blocks for an RCU grace period
// (journal/design/aggregation.md).
void reserve_descriptor_table();

// Makes malloc keep up to `retained_bytes` of freed memory, so that a stream of large buffers does
// not fault in new pages (journal/design/event-loop.md). For executables: a library leaves the
// allocator to its application.
void retain_freed_memory(uint64_t retained_bytes);
// Returns the memory that malloc keeps to the kernel.
void release_freed_memory();

}  // namespace epochstore
