#pragma once

#include <string>
#include <vector>

#include "common/buffer.h"
#include "protocol/data/region.h"

namespace epochstore::storage {

// The first bytes of a chunk as one view shows them. Readers of a chunk that has many small records
// share one overlay through it (journal/design/read-path.md).
class ChunkImage {
 public:
  // `identity` names everything that `data` depends on.
  ChunkImage(std::string identity, Buffer data);

  static size_t get_memory_bytes(size_t data_bytes);
  const std::string& get_identity() const { return identity_; }
  // Returns false if `runs` exceed the image, or if a piece has changed in memory.
  bool copy_runs(const RunList& runs, char* output) const;

 private:
  uint32_t compute_checksum(size_t piece_index) const;

  const std::string identity_;
  const Buffer data_;
  std::vector<uint32_t> checksums_;
};

}  // namespace epochstore::storage
