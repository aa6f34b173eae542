#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <span>
#include <string>
#include <string_view>

#include "epochstore/types.h"
#include "protocol/data/write_set.h"

namespace epochstore::client {

// Which items one caller has updated itself, and when. The coordinator knows only the union of an
// epoch's updates, but a caller has not read those of the other ranks. Used on the loop only.
class OwnUpdates {
 public:
  using ItemEpochs = absl::btree_map<WriteSet::Item, EpochNumber>;
  static constexpr size_t kMaxItemCount = 4 * WriteSet::kMaxPartCount;

  // The caller has joined `epoch`, which has several ranks.
  void record_shared_epoch(EpochNumber epoch, std::string_view run_id);
  void record_finish(EpochNumber epoch, const WriteSet& writes);
  void record_outcome(EpochNumber epoch, bool is_committed);

  // Returns the items of `writes` that another rank may have updated, in a run other than `run_id`,
  // since the caller last read or updated them; see wire::RankBase. It omits the items whose new
  // value cannot depend on the old one, according to `may_use_old_value`.
  ItemEpochs list_item_bases(
      const WriteSet& writes, std::string_view run_id, EpochNumber snapshot_epoch,
      std::span<const EpochNumber> dependencies,
      absl::FunctionRef<bool(const WriteSet::Item&)> may_use_old_value) const;
  // Whether `snapshot_epoch` is below an epoch of another run that the caller has shared.
  bool precedes_shared_epoch(EpochNumber snapshot_epoch, std::string_view run_id) const;

 private:
  ItemEpochs committed_;
  std::map<EpochNumber, ItemEpochs> undecided_;
  EpochNumber last_shared_epoch_ = 0;
  std::string last_shared_run_id_;
  EpochNumber other_run_shared_epoch_ = 0;  // The last one of any run but `last_shared_run_id_`.
};

}  // namespace epochstore::client
