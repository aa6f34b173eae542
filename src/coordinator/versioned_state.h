#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "coordinator/state/state_machine.h"
#include "migration/old_log_state.h"

namespace epochstore::coordinator {

// Applies the log's entries and snapshots, whatever their format. Those of earlier releases go to
// an OldLogState. The first entry of the current format, the upgrade entry, converts it, so every
// coordinator does that at the same log index, and only after a majority has stored the entry.
class VersionedState {
 public:
  // A leader must submit this entry first if needs_upgrade().
  static std::string make_upgrade_entry(uint64_t unix_ms, uint64_t leadership);

  // Returns one reply per command. An entry of an earlier format has none, and no `changes`.
  Result<std::vector<Reply>> apply_entry(std::string_view entry, Changes& changes);
  // Has no effect before the upgrade, since no such log is approved for a majority restart.
  void apply_majority_restart(uint64_t leadership) { state_.apply_majority_restart(leadership); }
  Status restore_snapshot(std::string_view snapshot);
  void reset_state();
  BufferList encode_snapshot() const;

  bool needs_upgrade() const { return old_state_.has_value(); }
  // Empty while needs_upgrade().
  const StateMachine& get_state() const { return state_; }

 private:
  StateMachine state_;
  std::optional<migration::OldLogState> old_state_;
};

}  // namespace epochstore::coordinator
