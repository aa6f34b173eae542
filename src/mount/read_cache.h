#pragma once

#include <deque>
#include <functional>
#include <list>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "common/mutex.h"
#include "epochstore/status.h"
#include "runtime/thread_pool.h"

namespace epochstore::mount {

// Immutable bytes in the store: those of a variable or of a stored file.
struct ByteSource {
  uint64_t size = 0;
  // A range that is fetched starts at a multiple of this, and ends at one or at `size`.
  uint64_t unit_bytes = 1;
  std::function<Status(uint64_t offset, std::span<char> output)> fetch_range;  // Thread-safe.
};

// The result of a read, which refers to the cache's buffers without a copy.
struct ReadBuffers {
  std::vector<std::string_view> parts;
  std::vector<std::shared_ptr<const void>> owners;
};

// The kernel passes a large read on in pieces of 1 MiB or less, one at a time. This class
// recognizes such a stream of reads, and fetches ahead of it in parallel. It cannot know where the
// stream ends, so a stream fetches at most 1.75 times the bytes that it has read. Thread-safe.
class ReadCache {
 public:
  // Appends the range, which lies within `source`, to `buffers`. It fails only if that range cannot
  // be fetched, whatever lies behind it. `source` must outlive this object.
  Status read_range(const ByteSource& source, uint64_t offset, uint64_t size, ReadBuffers& buffers);

 private:
  struct Block;
  struct Stream {
    const ByteSource* source = nullptr;
    uint64_t begin_offset = 0;  // The blocks are contiguous from here to `end_offset`.
    uint64_t end_offset = 0;
    std::deque<std::shared_ptr<Block>> blocks;
    uint64_t read_bytes = 0;
    uint64_t fetched_bytes = 0;
  };

  Stream& select_stream(const ByteSource& source, uint64_t offset)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  static std::shared_ptr<Block> append_block(Stream& stream, uint64_t end_offset);
  void evict_streams() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  static constexpr size_t kPrefetchThreadCount = 16;

  Mutex mutex_;
  std::list<Stream> streams_ ABSL_GUARDED_BY(mutex_);  // The most recently read one is first.
  ThreadPool prefetch_threads_{kPrefetchThreadCount};
};

}  // namespace epochstore::mount
