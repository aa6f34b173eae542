#pragma once

#include <cstdint>
#include <vector>

#include "protocol/batch.h"

namespace epochstore::storage {

struct BatchLocation {
  BatchKey key;
  uint64_t segment_id = 0;  // 0 until the batch is written.
  uint64_t offset = 0;
  uint32_t size = 0;
};

// The pending batches of one replica and epoch, in an open-addressing table: an epoch can have
// millions, and a node for each would dominate both their insertion and their release.
class BatchLocations {
 public:
  const std::vector<BatchLocation>& get_all() const { return locations_; }
  // The pointer is null for an unknown key, and valid until the next change.
  BatchLocation* find_batch(const BatchKey& key);
  // `location.key` is not in the table.
  void insert_batch(const BatchLocation& location);
  void erase_segment(uint64_t segment_id);

 private:
  struct Slot {
    uint32_t hash = 0;      // Spares most probes the cache miss on `locations_`.
    uint32_t position = 0;  // One more than an index into `locations_`; 0 for a free slot.
  };

  // Returns the key's slot, or the free one in which it belongs.
  Slot& find_slot(const BatchKey& key);
  void rebuild_slots();

  std::vector<BatchLocation> locations_;
  std::vector<Slot> slots_ = std::vector<Slot>(4);  // The size is a power of two.
};

}  // namespace epochstore::storage
