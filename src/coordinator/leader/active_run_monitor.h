#pragma once

#include "coordinator/leader/contact_table.h"

namespace epochstore::coordinator {

// Judges whether each container's active run (state/ownership.h) is alive. It is alive if one of
// its processes has sent a heartbeat since the requester began to wait, so a job that was just
// killed never counts as alive. It is dead once they have been silent for their writer_timeout.
//
// Also ends the restart pin of a fenced owner that has been silent for epoch_timeout.
class ActiveRunMonitor {
 public:
  ActiveRunMonitor(LeaderContext& context, const ContactTable& contacts)
      : context_(context), contacts_(contacts) {}

  // Sets the verdict in a join or a takeover. Fails with kUnavailable if the request needs one that
  // does not exist yet, so that its retries stay out of the log.
  Status add_verdict(wire::Message& request) const;
  void handle_tick();
  void collect_timers(TimerSet& timers) const;

 private:
  bool has_timed_out(const ContactTable::ClientKey& client, Duration timeout) const;
  void set_verdict(const Ownership& ownership, wire::LivenessCheck& liveness) const;

  LeaderContext& context_;
  const ContactTable& contacts_;
  size_t proposed_expiry_count_ = 0;
};

}  // namespace epochstore::coordinator
