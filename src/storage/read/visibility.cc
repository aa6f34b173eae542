#include "storage/read/visibility.h"

#include <algorithm>

#include "common/error.h"
#include "protocol/data/region_slice.h"

namespace epochstore::storage {
namespace {

// For a smaller record, remembering its region costs more than expanding it again.
constexpr uint32_t kMinRememberedPayloadBytes = 512;

// Whether `range_tombstone` removes all of `entry`, a version of `key`.
bool is_removed_by(const Entry& entry, const Entry& range_tombstone, std::string_view key) {
  // A rank's kLostKeys stands for data of earlier epochs, which any rank's deletion erases.
  if (entry.kind == RecordKind::kLostKeys && entry.region.empty() &&
      range_tombstone.kind == RecordKind::kEraseObject) {
    return entry.order.epoch <= range_tombstone.order.epoch;
  }
  if (!is_erased_by(entry.order, range_tombstone.order)) return false;
  if (range_tombstone.kind == RecordKind::kEraseKey) {
    return is_key_update(entry) && is_within_epoch_limit(range_tombstone.region, entry.order.epoch);
  }
  if (range_tombstone.kind == RecordKind::kLostKeys) {
    return entry.kind != RecordKind::kLostKeys && is_in_key_range(range_tombstone.region, key);
  }
  return range_tombstone.kind == RecordKind::kEraseObject;
}

// Both consider the erasing records of at most `epoch`.
bool is_key_erased(const Entry& entry, const KeyVersions& versions, EpochNumber epoch) {
  for (const Entry& range_tombstone : versions.entries) {
    if (range_tombstone.order.epoch < entry.order.epoch) break;
    if (range_tombstone.kind == RecordKind::kEraseKey && range_tombstone.order.epoch <= epoch &&
        is_removed_by(entry, range_tombstone, versions.get_key())) {
      return true;
    }
  }
  return false;
}

bool is_erased(const Entry& entry, std::string_view key,
               const ObjectRangeTombstones& range_tombstones, EpochNumber epoch) {
  bool is_removed = false;
  range_tombstones.visit_candidates(entry.order, [&](const Entry& range_tombstone) {
    is_removed |=
        range_tombstone.order.epoch <= epoch && is_removed_by(entry, range_tombstone, key);
  });
  return is_removed;
}

// Returns the bytes of a chunk that `range_tombstone` leaves to a version at `order`, if it is a
// kTruncate or kPunchBox that applies.
std::optional<RunList> find_kept_runs(const OrderKey& order, const Entry& range_tombstone,
                                      std::string_view key,
                                      const ObjectRangeTombstones& range_tombstones) {
  if (range_tombstone.kind == RecordKind::kTruncate && is_erased_by(order, range_tombstone.order)) {
    return get_kept_runs(range_tombstone.region, key);
  }
  if (range_tombstone.kind != RecordKind::kPunchBox || order >= range_tombstone.order)
    return std::nullopt;
  // Like a kPunch, the box loses what its own rank erases later in the epoch.
  RunList punched_runs = get_punched_runs(range_tombstone.region, key);
  if (punched_runs.empty()) return std::nullopt;
  for (const Entry& later : range_tombstones.get_sender_range_tombstones(range_tombstone.order)) {
    if (later.order <= range_tombstone.order || later.kind == RecordKind::kPunchBox) continue;
    if (later.kind == RecordKind::kTruncate) {
      punched_runs = intersect_runs(punched_runs, get_kept_runs(later.region, key));
    } else if (is_removed_by(range_tombstone, later, key)) {
      return std::nullopt;
    }
  }
  return subtract_runs({{0, kMaxChunkBytes}}, punched_runs);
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

bool is_affected_by(const Entry& entry, const Entry& range_tombstone, std::string_view key) {
  const bool is_loss = entry.kind == RecordKind::kLostKeys;
  if (const std::optional<RunList> kept_runs =
          find_kept_runs(entry.order, range_tombstone, key, {})) {
    return is_loss ||
           (is_chunk_update(entry) && !subtract_runs(get_runs(entry), *kept_runs).empty());
  }
  return (is_key_update(entry) || is_chunk_update(entry) || is_loss) &&
         is_removed_by(entry, range_tombstone, key);
}

bool is_loss_visible(const Entry& loss, const ObjectRangeTombstones& object_versions,
                     EpochNumber epoch) {
  return loss.order.epoch <= epoch && !is_erased(loss, {}, object_versions, epoch);
}

const Entry* find_key_loss(const KeyVersions& versions,
                           const ObjectRangeTombstones& object_versions, EpochNumber epoch) {
  const std::string_view key = versions.get_key();
  for (const Entry& loss : object_versions.get_losses()) {
    if (loss.kind != RecordKind::kLostKeys || !is_in_key_range(loss.region, key)) continue;
    const Entry lost_value{.kind = RecordKind::kLostValue, .order = loss.order};
    if (is_loss_visible(loss, object_versions, epoch) &&
        !is_key_erased(lost_value, versions, epoch)) {
      return &loss;
    }
  }
  return nullptr;
}

const Entry* find_visible_update(const KeyVersions& versions,
                                 const ObjectRangeTombstones& object_versions, EpochNumber epoch) {
  for (const Entry& entry : versions.entries) {
    if (entry.order.epoch <= epoch && is_key_update(entry) &&
        !is_key_erased(entry, versions, epoch) &&
        !is_erased(entry, versions.get_key(), object_versions, epoch)) {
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
    const bool is_remembered = entry.get_decoded_bytes() >= kMinRememberedPayloadBytes;
    if ((is_box_region(entry.region) && !unclaimed_.may_overlap(get_bounds(entry))) ||
        (is_remembered && claimed_regions_.contains(entry.region)) ||
        is_erased(entry, key, object_versions_, epoch_) || !decode_entry(entry)) {
      continue;
    }
    const std::optional<RunList> kept_runs = apply_truncations(key);
    if (!kept_runs && is_remembered) claimed_regions_.insert(entry.region);
    unclaimed_.claim_runs(kept_runs ? *kept_runs : part_.entry_runs, part_.runs);
    if (!part_.runs.empty()) visit(part_);
  }
}

bool ChunkOverlay::decode_entry(const Entry& entry) {
  part_.entry = &entry;
  part_.payload_offset = 0;
  part_.is_clipped = false;
  if ((entry.kind != RecordKind::kWrite || entry.get_decoded_bytes() > kMaxSliceRunCount) &&
      estimate_run_count(entry.region) > kMaxSliceRunCount) {
    const RegionBounds bounds = get_bounds(entry);
    part_.is_clipped = bounds.begin < range_.offset || bounds.end > range_.get_end();
  }
  if (!part_.is_clipped) return decode_region(entry.region, part_.entry_runs);
  const auto offset = decode_region_slice(entry.region, range_, SIZE_MAX, part_.entry_runs);
  part_.payload_offset = offset.value_or(0);
  return offset.has_value();
}

bool ChunkOverlay::claim_lost_bytes(std::string_view key) {
  for (const Entry& loss : object_versions_.get_losses()) {
    if (is_complete()) break;
    if (loss.kind != RecordKind::kLostKeys || !is_in_key_range(loss.region, key) ||
        !is_loss_visible(loss, object_versions_, epoch_)) {
      continue;
    }
    part_.entry = &loss;
    part_.entry_runs = {{0, kMaxChunkBytes}};
    unclaimed_.claim_runs(apply_truncations(key).value_or(part_.entry_runs), part_.runs);
    if (!part_.runs.empty()) return true;
  }
  return false;
}

std::optional<RunList> ChunkOverlay::apply_truncations(std::string_view key) const {
  const OrderKey& order = part_.entry->order;
  std::optional<RunList> kept_runs;
  object_versions_.visit_candidates(order, [&](const Entry& range_tombstone) {
    if (range_tombstone.order.epoch > epoch_ || (kept_runs && kept_runs->empty())) return;
    if (const std::optional<RunList> runs =
            find_kept_runs(order, range_tombstone, key, object_versions_)) {
      kept_runs = intersect_runs(kept_runs ? *kept_runs : part_.entry_runs, *runs);
    }
  });
  return kept_runs;
}

std::vector<VisiblePart> find_visible_parts(const KeyVersions& versions,
                                            const ObjectRangeTombstones& object_versions,
                                            EpochNumber epoch, const RunList& runs) {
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

std::optional<ElementLayout> find_layout(std::span<const VisiblePart> parts, const RunList& runs) {
  for (const VisiblePart& part : parts) {
    if (part.entry->block_table.empty()) continue;
    ElementLayout layout = part.entry->get_blocks().get_layout();
    layout.row_bytes = runs.front().length;
    if (part.entry_runs.size() > 1) {
      const uint32_t chunk_row_bytes = part.entry_runs[1].offset - part.entry_runs[0].offset;
      layout.row_bytes = std::min(layout.row_bytes, chunk_row_bytes);
    }
    return layout;
  }
  return std::nullopt;
}

void track_object(const KeyVersions& versions, ObjectRangeTombstones& object_versions) {
  if (versions.get_key().empty()) {
    object_versions = ObjectRangeTombstones(versions);
  } else if (versions.get_object_prefix() != object_versions.get_versions().sort_key) {
    object_versions = {};
  }
}

}  // namespace epochstore::storage
