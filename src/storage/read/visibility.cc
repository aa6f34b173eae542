#include "storage/read/visibility.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::storage {
namespace {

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

const Entry* find_object_erasure(const Entry& entry, std::string_view key,
                                 const ObjectRangeTombstones& object_versions, EpochNumber epoch) {
  if (object_versions.is_empty()) return nullptr;
  for (const Entry* const erasure : object_versions.get_erasures(epoch)) {
    if (erasure->order.epoch < entry.order.epoch) break;
    if (is_removed_by(entry, *erasure, key)) return erasure;
  }
  for (const Entry& erasure : object_versions.get_sender_range_tombstones(entry.order)) {
    if (is_removed_by(entry, erasure, key)) return &erasure;
  }
  return nullptr;
}

// The last of the earlier epochs whose records a kEraseKey removes.
EpochNumber get_last_erased_epoch(const Entry& erasure) {
  return std::min(decode_epoch_limit(erasure.region), erasure.order.epoch - 1);
}

}  // namespace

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

bool is_loss_visible(const Entry& loss, const ObjectRangeTombstones& object_versions,
                     EpochNumber epoch) {
  return loss.order.epoch <= epoch && !find_object_erasure(loss, {}, object_versions, epoch);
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
  const Entry* visible_update = nullptr;
  visit_key_updates(versions.get_key(), versions.entries, nullptr, object_versions, epoch,
                    [&](const Entry& update, const Entry* erasure) {
                      if (erasure == nullptr) visible_update = &update;
                      return erasure != nullptr;
                    });
  return visible_update;
}

void visit_key_updates(std::string_view key, std::span<const Entry> versions,
                       const Entry* older_update, const ObjectRangeTombstones& object_versions,
                       EpochNumber epoch,
                       absl::FunctionRef<bool(const Entry&, const Entry*)> visit) {
  // If any kEraseKey that was passed removes an update, one of these two does.
  const Entry* widest_erasure = nullptr;
  const Entry* sender_erasure = nullptr;
  const auto visit_update = [&](const Entry& update) {
    const Entry* erasure = find_object_erasure(update, key, object_versions, epoch);
    for (const Entry* const candidate : {widest_erasure, sender_erasure}) {
      if (!erasure && candidate && is_removed_by(update, *candidate, key)) erasure = candidate;
    }
    return visit(update, erasure);
  };
  for (const Entry& entry : select_epochs(versions, {0, epoch})) {
    if (is_key_update(entry) && !visit_update(entry)) return;
    if (entry.kind != RecordKind::kEraseKey) continue;
    if (!widest_erasure || get_last_erased_epoch(entry) > get_last_erased_epoch(*widest_erasure)) {
      widest_erasure = &entry;
    }
    if (is_within_epoch_limit(entry.region, entry.order.epoch)) sender_erasure = &entry;
  }
  if (older_update != nullptr) visit_update(*older_update);
}

void track_object(const KeyVersions& versions, ObjectRangeTombstones& object_versions) {
  if (versions.get_key().empty()) {
    object_versions = ObjectRangeTombstones(versions);
  } else if (versions.get_object_prefix() != object_versions.get_versions().sort_key) {
    object_versions = {};
  }
}

}  // namespace epochstore::storage
