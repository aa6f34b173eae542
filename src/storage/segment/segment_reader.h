#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <span>

#include "runtime/semaphore.h"
#include "storage/segment/fragment_read_ahead.h"
#include "storage/segment/read_plan.h"

namespace epochstore::storage {

// Verified reads from finished segments, with a bounded cache. Any failure to read is kCorruption.
class SegmentReader final : public SegmentLoader {
 public:
  // Receives the index of a range and its bytes. They are part of `source`, unless that is empty.
  using PayloadVisitor = absl::FunctionRef<void(size_t, std::string_view, const Buffer& source)>;

  explicit SegmentReader(StoreContext& context);

  Runtime& get_runtime() const { return context_.runtime; }

  std::shared_ptr<const IndexDirectory> find_cached_directory(const Segment& segment);
  Task<Result<std::shared_ptr<const IndexDirectory>>> load_directory(
      const Segment& segment) override;
  // The result is null for a miss, and valid until the next load.
  const Buffer* find_cached_block(const Segment& segment, const IndexDirectory::Block& block);
  Task<Result<Buffer>> load_block(const Segment& segment,
                                  const IndexDirectory::Block& block) override;
  // Reads the blocks [first_index, end_index) with one request, past the cache.
  Task<Result<BufferList>> read_blocks(const Segment& segment, const IndexDirectory& directory,
                                       int first_index, int end_index,
                                       IoClass io_class = IoClass::kRead);
  Task<Result<Buffer>> read_exactly(const Segment& segment, uint64_t offset, size_t size,
                                    IoClass io_class) override;
  // Returns the index copy of `segment`, for the functions above; see Segment::is_index_copy().
  Task<Result<std::shared_ptr<Segment>>> open_index_copy(const Segment& segment);
  // Visits the non-empty ranges in any order. Nearby ranges share a disk read, and the reads run
  // concurrently.
  Task<Status> visit_payloads(std::span<const PayloadRange> ranges, AccessPattern pattern,
                              PayloadVisitor visit);

  // Like find_cached_block(), for the bytes of any key.
  const Buffer* find_cached_bytes(const CacheKey& key);
  // Has no effect if `bytes` would displace much of the cache.
  void cache_copy(const CacheKey& key, std::string_view bytes);
  // Whether the value is cached or is being loaded.
  bool has_value(const CacheKey& key) { return cache_.find_value(key) || waiters_.contains(key); }
  // Unless has_value() holds, starts `loader`, which owns all that it uses, and caches its result.
  Task<Result<CacheValue>> load_value(CacheKey key, size_t memory_bytes,
                                      std::optional<Task<Result<CacheValue>>> loader);
  // Whether the loads in progress leave room for an optional one.
  bool can_load(size_t memory_bytes) const {
    return loading_bytes_ + memory_bytes <= context_.options.memory_bytes / 8;
  }

  // Starts to load the directory, and the blocks of a small index, unless that has begun before.
  void prefetch_index(std::shared_ptr<const Segment> segment);
  // For run lists that are larger than their data. A read may hold one permit of each `stage`, 0 or
  // 1, and acquires them in that order.
  Completion<Semaphore::Permit> reserve_overlay_memory(size_t stage, size_t byte_count) {
    return overlay_memory_.at(stage).acquire_permit(byte_count);
  }
  // For the index entries of a chunk. A read acquires those of its newest epochs first. One that
  // asks other members must not hold what their requests to this one wait for.
  Completion<Semaphore::Permit> reserve_version_memory(bool is_older, bool is_local_only,
                                                       size_t byte_count) {
    return version_memory_
        .try_emplace({is_older, is_local_only}, context_.runtime, context_.options.memory_bytes / 8,
                     &context_.memory)
        .first->second.acquire_permit(byte_count);
  }
  Completion<Semaphore::Permit> reserve_listing_memory(size_t byte_count) {
    return listing_memory_.acquire_permit(byte_count);
  }
  // A key with more versions is processed in parts. Each takes about 200 bytes of memory.
  size_t get_max_version_count() const {
    return std::max<size_t>(context_.options.memory_bytes / 512, 1024);
  }
  SegmentCache::Reservation make_reservation() { return SegmentCache::Reservation(cache_); }
  // What the reservations leave of their share of the budget.
  uint64_t get_reservable_bytes() const {
    return subtract_saturating(context_.options.memory_bytes / 2, cache_.get_reserved_bytes());
  }
  void forget_segment(uint64_t segment_id) {
    cache_.erase_segment(segment_id);
    read_ahead_.forget_segment(segment_id);
  }

 private:
  struct CacheRequest {
    CacheKey key;
    uint64_t checksum = 0;  // Payloads have none: their pieces are verified at each use.
  };

  // Returns `byte_count` of the cache's capacity to the kernel, for the users of the memory budget.
  void cede_memory(size_t byte_count);
  void trim_heap();
  Task<Result<CacheValue>> load_range(const Segment& segment, CacheRequest request);
  Task<Result<Buffer>> load_bytes(const Segment& segment, CacheRequest request);
  Task<> fill_cache(CacheKey key, size_t memory_bytes, Task<Result<CacheValue>> loader);
  Task<Result<CacheValue>> read_value(std::shared_ptr<const Segment> segment, CacheRequest request);
  Task<> load_index(std::shared_ptr<const Segment> segment);
  // `pieces` are the stored bytes of the pieces that the range touches.
  Status visit_range(const PayloadRange& range, size_t range_index, std::string_view pieces,
                     const Buffer& source, PayloadVisitor visit);
  Status visit_read(std::span<const PayloadRange> ranges, const DiskRead& read, const Buffer& data,
                    PayloadVisitor visit);
  // Visits the extents whose payloads were read ahead, and erases them from `extents`.
  Status visit_read_ahead(std::span<const PayloadRange> ranges, AccessPattern pattern,
                          std::vector<Extent>& extents, PayloadVisitor visit);
  Task<Status> run_reads(std::span<const PayloadRange> ranges, std::span<const DiskRead>& reads,
                         IoClass io_class, PayloadVisitor visit);
  Status report_corruption(const Segment& segment, uint64_t offset, std::string_view cause) const;

  StoreContext& context_;
  SegmentCache cache_;
  double& shared_read_count_;
  // Concurrent misses on one value share one read.
  std::map<CacheKey, std::vector<Callback<Result<CacheValue>>>> waiters_;
  size_t loading_bytes_ = 0;
  size_t trimmed_bytes_ = 0;  // What the cache had ceded at the last trim_heap().
  std::unique_ptr<Timer> trim_timer_;
  std::array<Semaphore, 2> overlay_memory_{
      {{context_.runtime, context_.options.memory_bytes / 16, &context_.memory},
       {context_.runtime, context_.options.memory_bytes / 16, &context_.memory}}};
  std::map<std::pair<bool, bool>, Semaphore> version_memory_;
  Semaphore listing_memory_{context_.runtime, context_.options.memory_bytes / 4, &context_.memory};
  FragmentReadAhead read_ahead_{context_, *this, cache_};
  TaskScope tasks_;
};

// The first decodes compressed payloads, and takes no coded entry. The second keeps them for
// Entry::make_record().
Task<Result<BufferList>> read_whole_payloads(SegmentReader& reader, std::span<const Entry> entries,
                                             AccessPattern pattern);
Task<Result<BufferList>> read_stored_payloads(SegmentReader& reader, std::span<const Entry> entries,
                                              AccessPattern pattern, bool should_verify = true);

// A scan reads payloads in steps of about kScanReadBytes, counted by get_read_cost(): the memory
// that an entry takes during the step.
inline constexpr size_t kScanReadBytes = size_t{8} << 20;
inline size_t get_read_cost(const Entry& entry) {
  return entry.payload_bytes + entry.region.size() + entry.descriptor.size() +
         2 * entry.block_table.size() + 256;
}

}  // namespace epochstore::storage
