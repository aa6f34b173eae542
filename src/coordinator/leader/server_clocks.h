#pragma once

#include <map>

#include "coordinator/leader/leader_context.h"

namespace epochstore::coordinator {

// The log judges a snapshot's lock by the leader's wall clock, and a deletion cannot be undone. So
// the leader checks its clock against the median of the servers' clocks.
class ServerClocks {
 public:
  explicit ServerClocks(const LeaderContext& context) : context_(context) {}

  void record_report(ServerId server, const wire::ServerReport& report);
  // Fails if `request` would delete a snapshot whose lock has ended only by the leader's clock.
  Status check_deletion(const wire::Message& request) const;
  // Adds the time by which the leader's clock is behind.
  void extend_lock(wire::LockNamedSnapshotRequest& request) const;

 private:
  int64_t get_monotonic_ms() const;
  // The servers' time minus the leader's. Zero if that is within the delay of a report, or unknown.
  int64_t estimate_offset_ms() const;

  const LeaderContext& context_;
  std::map<ServerId, int64_t> origins_ms_;  // Each wall clock minus get_monotonic_ms().
};

}  // namespace epochstore::coordinator
