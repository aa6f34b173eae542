#pragma once

#include <map>
#include <optional>
#include <utility>

#include "coordinator/leader/leader_context.h"

namespace epochstore::coordinator {

// Judges whether each container's active run (state/ownership.h) is alive. It is alive if its
// process has sent a heartbeat since the requester began to wait, so a job that was just killed
// never counts as alive. It is dead once it has been silent for its writer_timeout.
class ActiveRunMonitor {
 public:
  explicit ActiveRunMonitor(LeaderContext& context);

  // Call it after a join or a takeover that made the requester's process the active one.
  void record_activation(uint64_t container);
  void record_heartbeat(const Principal& principal, uint64_t client_id);
  // Sets the verdict in a join or a takeover. Fails with kUnavailable if the request needs one that
  // does not exist yet, so that its retries stay out of the log.
  Status add_verdict(wire::Message& request);

 private:
  using ClientKey = std::pair<uint64_t /*credential*/, uint64_t /*client_id*/>;
  struct Watch {
    Duration silence_start_time{};  // On the leader's ActiveClock.
    std::optional<Time> heartbeat_time;
  };

  static ClientKey get_client_key(const Ownership& ownership);
  Watch& get_watch(const Ownership& ownership);
  void set_verdict(const Ownership& ownership, wire::LivenessCheck& liveness);

  LeaderContext& context_;
  std::map<ClientKey, Watch> watches_;
};

}  // namespace epochstore::coordinator
