#pragma once

#include <list>
#include <map>
#include <memory>
#include <span>

#include "storage/index_format.h"
#include "storage/segment.h"

namespace epochstore::storage {

// Bytes [begin, end) of an entry's payload.
struct PayloadRange {
  const Entry* entry = nullptr;
  uint32_t begin = 0;
  uint32_t end = 0;
};

// Verified reads from finished segments, with a bounded cache of their indexes. Any failure to
// read is kCorruption.
class SegmentReader {
 public:
  explicit SegmentReader(StoreContext& context) : context_(context) {}

  std::shared_ptr<const disk::Directory> find_cached_directory(const Segment& segment);
  Task<Result<std::shared_ptr<const disk::Directory>>> load_directory(const Segment& segment);
  Task<Result<Buffer>> load_block(const Segment& segment, const disk::Directory::Block& block);
  // Returns one buffer per range. Nearby ranges share a disk read, and the reads run concurrently.
  Task<Result<BufferList>> read_payloads(std::vector<PayloadRange> ranges);

  // Frees the cached index of a deleted segment.
  void forget_segment(uint64_t segment_id);

 private:
  using CacheKey = std::pair<uint64_t /*segment id*/, uint64_t /*offset*/>;
  struct CacheItem {
    CacheKey key;
    size_t memory_bytes = 0;
    std::shared_ptr<const disk::Directory> directory;
    Buffer block;
  };
  using CacheIndex = std::map<CacheKey, std::list<CacheItem>::iterator>;

  const CacheItem* find_item(const CacheKey& key);
  void add_item(CacheItem item);
  CacheIndex::iterator remove_item(CacheIndex::iterator position);
  Task<Result<Buffer>> read_exactly(const Segment& segment, uint64_t offset, size_t size);
  Status report_corruption(const Segment& segment, uint64_t offset, std::string_view cause) const;

  StoreContext& context_;
  std::list<CacheItem> items_;  // Least recently used first.
  CacheIndex positions_;
  size_t memory_bytes_ = 0;
};

Task<Result<BufferList>> read_whole_payloads(SegmentReader& reader, std::span<const Entry> entries);

// A scan reads payloads in steps of about kScanReadBytes, counted by get_read_cost().
inline constexpr size_t kScanReadBytes = size_t{4} << 20;
inline size_t get_read_cost(const Entry& entry) {
  return entry.payload_bytes + entry.region.size() + kDiskBlockBytes / 4;
}

}  // namespace epochstore::storage
