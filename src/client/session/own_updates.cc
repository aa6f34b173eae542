#include "client/session/own_updates.h"

#include <algorithm>
#include <vector>

#include "common/lookup.h"

namespace epochstore::client {
namespace {

using ItemEpochs = OwnUpdates::ItemEpochs;

void raise_epoch(ItemEpochs& epochs, const WriteSet::Item& item, EpochNumber epoch) {
  EpochNumber& last_epoch = epochs[item];
  last_epoch = std::max(last_epoch, epoch);
}

void drop_older_half(ItemEpochs& items) {
  std::vector<EpochNumber> epochs;
  epochs.reserve(items.size());
  for (const auto& [item, epoch] : items) epochs.push_back(epoch);
  const auto median = epochs.begin() + static_cast<ptrdiff_t>(epochs.size() / 2);
  std::ranges::nth_element(epochs, median);
  absl::erase_if(items, [&](const auto& entry) { return entry.second <= *median; });
}

}  // namespace

void OwnUpdates::record_shared_epoch(EpochNumber epoch, std::string_view run_id) {
  if (run_id != last_shared_run_id_) {
    other_run_shared_epoch_ = std::max(other_run_shared_epoch_, last_shared_epoch_);
    last_shared_run_id_ = run_id;
  }
  last_shared_epoch_ = std::max(last_shared_epoch_, epoch);
}

void OwnUpdates::record_finish(EpochNumber epoch, const WriteSet& writes) {
  ItemEpochs& items = undecided_[epoch];
  for (const auto& [object, parts] : writes.get_objects()) {
    if (parts.empty() && !writes.is_widened(object)) items[{object, std::nullopt}] = epoch;
    for (const uint64_t part : parts) {
      if (!WriteSet::is_creation(part)) items[{object, part}] = epoch;
    }
  }
}

void OwnUpdates::record_outcome(EpochNumber epoch, bool is_committed) {
  const auto decided = undecided_.extract(epoch);
  if (!decided || !is_committed) return;
  for (const auto& entry : decided.mapped()) raise_epoch(committed_, entry.first, epoch);
  if (committed_.size() > kMaxItemCount) drop_older_half(committed_);
}

bool OwnUpdates::precedes_shared_epoch(EpochNumber snapshot_epoch, std::string_view run_id) const {
  return snapshot_epoch <
         (run_id == last_shared_run_id_ ? other_run_shared_epoch_ : last_shared_epoch_);
}

ItemEpochs OwnUpdates::list_item_bases(
    const WriteSet& writes, std::string_view run_id, EpochNumber snapshot_epoch,
    std::span<const EpochNumber> dependencies,
    absl::FunctionRef<bool(const WriteSet::Item&)> may_use_old_value) const {
  std::vector sources{&committed_};
  for (const EpochNumber epoch : dependencies) {
    if (const ItemEpochs* items = find_or_null(undecided_, epoch)) sources.push_back(items);
  }
  const auto find_base = [&](const WriteSet::Item& item, EpochNumber base) {
    for (const ItemEpochs* source : sources) {
      if (const EpochNumber* epoch = find_or_null(*source, item)) base = std::max(base, *epoch);
    }
    return base;
  };
  ItemEpochs bases;
  for (const auto& [object, parts] : writes.get_objects()) {
    const WriteSet::Item whole{object, std::nullopt};
    const EpochNumber object_base = find_base(whole, snapshot_epoch);
    if (!precedes_shared_epoch(object_base, run_id) || !may_use_old_value(whole)) continue;
    for (const uint64_t part : parts) {
      if (WriteSet::is_creation(part) || !may_use_old_value({object, part})) continue;
      const EpochNumber base = find_base({object, part}, object_base);
      if (precedes_shared_epoch(base, run_id)) bases[{object, part}] = base;
    }
    if (!parts.empty()) continue;
    bases[whole] = object_base;
    for (const ItemEpochs* source : sources) {
      for (auto own = source->upper_bound(whole);
           own != source->end() && own->first.first == object; ++own) {
        if (own->second > object_base) raise_epoch(bases, own->first, own->second);
      }
    }
  }
  return bases;
}

}  // namespace epochstore::client
