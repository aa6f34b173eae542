#include "storage/read/chunk_read.h"

#include "common/error.h"
#include "storage/read/visibility.h"

namespace epochstore::storage {

ChunkRead::ChunkRead(SegmentReader& reader, const CodedScope& scope, WorkSlicer slicer,
                     const ObjectRangeTombstones& object_versions, const RunList& runs,
                     std::string_view fill_value, const Buffer& output, AccessPattern pattern)
    : reader_(reader),
      slicer_(slicer),
      object_versions_(object_versions),
      fill_value_(fill_value),
      output_(output),
      pattern_(pattern) {
  assembler_.begin_region(runs, scope);
  if (!object_versions.get_losses().empty()) unsupplied_bytes_.emplace(runs);
}

Task<Status> ChunkRead::add_parts(ChunkOverlay& overlay, RegionBatch* batch) {
  while (const VisiblePart* const part = overlay.run_step()) {
    if (!part->runs.empty() && is_chunk_update(*part->entry) &&
        !(omits_lost_bytes_ && part->entry->kind == RecordKind::kLostRegion)) {
      has_lost_region_ = part->entry->kind == RecordKind::kLostRegion;
      if (has_lost_region_) break;
      if (unsupplied_bytes_) unsupplied_bytes_->remove_runs(part->runs);
      if (batch == nullptr || !batch->try_take_part(*part)) {
        while (assembler_.run_seek_step(*part)) co_await slicer_.start_next_slice();
        assembler_.add_part(*part);
      }
    }
    if (assembler_.is_full()) CO_RETURN_IF_ERROR(co_await copy_parts());
    if (slicer_.add_cost(overlay.get_step_cost())) co_await slicer_.start_next_slice();
  }
  co_return Status();
}

Task<Status> ChunkRead::copy_parts() {
  if (!std::exchange(is_filled_, true)) fill_with_pattern(output_, fill_value_);
  return assembler_.read_data(reader_, output_.data(), pattern_);
}

Task<bool> ChunkRead::has_loss(std::string_view sort_key, EpochNumber epoch) {
  if (has_lost_region_ || omits_lost_bytes_ || !unsupplied_bytes_) co_return has_lost_region_;
  co_return co_await has_lost_bytes(sort_key, object_versions_, epoch, *unsupplied_bytes_, slicer_);
}

Task<Result<bool>> ChunkRead::finish(uint64_t skipped_bytes) {
  if (assembler_.is_empty()) co_return false;
  is_filled_ |= assembler_.get_written_bytes() + skipped_bytes == output_.size();
  CO_RETURN_IF_ERROR(co_await copy_parts());
  co_return true;
}

}  // namespace epochstore::storage
