#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "common/identifiers.h"
#include "epochstore/types.h"

namespace epochstore::storage {

class Segment;

// A segment of batches is number `index` among those of its epoch.
struct SegmentPosition {
  ContainerId container;
  EpochNumber epoch = 0;  // 0 for a segment of bare payloads.
  uint32_t index = 0;
};

struct ReleasedFile {
  uint64_t segment_id = 0;
  std::string name;
  uint64_t size = 0;
  bool may_be_needed = false;  // By a restart from the manifest that is durable now.
  // If set, the file stays, and only the `size` bytes of this segment's new holes are released.
  std::shared_ptr<Segment> punched_segment;
  // Set if SparePool may reuse the file.
  std::optional<SegmentPosition> position;
  ContainerId container;  // Set if `may_be_needed` is.
  // Of an installed segment: the size of the whole blocks before its index, and of the holes in
  // them.
  uint64_t payload_bytes = 0;
  uint64_t hole_bytes = 0;
};

}  // namespace epochstore::storage
