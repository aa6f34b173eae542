#include "common/memory_reserve.h"

#include <sys/mman.h>

#include <array>
#include <atomic>
#include <cstdlib>
#include <span>

namespace epochstore {
namespace {

// Heap blocks serve small allocations. Free address space would not: a thread whose glibc arena is
// full maps a page for each allocation. The size is below the threshold at which glibc maps a
// block.
constexpr size_t kBlockBytes = size_t{124} << 10;
constexpr int kBlockCount = 128;
// The mapping serves larger allocations, and threads that cannot use the arena of the blocks.
constexpr size_t kMappingBytes = size_t{16} << 20;
// A call's data can take that mapping and keep its address space. These serve only small
// allocations that no block has helped, which are those of a thread without an arena, such as the
// library's.
constexpr size_t kSmallMappingBytes = size_t{256} << 10;
constexpr int kSmallMappingCount = 16;

// There is no mutex, since fork() could copy it in the locked state.
std::array<std::atomic<void*>, kBlockCount> blocks;
std::atomic<void*> mapping = nullptr;
std::array<std::atomic<void*>, kSmallMappingCount> small_mappings;
std::atomic<bool> is_enabled = false;
std::atomic<int> missing_block_count = 0;
std::atomic<int> missing_small_mapping_count = 0;
std::atomic<bool> should_restore_mapping = false;

// Returns null on failure.
void* map_memory(size_t byte_count) {
  void* const address =
      ::mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return address != MAP_FAILED ? address : nullptr;
}

void restore_mapping() {
  if (void* const address = map_memory(kMappingBytes)) {
    mapping = address;
  } else {
    should_restore_mapping = true;
  }
}

using Parts = std::span<std::atomic<void*>>;

bool restore_parts(Parts parts, std::atomic<int>& missing_count, void* (*allocate)(),
                   void (*release)(void*)) {
  if (missing_count <= 0) return true;
  for (std::atomic<void*>& slot : parts) {
    if (slot != nullptr) continue;
    void* const part = allocate();
    if (part == nullptr) return false;
    if (void* const previous = slot.exchange(part)) {
      release(previous);
    } else {
      --missing_count;
    }
  }
  return true;
}

bool release_part(Parts parts, std::atomic<int>& missing_count, void (*release)(void*)) {
  for (std::atomic<void*>& slot : parts) {
    if (void* const part = slot.exchange(nullptr)) {
      ++missing_count;
      release(part);
      return true;
    }
  }
  return false;
}

void* allocate_block() { return std::malloc(kBlockBytes); }
bool release_block() { return release_part(blocks, missing_block_count, std::free); }
void* create_small_mapping() { return map_memory(kSmallMappingBytes); }
void remove_small_mapping(void* address) { ::munmap(address, kSmallMappingBytes); }

}  // namespace

void enable_memory_reserve() {
  if (is_enabled.exchange(true)) return;
  missing_block_count += kBlockCount;
  missing_small_mapping_count += kSmallMappingCount;
  should_restore_mapping = true;
  refill_memory_reserve();
}

bool release_memory_reserve(size_t byte_count) {
  if (byte_count <= kBlockBytes && release_block()) return true;
  void* const address = byte_count <= kMappingBytes ? mapping.exchange(nullptr) : nullptr;
  if (address == nullptr) {
    if (byte_count <= kBlockBytes)
      return release_part(small_mappings, missing_small_mapping_count, remove_small_mapping);
    // Adjacent blocks coalesce. Half of them stay for small allocations.
    return byte_count < kBlockBytes * kBlockCount / 2 && missing_block_count < kBlockCount / 2 &&
           release_block();
  }
  ::munmap(address, kMappingBytes);
  should_restore_mapping = true;
  return true;
}

// The large mapping is optional, because the heap may never return its address space.
bool refill_memory_reserve() {
  if (!restore_parts(blocks, missing_block_count, allocate_block, std::free) ||
      !restore_parts(small_mappings, missing_small_mapping_count, create_small_mapping,
                     remove_small_mapping)) {
    return false;
  }
  if (should_restore_mapping && should_restore_mapping.exchange(false)) restore_mapping();
  return true;
}

}  // namespace epochstore
