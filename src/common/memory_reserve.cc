#include "common/memory_reserve.h"

#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstdlib>

namespace epochstore {
namespace {

// Heap blocks serve small allocations. Free address space would not: a thread whose glibc arena is
// full maps a page for each allocation. The size is below the threshold at which glibc maps a
// block.
constexpr size_t kBlockBytes = size_t{124} << 10;
constexpr int kBlockCount = 128;
// The mapping serves larger allocations, and threads that cannot use the arena of the blocks.
constexpr size_t kMappingBytes = size_t{16} << 20;

// There is no mutex, since fork() could copy it in the locked state.
std::array<std::atomic<void*>, kBlockCount> blocks;
std::atomic<void*> mapping = nullptr;
std::atomic<bool> is_enabled = false;
std::atomic<int> missing_block_count = 0;
std::atomic<bool> should_restore_mapping = false;

void restore_mapping() {
  void* const address =
      ::mmap(nullptr, kMappingBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    should_restore_mapping = true;
  } else {
    mapping = address;
  }
}

bool restore_blocks() {
  for (std::atomic<void*>& slot : blocks) {
    if (slot != nullptr) continue;
    void* const block = std::malloc(kBlockBytes);
    if (block == nullptr) return false;
    if (void* const previous = slot.exchange(block)) {
      std::free(previous);
    } else {
      --missing_block_count;
    }
  }
  return true;
}

bool release_block() {
  for (std::atomic<void*>& slot : blocks) {
    if (void* const block = slot.exchange(nullptr)) {
      ++missing_block_count;
      std::free(block);
      return true;
    }
  }
  return false;
}

}  // namespace

void enable_memory_reserve() {
  if (is_enabled.exchange(true)) return;
  missing_block_count += kBlockCount;
  should_restore_mapping = true;
  refill_memory_reserve();
}

bool release_memory_reserve(size_t byte_count) {
  if (byte_count <= kBlockBytes && release_block()) return true;
  void* const address = byte_count <= kMappingBytes ? mapping.exchange(nullptr) : nullptr;
  if (address == nullptr) {
    // Adjacent blocks coalesce. Half of them stay for small allocations.
    return byte_count < kBlockBytes * kBlockCount / 2 && missing_block_count < kBlockCount / 2 &&
           release_block();
  }
  ::munmap(address, kMappingBytes);
  should_restore_mapping = true;
  return true;
}

// The mapping is optional, because the heap may never return its address space.
bool refill_memory_reserve() {
  if (missing_block_count > 0 && !restore_blocks()) return false;
  if (should_restore_mapping && should_restore_mapping.exchange(false)) restore_mapping();
  return true;
}

}  // namespace epochstore
