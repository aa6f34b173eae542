#pragma once

#include "coordinator/leader/contact_table.h"

namespace epochstore::coordinator {

// Judges whether each container's active run (state/ownership.h) is alive. It is alive if its
// process has sent a heartbeat since the requester began to wait, so a job that was just killed
// never counts as alive. It is dead once it has been silent for its writer_timeout.
class ActiveRunMonitor {
 public:
  ActiveRunMonitor(const LeaderContext& context, const ContactTable& contacts)
      : context_(context), contacts_(contacts) {}

  // Sets the verdict in a join or a takeover. Fails with kUnavailable if the request needs one that
  // does not exist yet, so that its retries stay out of the log.
  Status add_verdict(wire::Message& request) const;

 private:
  void set_verdict(const Ownership& ownership, wire::LivenessCheck& liveness) const;

  const LeaderContext& context_;
  const ContactTable& contacts_;
};

}  // namespace epochstore::coordinator
