#pragma once

#include <map>
#include <memory>
#include <span>

#include "storage/index_format.h"
#include "storage/segment.h"
#include "storage/segment_cache.h"

namespace epochstore::storage {

// Bytes [begin, end) of an entry's payload.
struct PayloadRange {
  const Entry* entry = nullptr;
  uint32_t begin = 0;
  uint32_t end = 0;
};

enum class AccessPattern : uint8_t {
  kLookup,  // Index blocks and small payloads go through the cache.
  kScan,    // Reads ahead and leaves the cache to the lookups.
};

// Verified reads from finished segments, with a bounded cache. Any failure to read is kCorruption.
class SegmentReader {
 public:
  explicit SegmentReader(StoreContext& context);

  std::shared_ptr<const disk::Directory> find_cached_directory(const Segment& segment);
  Task<Result<std::shared_ptr<const disk::Directory>>> load_directory(const Segment& segment);
  Task<Result<Buffer>> load_block(const Segment& segment, const disk::Directory::Block& block);
  // Reads the blocks [first_index, end_index) with one request, past the cache.
  Task<Result<BufferList>> read_blocks(const Segment& segment, const disk::Directory& directory,
                                       int first_index, int end_index);
  // Returns one buffer per range. Nearby ranges share a disk read, and the reads run concurrently.
  Task<Result<BufferList>> read_payloads(std::vector<PayloadRange> ranges, AccessPattern pattern);

  void forget_segment(uint64_t segment_id) { cache_.erase_segment(segment_id); }

 private:
  struct CacheRequest {
    CacheKind kind = CacheKind::kDirectory;
    uint64_t offset = 0;
    uint64_t size = 0;
    uint64_t checksum = 0;  // A payload page has none: its pieces are verified at each use.
  };
  struct PayloadPlan;

  Task<Result<CacheValue>> load_value(const Segment& segment, CacheRequest request);
  Task<Result<Buffer>> load_bytes(const Segment& segment, CacheRequest request);
  Task<> fill_cache(std::shared_ptr<const Segment> segment, CacheRequest request);
  Task<Result<CacheValue>> read_value(const Segment& segment, CacheRequest request);
  Task<Status> run_reads(PayloadPlan& plan);
  Task<Result<Buffer>> read_exactly(const Segment& segment, uint64_t offset, size_t size);
  Status report_corruption(const Segment& segment, uint64_t offset, std::string_view cause) const;

  StoreContext& context_;
  SegmentCache cache_;
  // Concurrent misses on one value share one read.
  std::map<CacheKey, std::vector<Callback<Result<CacheValue>>>> waiters_;
  TaskScope tasks_;
};

Task<Result<BufferList>> read_whole_payloads(SegmentReader& reader, std::span<const Entry> entries,
                                             AccessPattern pattern);

// A scan reads payloads in steps of about kScanReadBytes, counted by get_read_cost(): the memory
// that an entry takes during the step.
inline constexpr size_t kScanReadBytes = size_t{8} << 20;
inline size_t get_read_cost(const Entry& entry) {
  return entry.payload_bytes + entry.region.size() + 256;
}

}  // namespace epochstore::storage
