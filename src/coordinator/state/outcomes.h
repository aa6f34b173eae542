#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "common/bounded_map.h"
#include "coordinator/state/stored.pb.h"
#include "epochstore/limits.h"
#include "epochstore/types.h"

namespace epochstore::coordinator {

// The decisions of one container, in bounded space: details for the most recent, ranges for older
// ones. An outcome that is forgotten reads as UNKNOWN, never as the opposite one, and no abort
// above the highest committed epoch is forgotten.
class Outcomes {
 public:
  static constexpr size_t kMaxRangeCount = 4 * kMaxOpenEpochCount;
  // Whether an undecided epoch lies strictly between the two arguments.
  using UndecidedPredicate = absl::FunctionRef<bool(EpochNumber, EpochNumber)>;

  Outcomes() = default;
  explicit Outcomes(const stored::Outcomes& saved);
  stored::Outcomes save_state() const;

  void add_commit(wire::EpochInfo info);
  void add_abort(wire::EpochInfo info, UndecidedPredicate has_undecided_between);

  wire::EpochInfo::State get_state(EpochNumber epoch) const;
  wire::EpochInfo describe_epoch(EpochNumber epoch) const;
  // The last `max_count` decided epochs, in decision order.
  std::vector<EpochNumber> list_recent_epochs(size_t max_count) const;
  // The highest `max_count` ranges, ascending.
  std::vector<wire::EpochRange> list_committed_ranges(size_t max_count) const;
  std::vector<wire::EpochRange> list_aborted_above(EpochNumber epoch) const;

 private:
  using Ranges = std::map<EpochNumber, EpochNumber>;  // From first to last epoch.

  Ranges committed_;
  Ranges aborted_;
  BoundedMap<wire::EpochInfo, kMaxOpenEpochCount> recent_;
};

}  // namespace epochstore::coordinator
