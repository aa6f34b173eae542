#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <memory>

#include "common/buffer.h"
#include "storage/format/index_directory.h"
#include "storage/segment/chunk_image.h"

namespace epochstore::storage {

enum class CacheKind : uint8_t {
  kDirectory,
  kIndexBlock,
  kPayloadPage,
  kPayloadExtent,
  kChunkImage,
  kFragment  // Another member's.
};

inline bool is_payload(CacheKind kind) {
  return kind == CacheKind::kPayloadPage || kind == CacheKind::kPayloadExtent;
}

// A range of a segment's file. For an image, `offset` is the hash of its identity and `size` is 0.
// For a fragment, both are the hash.
struct CacheKey {
  uint64_t segment_id = 0;
  CacheKind kind = CacheKind::kDirectory;
  uint64_t offset = 0;
  uint64_t size = 0;

  auto operator<=>(const CacheKey&) const = default;
};

struct CacheValue {
  std::shared_ptr<const IndexDirectory> directory;
  std::shared_ptr<const ChunkImage> image;
  Buffer bytes;  // Of the other kinds.
};

// Evicts the least recently used values. Every lookup starts at a directory, so
// directories may keep seven eighths of the capacity. Extents and images take at most a third,
// because they pin memory of the buffer pool. Otherwise the kind with the most bytes is evicted.
class SegmentCache {
 public:
  SegmentCache(uint64_t capacity_bytes, double& memory_gauge)
      : max_capacity_bytes_(capacity_bytes), memory_gauge_(memory_gauge) {}

  // The pointer is null for a miss, and valid until the next change.
  const CacheValue* find_value(const CacheKey& key);
  void insert_value(const CacheKey& key, CacheValue value, size_t memory_bytes);
  // Erases the value when the counts add up to exactly `key.size`. Readers that partition an array
  // use each byte once, whereas repeated reads pass that sum and keep the value.
  void count_used_bytes(const CacheKey& key, uint64_t byte_count);
  void erase_segment(uint64_t segment_id);
  uint64_t get_capacity_bytes() const { return capacity_bytes_; }
  uint64_t get_reserved_bytes() const { return reserved_bytes_; }
  // Larger reservations lower the capacity no further.
  uint64_t get_max_reserved_bytes() const {
    return subtract_saturating(max_capacity_bytes_ / 8 * 7, ceded_bytes_);
  }
  // Lowers the capacity like a reservation, and also leaves less for those.
  void set_ceded_bytes(uint64_t byte_count);
  uint64_t get_ceded_bytes() const { return ceded_bytes_; }
  uint64_t get_memory_bytes() const;

  // Memory outside the cache that lowers its capacity, down to an eighth. The cache outlives it.
  class Reservation {
   public:
    explicit Reservation(SegmentCache& cache) : cache_(cache) {}
    Reservation(Reservation&& other) noexcept
        : cache_(other.cache_), byte_count_(std::exchange(other.byte_count_, 0)) {}
    Reservation& operator=(Reservation&&) = delete;
    ~Reservation() { set_size(0); }

    void set_size(uint64_t byte_count);

   private:
    SegmentCache& cache_;
    uint64_t byte_count_ = 0;
  };

 private:
  using SegmentHook = boost::intrusive::list_member_hook<
      boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  struct Item {
    CacheKey key;
    CacheValue value;
    size_t memory_bytes = 0;
    uint64_t used_bytes = 0;
    SegmentHook segment_hook;
  };
  using SegmentItems =
      boost::intrusive::list<Item,
                             boost::intrusive::member_hook<Item, SegmentHook, &Item::segment_hook>,
                             boost::intrusive::constant_time_size<false>>;
  struct Queue {
    std::list<Item> items;  // Least recently used first.
    uint64_t memory_bytes = 0;
  };
  struct KeyHash {
    size_t operator()(const CacheKey& key) const noexcept {
      return (key.segment_id << 40) + key.offset;
    }
  };

  Queue& get_queue(CacheKind kind);
  Queue& choose_eviction_queue();
  void update_capacity();
  void evict_excess();
  void erase_item(std::list<Item>::iterator item);

  const uint64_t max_capacity_bytes_;
  uint64_t capacity_bytes_ = max_capacity_bytes_;
  uint64_t reserved_bytes_ = 0;
  uint64_t ceded_bytes_ = 0;
  double& memory_gauge_;
  Queue directories_;
  Queue index_blocks_;
  Queue pages_;
  Queue extents_;  // And images.
  boost::unordered_flat_map<CacheKey, std::list<Item>::iterator, KeyHash> positions_;
  boost::unordered_flat_map<uint64_t, SegmentItems> items_by_segment_;
};

}  // namespace epochstore::storage
