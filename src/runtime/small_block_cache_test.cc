#include "runtime/small_block_cache.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <ranges>
#include <vector>

namespace epochstore {
namespace {

RC_GTEST_PROP(SmallBlockCacheTest, BlocksAreDistinctAndLargeEnough, ()) {
  const SmallBlockCache cache;
  const auto sizes = *rc::gen::container<std::vector<size_t>>(rc::gen::inRange<size_t>(0, 2200));
  for (size_t extra_bytes = 0; extra_bytes <= 16; ++extra_bytes) {
    std::map<void*, size_t> blocks;
    for (const size_t size : sizes) {
      void* const block = SmallBlockCache::allocate_block(size + extra_bytes);
      RC_ASSERT(blocks.emplace(block, size + extra_bytes).second);
      RC_ASSERT(malloc_usable_size(block) >= size + extra_bytes);
    }
    for (const auto& [block, size] : blocks) {
      if (extra_bytes % 2 == 0) {
        SmallBlockCache::free_block(block);
      } else {
        SmallBlockCache::free_block(block, size);
      }
    }
  }
}

TEST(SmallBlockCacheTest, KeepsBlocksUpToItsLimitAndReturnsTheLatestFirst) {
  constexpr size_t kBlockBytes = 24;
  constexpr size_t kCachedCount = SmallBlockCache::kMaxCountPerSize;
  const SmallBlockCache cache;
  std::vector<void*> blocks;
  std::vector<void*> larger_blocks;  // malloc() hands out a remainder that is too small to split.
  while (blocks.size() < 2 * kCachedCount) {
    void* const block = SmallBlockCache::allocate_block(kBlockBytes);
    (malloc_usable_size(block) == kBlockBytes ? blocks : larger_blocks).push_back(block);
  }
  for (void* const block : blocks) SmallBlockCache::free_block(block);
  for (void* const block : blocks | std::views::take(kCachedCount) | std::views::reverse) {
    void* const reused_block = SmallBlockCache::allocate_block(kBlockBytes);
    ASSERT_EQ(reused_block, block);
    std::free(reused_block);
  }
  for (void* const block : larger_blocks) std::free(block);
}

}  // namespace
}  // namespace epochstore
