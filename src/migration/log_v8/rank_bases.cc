#include "migration/log_v8/rank_bases.h"

#include <algorithm>

namespace epochstore::migration::log_v8 {

void RankBases::add_base(const wire::RankBase& base) {
  for (const wire::EpochRange& range : base.unread_epochs()) {
    unread_epochs.add_range(range.first(), range.last());
  }
  unread_epochs.merge_lowest_ranges(kMaxRangeCount);
  for (const wire::RankBase::Item& item : base.items()) {
    const auto part = item.has_part() ? std::optional(item.part()) : std::nullopt;
    EpochNumber& epoch = item_epochs.try_emplace({item.object(), part}, item.epoch()).first->second;
    epoch = std::min(epoch, item.epoch());
  }
  const auto lower_all_items_epoch = [this](EpochNumber epoch) {
    all_items_epoch = std::min(all_items_epoch.value_or(epoch), epoch);
  };
  if (base.has_all_items_epoch()) lower_all_items_epoch(base.all_items_epoch());
  if (!all_items_epoch && item_epochs.size() <= WriteSet::kMaxPartCount) return;
  for (const auto& [item, epoch] : item_epochs) lower_all_items_epoch(epoch);
  item_epochs.clear();
}

wire::RankBase RankBases::encode_base() const {
  wire::RankBase base;
  unread_epochs.encode_ranges(*base.mutable_unread_epochs());
  for (const auto& [item, epoch] : item_epochs) *base.add_items() = encode_item_base(item, epoch);
  if (all_items_epoch) base.set_all_items_epoch(*all_items_epoch);
  return base;
}

}  // namespace epochstore::migration::log_v8
