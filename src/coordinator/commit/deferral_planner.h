#pragma once

#include <map>
#include <optional>
#include <vector>

#include "coordinator/commit/deferral_balancer.h"
#include "coordinator/commit/replication_tracker.h"
#include "coordinator/commit/seal_tally.h"

namespace epochstore::coordinator {

// Decides whether a new epoch is deferred, and which member of each group its writers skip.
class DeferralPlanner {
 public:
  DeferralPlanner(const LeaderContext& context, const ServerMonitor& monitor,
                  const ReplicationTracker& replication)
      : context_(context), monitor_(monitor), replication_(replication) {}

  // Empty unless `request` may open a deferred epoch.
  std::optional<wire::Deferral> plan_deferral(const wire::JoinEpochRequest& request);
  // A group has about the same size in each checkpoint, since its chunks are the same.
  void record_group_bytes(uint64_t container, const SealReports& reports);
  void handle_tick();

 private:
  wire::Deferral build_deferral(const Container& container) const;
  IdVector<GroupId, double> estimate_weights(uint64_t container) const;
  // `previous` is the deferral of the highest open epoch, if there is one.
  DeferralChoice list_choices(const Container& container, GroupId group,
                              const wire::Deferral* previous) const;

  const LeaderContext& context_;
  const ServerMonitor& monitor_;
  const ReplicationTracker& replication_;
  // Thousands of joins arrive before the first one is applied, so plans last until the next tick.
  std::map<EpochId, wire::Deferral> plans_;
  // By container: sums over its epochs, with exponential decay. A new leader has none.
  std::map<uint64_t, IdVector<GroupId, double>> group_bytes_;
};

}  // namespace epochstore::coordinator
