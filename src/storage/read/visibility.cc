#include "storage/read/visibility.h"

#include <algorithm>

#include "common/error.h"
#include "storage/read/chunk_assembler.h"

namespace epochstore::storage {
namespace {

// For a smaller record, remembering its region costs more than expanding it again.
constexpr uint32_t kMinRememberedPayloadBytes = 512;

bool is_erased(const Entry& entry, const KeyVersions& erasers, RecordKind kind, EpochNumber epoch) {
  for (const Entry& eraser : erasers.entries) {
    if (eraser.order.epoch < entry.order.epoch) break;
    if (eraser.kind == kind && eraser.order.epoch <= epoch &&
        is_erased_by(entry.order, eraser.order) &&
        (kind != RecordKind::kEraseKey ||
         is_within_epoch_limit(eraser.region, entry.order.epoch))) {
      return true;
    }
  }
  return false;
}

RegionBounds get_bounds(const Entry& entry) {
  const Result<RegionBounds> bounds = get_region_bounds(entry.region);
  return bounds.is_ok() ? *bounds : RegionBounds();
}

}  // namespace

RunList get_runs(const Entry& entry) {
  Result<RunList> runs = decode_region(entry.region);
  return runs.is_ok() ? *std::move(runs) : RunList();
}

bool is_affected_by(const Entry& entry, const Entry& eraser, std::string_view key) {
  if (!is_erased_by(entry.order, eraser.order)) return false;
  if (eraser.kind == RecordKind::kEraseKey) {
    return is_key_update(entry) && is_within_epoch_limit(eraser.region, entry.order.epoch);
  }
  if (eraser.kind == RecordKind::kEraseObject)
    return is_key_update(entry) || is_chunk_update(entry);
  return eraser.kind == RecordKind::kTruncate && is_chunk_update(entry) &&
         !subtract_runs(get_runs(entry), get_kept_runs(eraser.region, key)).empty();
}

const Entry* find_visible_update(const KeyVersions& versions, const KeyVersions& object_versions,
                                 EpochNumber epoch) {
  for (const Entry& entry : versions.entries) {
    if (entry.order.epoch <= epoch && is_key_update(entry) &&
        !is_erased(entry, versions, RecordKind::kEraseKey, epoch) &&
        !is_erased(entry, object_versions, RecordKind::kEraseObject, epoch)) {
      return &entry;
    }
  }
  return nullptr;
}

void ChunkOverlay::add_versions(std::string_view key, std::span<const Entry> versions,
                                PartVisitor visit) {
  for (const Entry& entry : versions) {
    if (is_complete()) return;
    if (entry.order.epoch > epoch_ || !is_chunk_update(entry)) continue;
    const bool is_remembered = entry.payload_bytes >= kMinRememberedPayloadBytes;
    if ((is_box_region(entry.region) && !unclaimed_.may_overlap(get_bounds(entry))) ||
        (is_remembered && claimed_regions_.contains(entry.region)) ||
        is_erased(entry, object_versions_, RecordKind::kEraseObject, epoch_) ||
        !decode_region(entry.region, part_.entry_runs)) {
      continue;
    }
    part_.entry = &entry;
    const std::optional<RunList> kept_runs = apply_truncations(key);
    if (!kept_runs && is_remembered) claimed_regions_.insert(entry.region);
    unclaimed_.claim_runs(kept_runs ? *kept_runs : part_.entry_runs, part_.runs);
    if (!part_.runs.empty()) visit(part_);
  }
}

std::optional<RunList> ChunkOverlay::apply_truncations(std::string_view key) const {
  const OrderKey& order = part_.entry->order;
  std::optional<RunList> kept_runs;
  std::string_view last_truncation;  // Every rank may have sent the same one.
  for (const Entry& eraser : object_versions_.entries) {
    if (eraser.order.epoch < order.epoch) break;
    if (eraser.kind == RecordKind::kTruncate && eraser.order.epoch <= epoch_ &&
        is_erased_by(order, eraser.order) &&
        std::exchange(last_truncation, eraser.region) != eraser.region) {
      kept_runs = intersect_runs(kept_runs ? *kept_runs : part_.entry_runs,
                                 get_kept_runs(eraser.region, key));
    }
  }
  return kept_runs;
}

std::vector<VisiblePart> find_visible_parts(const KeyVersions& versions,
                                            const KeyVersions& object_versions, EpochNumber epoch,
                                            const RunList& runs) {
  std::vector<VisiblePart> parts;
  if (runs.empty() || versions.entries.empty()) return parts;
  ChunkOverlay(object_versions, epoch, runs).add_versions(versions, [&](const VisiblePart& part) {
    parts.push_back(part);
  });
  return parts;
}

RunList get_enclosing_runs(std::span<const Entry> versions) {
  uint32_t begin = ~uint32_t{0};
  uint32_t end = 0;
  for (const Entry& entry : versions) {
    if (!is_chunk_update(entry)) continue;
    const RegionBounds bounds = get_bounds(entry);
    begin = std::min(begin, bounds.begin);
    end = std::max(end, bounds.end);
  }
  return begin < end ? RunList{{begin, end - begin}} : RunList();
}

RunList unite_written_runs(std::span<const VisiblePart> parts) {
  std::vector<Run> pieces;
  for (const VisiblePart& part : parts) {
    if (part.entry->kind != RecordKind::kWrite) continue;
    pieces.insert(pieces.end(), part.runs.begin(), part.runs.end());
  }
  std::ranges::sort(pieces, {}, &Run::offset);
  RunList runs;
  for (const Run& piece : pieces) append_run(runs, piece.offset, piece.length);
  return runs;
}

void track_object(const KeyVersions& versions, KeyVersions& object_versions) {
  if (versions.get_key().empty()) {
    object_versions = versions;
  } else if (versions.get_object_prefix() != object_versions.sort_key) {
    object_versions = {};
  }
}

Task<Status> read_parts(SegmentReader& reader, std::span<const VisiblePart> parts,
                        const RunList& output_runs, char* output, AccessPattern pattern) {
  ChunkAssembler assembler;
  assembler.begin_region(output_runs);
  for (const VisiblePart& part : parts) assembler.add_part(part);
  co_return co_await assembler.read_data(reader, output, pattern);
}

}  // namespace epochstore::storage
