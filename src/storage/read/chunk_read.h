#pragma once

#include "storage/read/chunk_assembler.h"
#include "storage/read/region_batch.h"

namespace epochstore::storage {

// Turns the parts of one or more overlays into the data of `runs`, in bounded steps and memory.
class ChunkRead {
 public:
  // The references outlive the object.
  ChunkRead(SegmentReader& reader, const CodedScope& scope, WorkSlicer slicer,
            const ObjectRangeTombstones& object_versions, const RunList& runs,
            std::string_view fill_value, const Buffer& output, AccessPattern pattern);

  // Makes lost bytes count as unwritten. Precedes the first part.
  void omit_lost_bytes() { omits_lost_bytes_ = true; }
  // Runs the steps of `overlay`, up to a visible kLostRegion. `batch` can be null, and the
  // parts that it takes count as unwritten.
  Task<Status> add_parts(ChunkOverlay& overlay, RegionBatch* batch);
  // Copies the parts so far, after which their entries are not needed.
  Task<Status> copy_parts();
  bool has_lost_region() const { return has_lost_region_; }

  // Both follow the last part.
  Task<bool> has_loss(std::string_view sort_key, EpochNumber epoch);
  // Returns false if no byte is written; `output` is then undefined. `skipped_bytes` of it belong
  // to compressed records.
  Task<Result<bool>> finish(uint64_t skipped_bytes);

 private:
  SegmentReader& reader_;
  WorkSlicer slicer_;
  const ObjectRangeTombstones& object_versions_;
  const std::string_view fill_value_;
  const Buffer& output_;
  const AccessPattern pattern_;
  ChunkAssembler assembler_;
  std::optional<ByteSet> unsupplied_bytes_;  // Only if the object has a kLostKeys record.
  bool is_filled_ = false;
  bool omits_lost_bytes_ = false;
  bool has_lost_region_ = false;
};

}  // namespace epochstore::storage
