#pragma once

#include <optional>

#include "coordinator/leader/witness_tracker.h"

namespace epochstore::coordinator {

// Replaces the witnesses that are lost, full, draining or removed, and adds new servers to
// a set that can grow. One log entry starts the change, and another ends it once record quorums of
// both sets have recorded the first. The earlier set then refuses every backup that names only it.
class WitnessPlanner {
 public:
  WitnessPlanner(LeaderContext& context, const ServerMonitor& monitor, WitnessTracker& tracker)
      : context_(context), monitor_(monitor), tracker_(tracker) {}

  // Requires a log that the witnesses have accepted: a stale one must not choose who checks it.
  void handle_tick();

 private:
  void start_change();
  void finish_change();
  void propose_witnesses(wire::WitnessSet witnesses);

  LeaderContext& context_;
  const ServerMonitor& monitor_;
  WitnessTracker& tracker_;
  bool is_proposing_ = false;
  std::optional<uint64_t> change_revision_;  // At or after the start of the current change.
  Duration next_selection_time_{};
};

}  // namespace epochstore::coordinator
