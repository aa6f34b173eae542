#include "client/write/rank_base.h"

#include <algorithm>
#include <ranges>

#include "epochstore/limits.h"

namespace epochstore::client {
namespace {

// A program can read its input after the join, so a snapshot counts until commit().
std::optional<EpochNumber> get_snapshot_epoch(const RankSession& rank) {
  return std::max(rank.join_base->base.snapshot_epoch, rank.snapshot_epoch);
}

EpochRanges list_unread_epochs(const RankSession& rank) {
  const Base& base = rank.join_base->base;
  EpochRanges unread;
  if (rank.explicit_base) {
    unread.add_range(*rank.explicit_base + 1, kMaxEpoch);
  } else if (const auto known_epoch = std::max(base.epoch, get_snapshot_epoch(rank))) {
    // Otherwise the caller has neither read nor written anything, so none of its values is stale.
    unread = base.missed_epochs;
    unread.remove_range(0, base.read_epoch);
    // The same holds for the epochs below its first one, unless it has opened a snapshot.
    const EpochNumber first_epoch = get_snapshot_epoch(rank) ? 0 : base.first_joined_epoch;
    unread.add_range(std::max(*known_epoch, first_epoch) + 1, kMaxEpoch);
  }
  for (const EpochNumber epoch : rank.join_base->undecided_epochs)
    unread.remove_range(epoch, epoch);
  return unread;
}

void add_item_bases(const RankSession& rank, const RankWrites& writes, wire::RankBase& base) {
  const OwnUpdates& own_updates = *rank.join_base->own_updates;
  const std::string& run_id = rank.epoch->run_id;
  std::vector<EpochNumber> dependencies;
  for (const auto& session : rank.dependencies.list_epochs())
    dependencies.push_back(session->epoch);
  OwnUpdates::ItemEpochs items;
  std::optional<EpochNumber> all_items_epoch;
  // An item keeps the epoch of the first call that lists it.
  const auto add_items = [&](EpochNumber known_epoch, bool needs_recorded_read) {
    if (all_items_epoch || !own_updates.precedes_shared_epoch(known_epoch, run_id)) return;
    const auto may_use_old_value = [&](const WriteSet::Item& item) {
      return !needs_recorded_read || (!writes.is_removed(item.first) &&
                                      rank.epoch->container->read_items.contains_item(item));
    };
    for (const WriteSet* set : writes.list_sets()) {
      if (set->has_all_objects()) all_items_epoch = known_epoch;
      items.merge(
          own_updates.list_item_bases(*set, run_id, known_epoch, dependencies, may_use_old_value));
    }
  };
  const Base& caller_base = rank.join_base->base;
  const std::optional<EpochNumber> snapshot_epoch = get_snapshot_epoch(rank);
  if (rank.explicit_base) {
    add_items(*rank.explicit_base, /*needs_recorded_read=*/false);  // Another client may have read.
  } else {
    if (snapshot_epoch) add_items(*snapshot_epoch, /*needs_recorded_read=*/true);
    // After a missed update, only the caller's own updates move its base.
    if (caller_base.read_epoch < caller_base.epoch) {
      add_items(std::max(caller_base.read_epoch, snapshot_epoch.value_or(0)),
                /*needs_recorded_read=*/false);
    }
  }
  if (all_items_epoch) return base.set_all_items_epoch(*all_items_epoch);
  if (items.size() > get_max_item_count(rank.writer_count)) {
    return base.set_all_items_epoch(std::ranges::min(items | std::views::values));
  }
  for (const auto& [item, epoch] : items) *base.add_items() = encode_item_base(item, epoch);
}

}  // namespace

wire::RankBase encode_rank_base(const RankSession& rank, const RankWrites& writes) {
  wire::RankBase base;
  list_unread_epochs(rank).encode_ranges(*base.mutable_unread_epochs());
  add_item_bases(rank, writes, base);
  return base;
}

}  // namespace epochstore::client
