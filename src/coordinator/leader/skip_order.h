#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <span>

#include "common/id_vector.h"
#include "protocol/schema/coordinator_service.pb.h"

namespace epochstore::coordinator {

// A commit can do without one member of a group. If writers skip a second one, it must wait for a
// repair, which with an erasure code moves k times the skipped bytes. So the leader states which
// servers may lack batches, and since when. Writers skip a slow server only in the groups that have
// no earlier one. A server that is very slow at its verdict passes all that were not, since waiting
// for it costs more than the repair. A later change would leave two members with gaps.
class SkipOrder {
 public:
  struct Observation {
    std::span<const ServerId> suspected_servers;
    std::span<const ServerId> slow_servers;
    bool has_open_epoch = false;  // Otherwise, no server misses a batch.
    absl::FunctionRef<bool(ServerId)> is_very_slow;
    absl::FunctionRef<bool(ServerId)> is_catching_up;
  };

  void update(const Observation& observation);
  void handle_commit();
  void describe(wire::HeartbeatResponse& response) const;

 private:
  // Added to the order of a server that is not very slow.
  static constexpr uint32_t kOrdinaryOffset = uint32_t{1} << 31;

  struct Entry {
    uint32_t order = 0;
    bool is_very_slow = false;
    // It may lack batches of an undecided epoch, which its replicas' progress does not show.
    bool is_skipped_since_commit = false;
    bool is_skippable = false;  // Only during update().
  };

  std::map<ServerId, Entry> entries_;
  std::vector<ServerId> slow_servers_;
  uint32_t last_order_ = 0;  // Writers use 0 for a server that has stalled.
};

}  // namespace epochstore::coordinator
