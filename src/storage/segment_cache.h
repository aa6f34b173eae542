#pragma once

#include <list>
#include <map>
#include <memory>

#include "common/buffer.h"
#include "storage/storage.pb.h"

namespace epochstore::storage {

enum class CacheKind : uint8_t { kDirectory, kIndexBlock, kPayloadPage };

struct CacheKey {
  uint64_t segment_id = 0;
  uint64_t offset = 0;
  CacheKind kind = CacheKind::kDirectory;

  auto operator<=>(const CacheKey&) const = default;
};

struct CacheValue {
  std::shared_ptr<const disk::Directory> directory;
  Buffer bytes;  // Of the other kinds.
};

// Evicts the least recently used values. Every lookup consults every segment's directory, so
// directories may keep seven eighths of the capacity against the other kinds.
class SegmentCache {
 public:
  SegmentCache(uint64_t capacity_bytes, double& memory_gauge)
      : capacity_bytes_(capacity_bytes), memory_gauge_(memory_gauge) {}

  // The pointer is null for a miss, and valid until the next change.
  const CacheValue* find_value(const CacheKey& key);
  void insert_value(const CacheKey& key, CacheValue value, size_t memory_bytes);
  void erase_segment(uint64_t segment_id);

 private:
  struct Item {
    CacheKey key;
    CacheValue value;
    size_t memory_bytes = 0;
  };
  struct Queue {
    std::list<Item> items;  // Least recently used first.
    uint64_t memory_bytes = 0;
  };
  using Positions = std::map<CacheKey, std::list<Item>::iterator>;

  Queue& get_queue(const CacheKey& key) {
    return key.kind == CacheKind::kDirectory ? directories_ : others_;
  }
  Positions::iterator erase_item(Positions::iterator position);

  const uint64_t capacity_bytes_;
  double& memory_gauge_;
  Queue directories_;
  Queue others_;
  Positions positions_;
};

}  // namespace epochstore::storage
