#include "mount/read_cache.h"

#include <gtest/gtest.h>

#include <atomic>

namespace epochstore::mount {
namespace {

constexpr uint64_t kMiB = 1 << 20;

char get_expected_byte(uint64_t offset) { return static_cast<char>(offset % 251); }

class ReadCacheTest : public testing::Test {
 protected:
  Status read_and_check(uint64_t offset, uint64_t size) {
    ReadBuffers buffers;
    const Status status = cache_->read_range(source_, offset, size, buffers);
    if (!status.is_ok()) return status;
    std::string actual;
    for (const std::string_view part : buffers.parts) actual += part;
    std::string expected;
    for (uint64_t index = 0; index < size; ++index) expected += get_expected_byte(offset + index);
    EXPECT_TRUE(actual == expected) << "offset " << offset;
    return status;
  }

  Status fetch_range(uint64_t offset, std::span<char> output) {
    EXPECT_EQ(offset % source_.unit_bytes + output.size() % source_.unit_bytes, 0);
    EXPECT_LE(offset + output.size(), source_.size);
    fetched_bytes_ += output.size();
    ++fetch_count_;
    if (offset <= lost_offset_ && lost_offset_ < offset + output.size()) {
      return {ErrorCode::kDataLost, "lost"};
    }
    for (char& byte : output) byte = get_expected_byte(offset++);
    return {};
  }

  std::atomic<uint64_t> fetched_bytes_ = 0;
  std::atomic<uint64_t> fetch_count_ = 0;
  std::atomic<uint64_t> lost_offset_ = UINT64_MAX;
  const ByteSource source_{48 * kMiB, 12, std::bind_front(&ReadCacheTest::fetch_range, this)};
  std::optional<ReadCache> cache_{std::in_place};
};

TEST_F(ReadCacheTest, FetchesUnderTwiceTheBytesOfAStream) {
  for (const uint64_t piece_count : {1, 2, 3, 4, 7, 16}) {
    for (uint64_t index = 0; index < piece_count; ++index) {
      ASSERT_TRUE(read_and_check(5 + index * kMiB, kMiB).is_ok());
    }
    cache_.emplace();  // Waits for the prefetches.
    EXPECT_LT(fetched_bytes_.exchange(0), 2 * piece_count * kMiB);
  }
}

TEST_F(ReadCacheTest, FetchesSmallSequentialReadsOnceAndInLargeBlocks) {
  constexpr uint64_t kReadBytes = 64 << 10;
  for (uint64_t offset = 0; offset < source_.size; offset += kReadBytes) {
    ASSERT_TRUE(read_and_check(offset, kReadBytes).is_ok());
  }
  EXPECT_EQ(fetched_bytes_, source_.size);
  EXPECT_LT(fetch_count_, 50);
}

TEST_F(ReadCacheTest, FailsOnlyTheReadOfALostRangeAndDoesNotCacheTheError) {
  lost_offset_ = 20 * kMiB + 100;
  for (uint64_t index = 0; index < 30; ++index) {
    EXPECT_EQ(read_and_check(index * kMiB, kMiB).is_ok(), index != 20) << index;
  }
  lost_offset_ = UINT64_MAX;
  EXPECT_TRUE(read_and_check(20 * kMiB, kMiB).is_ok());
}

}  // namespace
}  // namespace epochstore::mount
