#include "mount/read_cache.h"

#include <algorithm>

#include "common/error.h"
#include "common/mutex.h"

namespace epochstore::mount {
namespace {

constexpr uint64_t kMinPrefetchBytes = 256 << 10;
constexpr uint64_t kMaxPrefetchBytes = 8 << 20;  // Of one block.
constexpr uint64_t kMaxWindowBytes = 32 << 20;   // Ahead of one stream.
// Kept behind a stream, because the kernel's own readahead requests can arrive out of order.
constexpr uint64_t kHistoryBytes = 1 << 20;
constexpr uint64_t kMaxCachedBytes = 512 << 20;
constexpr size_t kMaxStreamCount = 256;

uint64_t round_down(const ByteSource& source, uint64_t offset) {
  return offset - offset % source.unit_bytes;
}

uint64_t round_up(const ByteSource& source, uint64_t offset) {
  return std::min(source.size, round_down(source, offset + source.unit_bytes - 1));
}

}  // namespace

struct ReadCache::Block {
  Block(const ByteSource& source, uint64_t begin_offset, uint64_t end_offset)
      : source(source), begin_offset(begin_offset), end_offset(end_offset) {}

  // The first caller fetches, so a reader never waits for a queued prefetch.
  const Status& fetch_once() {
    const MutexLock lock(mutex);
    if (!bytes) {
      const size_t size = end_offset - begin_offset;
      bytes = std::make_unique_for_overwrite<char[]>(size);
      status = source.fetch_range(begin_offset, {bytes.get(), size});
    }
    return status;
  }

  const ByteSource& source;
  const uint64_t begin_offset;
  const uint64_t end_offset;
  Mutex mutex;  // The members below are constant after fetch_once().
  std::unique_ptr<char[]> bytes;
  Status status;
};

ReadCache::Stream& ReadCache::select_stream(const ByteSource& source, uint64_t offset) {
  const auto match = std::ranges::find_if(streams_, [&](const Stream& stream) {
    return stream.source == &source && stream.begin_offset <= offset && offset <= stream.end_offset;
  });
  if (match == streams_.end()) {
    return streams_.emplace_front(
        Stream{&source, round_down(source, offset), round_down(source, offset)});
  }
  streams_.splice(streams_.begin(), streams_, match);
  while (!match->blocks.empty() && match->blocks.front()->end_offset + kHistoryBytes <= offset) {
    match->begin_offset = match->blocks.front()->end_offset;
    match->blocks.pop_front();
  }
  return *match;
}

std::shared_ptr<ReadCache::Block> ReadCache::append_block(Stream& stream, uint64_t end_offset) {
  const uint64_t begin_offset = std::exchange(stream.end_offset, end_offset);
  stream.fetched_bytes += end_offset - begin_offset;
  return stream.blocks.emplace_back(
      std::make_shared<Block>(*stream.source, begin_offset, end_offset));
}

void ReadCache::evict_streams() {
  uint64_t cached_bytes = 0;
  size_t count = 0;
  for (auto stream = streams_.begin(); stream != streams_.end(); ++stream) {
    cached_bytes += stream->end_offset - stream->begin_offset;
    if (cached_bytes > kMaxCachedBytes || ++count > kMaxStreamCount) {
      streams_.erase(stream, streams_.end());
      return;
    }
  }
}

Status ReadCache::read_range(const ByteSource& source, uint64_t offset, uint64_t size,
                             ReadBuffers& buffers) {
  const uint64_t end_offset = offset + size;
  std::vector<std::shared_ptr<Block>> blocks;
  std::shared_ptr<Block> own_block;
  std::vector<std::weak_ptr<Block>> prefetched_blocks;
  {
    const MutexLock lock(mutex_);
    Stream& stream = select_stream(source, offset);
    if (end_offset > stream.end_offset)
      own_block = append_block(stream, round_up(source, end_offset));
    for (const auto& block : stream.blocks) {
      if (block->begin_offset < end_offset && block->end_offset > offset) blocks.push_back(block);
    }
    stream.read_bytes += size;
    const uint64_t block_bytes =
        std::clamp(stream.read_bytes / 4, kMinPrefetchBytes, kMaxPrefetchBytes);
    while (stream.end_offset < source.size) {
      const uint64_t next_offset = round_up(source, stream.end_offset + block_bytes);
      if (next_offset > end_offset + kMaxWindowBytes ||
          stream.fetched_bytes + (next_offset - stream.end_offset) > stream.read_bytes / 4 * 7) {
        break;
      }
      prefetched_blocks.push_back(append_block(stream, next_offset));
    }
    evict_streams();
  }
  for (const std::weak_ptr<Block>& weak_block : prefetched_blocks) {
    prefetch_threads_.submit_job([weak_block] {
      if (const auto block = weak_block.lock()) std::ignore = block->fetch_once();
    });
  }

  for (std::shared_ptr<Block>& block : blocks) {
    const uint64_t part_begin = std::max(offset, block->begin_offset);
    const uint64_t part_end = std::min(end_offset, block->end_offset);
    if (!block->fetch_once().is_ok()) {
      {
        const MutexLock lock(mutex_);
        streams_.remove_if(
            [&](const Stream& stream) { return std::ranges::count(stream.blocks, block) > 0; });
      }
      // The error of an earlier or larger block may not apply to this read.
      if (block != own_block) {
        block = std::make_shared<Block>(source, round_down(source, part_begin),
                                        round_up(source, part_end));
      }
      RETURN_IF_ERROR(block->fetch_once());
    }
    buffers.parts.emplace_back(&block->bytes[part_begin - block->begin_offset],
                               part_end - part_begin);
    buffers.owners.push_back(block);
  }
  return {};
}

}  // namespace epochstore::mount
