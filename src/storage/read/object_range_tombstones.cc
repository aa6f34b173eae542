#include "storage/read/object_range_tombstones.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>

namespace epochstore::storage {
namespace {

using Sender = std::pair<EpochNumber, uint32_t /*rank*/>;
using RegionSet = boost::unordered_flat_set<std::string_view, std::hash<std::string_view>>;

Sender get_sender(const Entry& entry) { return {entry.order.epoch, entry.order.rank}; }

bool erases_all_of(const Entry& erasure, const Entry& other) {
  if (erasure.kind == RecordKind::kEraseObject) return true;
  return erasure.kind == other.kind &&
         (erasure.region == other.region || (erasure.kind == RecordKind::kTruncate &&
                                             is_truncation_within(erasure.region, other.region)));
}

std::span<const Entry* const> skip_later_epochs(const EntryPointers& entries, EpochNumber epoch) {
  const auto is_later = [epoch](const Entry* entry) { return entry->order.epoch > epoch; };
  return {std::ranges::partition_point(entries, is_later), entries.end()};
}

}  // namespace

bool append_erasure(EntryPointers& erasures, const Entry& erasure) {
  for (; !erasures.empty(); erasures.pop_back()) {
    if (erases_all_of(*erasures.back(), erasure)) return false;
    if (!erases_all_of(erasure, *erasures.back())) break;
  }
  erasures.push_back(&erasure);
  return true;
}

ObjectRangeTombstones::ObjectRangeTombstones(KeyVersions versions)
    : versions_(std::move(versions)) {
  std::erase_if(versions_.entries, [](const Entry& entry) { return !erases_object(entry.kind); });
  EntryPointers epoch_erasures;
  for (std::span<const Entry> entries = versions_.entries; !entries.empty();) {
    const std::span<const Entry> epoch_entries =
        select_epochs(entries, {entries.front().order.epoch});
    RegionSet box_regions;
    RegionSet truncations;
    std::optional<uint32_t> last_erasing_rank;
    for (const Entry& entry : epoch_entries) {
      if (entry.kind == RecordKind::kPunchBox) {
        // A later record of its sender can remove a box, which then stands for no other copy.
        if (last_erasing_rank == entry.order.rank || box_regions.insert(entry.region).second) {
          boxes_.push_back(&entry);
        }
        continue;
      }
      last_erasing_rank = entry.order.rank;
      if (entry.kind == RecordKind::kLostKeys) losses_.push_back(entry);
      if (entry.kind != RecordKind::kTruncate || truncations.insert(entry.region).second) {
        append_erasure(epoch_erasures, entry);
      }
    }
    erasures_.insert(erasures_.end(), epoch_erasures.begin(), epoch_erasures.end());
    epoch_erasures.clear();
    entries = entries.subspan(epoch_entries.size());
  }
}

std::span<const Entry* const> ObjectRangeTombstones::get_boxes(EpochNumber epoch) const {
  return skip_later_epochs(boxes_, epoch);
}

std::span<const Entry* const> ObjectRangeTombstones::get_erasures(EpochNumber epoch) const {
  return skip_later_epochs(erasures_, epoch);
}

std::span<const Entry> ObjectRangeTombstones::get_sender_range_tombstones(
    const OrderKey& order) const {
  return std::ranges::equal_range(versions_.entries, Sender(order.epoch, order.rank),
                                  std::greater(), get_sender);
}

std::optional<EpochNumber> ObjectRangeTombstones::find_next_epoch(EpochNumber epoch) const {
  const std::span<const Entry> entries = select_epochs(versions_.entries, {epoch + 1});
  return entries.empty() ? std::nullopt : std::optional(entries.back().order.epoch);
}

}  // namespace epochstore::storage
