#include "common/buffer_pool.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <thread>
#include <vector>

namespace epochstore {
namespace {

constexpr size_t kCapacityBytes = size_t{4} << 20;

bool is_resident(char* page) {
  unsigned char flags = 0;
  return mincore(page, 1, &flags) == 0 && (flags & 1) != 0;
}

bool is_filled_with(const Buffer& buffer, char value) {
  return buffer.view().find_first_not_of(value) == std::string_view::npos;
}

// The buffers can exceed the capacity, so some cases also use the heap.
RC_GTEST_PROP(BufferPool, BuffersNeverOverlapAndFreeExtentsCoalesce, ()) {
  BufferPool pool(kCapacityBytes);
  const char* const base = pool.allocate(kCapacityBytes).data();
  std::vector<Buffer> buffers(16);
  for (int step = 0; step < 60; ++step) {
    const size_t index = *rc::gen::inRange<size_t>(0, buffers.size());
    const auto value = static_cast<char>(index + 1);
    RC_ASSERT(is_filled_with(buffers[index], value));
    const size_t size = *rc::gen::inRange<size_t>(0, kCapacityBytes / 6);
    buffers[index] = pool.allocate_aligned(size);
    RC_ASSERT(buffers[index].size() == size);
    RC_ASSERT(reinterpret_cast<uintptr_t>(buffers[index].data()) % kDiskBlockBytes == 0U);
    std::fill_n(buffers[index].data(), size, value);
    if (step % 8 < 2) pool.release_idle_memory();
  }
  buffers.clear();
  RC_ASSERT(pool.allocate(kCapacityBytes).data() - base == 0);
}

TEST(BufferPoolTest, OffersEachPageAboveTheAllocationsOnceForAPrefault) {
  constexpr size_t kPageBytes = size_t{2} << 20;
  BufferPool pool(4 * kPageBytes);
  std::vector<Buffer> buffers{pool.allocate(kPageBytes / 2)};
  const char* const base = buffers[0].data();
  EXPECT_TRUE(pool.take_page_to_prefault().empty());
  for (const size_t page_index : {2, 3}) {
    buffers.push_back(pool.allocate(kPageBytes));
    const Buffer page = pool.take_page_to_prefault();
    EXPECT_TRUE(page.data() == base + page_index * kPageBytes);
    EXPECT_TRUE(pool.take_page_to_prefault().empty());
  }
  buffers.push_back(pool.allocate(kPageBytes));
  EXPECT_TRUE(pool.take_page_to_prefault().empty());

  buffers.resize(1);
  pool.release_idle_memory();
  pool.release_idle_memory();
  buffers.push_back(pool.allocate(kPageBytes));
  buffers.push_back(pool.take_page_to_prefault());
  EXPECT_TRUE(buffers.back().data() == base + 2 * kPageBytes);
  EXPECT_TRUE(pool.allocate(kPageBytes).data() == base + 3 * kPageBytes);
  buffers.clear();
  EXPECT_TRUE(pool.allocate(4 * kPageBytes).data() == base);
}

TEST(BufferPoolTest, LargePoolKeepsSeveralPrefaultedPagesWhileItIsUsed) {
  constexpr size_t kUsedBytes = size_t{32} << 20;
  BufferPool pool(2 * kUsedBytes);
  const Buffer buffer = pool.allocate(kUsedBytes);
  std::vector<char*> pages;
  for (Buffer page; !(page = pool.take_page_to_prefault()).empty();) {
    *page.data() = 1;
    pages.push_back(page.data());
  }
  pool.release_idle_memory();
  EXPECT_EQ(std::ranges::count_if(pages, is_resident), 4);
}

TEST(BufferPoolTest, ReleasesOnlyMemoryThatWasIdleForAWholeInterval) {
  BufferPool pool(kCapacityBytes);
  Buffer buffer = pool.allocate(kCapacityBytes / 2);
  char* const page = buffer.data();
  *page = 1;
  buffer = {};
  pool.release_idle_memory();
  EXPECT_TRUE(is_resident(page));
  pool.release_idle_memory();
  EXPECT_FALSE(is_resident(page));
}

TEST(BufferPoolTest, ShrinkingFreesTheBlocksAfterTheKeptBytes) {
  BufferPool pool(size_t{4} << 20);
  Buffer buffer = BufferPool::try_shrink(pool.allocate(10 * kDiskBlockBytes), kDiskBlockBytes + 1);
  EXPECT_EQ(buffer.size(), kDiskBlockBytes + 1);
  EXPECT_EQ(pool.get_allocated_bytes(), 2 * kDiskBlockBytes);
  const Buffer next = pool.allocate(3 * kDiskBlockBytes);
  EXPECT_EQ(next.data(), buffer.data() + 2 * kDiskBlockBytes);
  buffer = {};
  EXPECT_EQ(pool.get_allocated_bytes(), 3 * kDiskBlockBytes);
  EXPECT_TRUE(BufferPool::try_shrink(Buffer::allocate(100), 50).empty());
}

TEST(BufferPoolTest, BufferOutlivesThePoolOnAnotherThread) {
  Buffer buffer = BufferPool(kCapacityBytes).allocate(kCapacityBytes / 4);
  std::thread([buffer = std::move(buffer)] {
    std::fill_n(buffer.data(), buffer.size(), 'x');
    EXPECT_TRUE(is_filled_with(buffer, 'x'));
  }).join();
}

}  // namespace
}  // namespace epochstore
