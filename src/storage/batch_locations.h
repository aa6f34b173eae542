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
  uint32_t& find_slot(const BatchKey& key);
  void rebuild_slots();

  std::vector<BatchLocation> locations_;
  // One more than an index into `locations_`, or 0. The size is a power of two.
  std::vector<uint32_t> slots_ = std::vector<uint32_t>(4);
};

}  // namespace epochstore::storage
