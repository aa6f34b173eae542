#pragma once

#include "coordinator/leader/contact_table.h"
#include "coordinator/leader/space_monitor.h"

namespace epochstore::coordinator {

// Judges whether each container's active run (state/run_table.h) is alive. It is alive if one of
// its processes has sent a heartbeat since the requester began to wait, so a job that was just
// killed never counts as alive. It is dead once they have been silent for their writer_timeout.
//
// A fenced owner that has been silent for epoch_timeout may be killed or paused. Its restart pin
// ends only if its space may be needed.
class ActiveRunMonitor {
 public:
  ActiveRunMonitor(LeaderContext& context, const ContactTable& contacts, const SpaceMonitor& space)
      : context_(context), contacts_(contacts), space_(space) {}

  // Sets the verdict in a join or a takeover. Fails with kUnavailable if the request needs one that
  // does not exist yet, so that its retries stay out of the log.
  Status add_verdict(wire::Message& request) const;
  void handle_tick();
  // Ends the pins of the oldest epoch that counts toward the quota only for fenced owners that have
  // been silent for epoch_timeout. Returns false if there is none. A new leader returns true, but
  // ends no pin, until those owners have had time to reconnect.
  bool expire_silent_pins(const Container& container);
  // The epochs that only the pins of such owners retain.
  SpaceMonitor::ReleasableEpochs list_releasable_epochs() const;
  void collect_timers(TimerSet& timers) const;

 private:
  Duration get_silence(const ContactTable::ClientKey& client) const {
    return contacts_.get_time() - contacts_.get_contact(client).time;
  }
  bool has_timed_out(const ContactTable::ClientKey& client, Duration timeout) const;
  void set_verdict(const RunTable& runs, wire::LivenessCheck& liveness) const;
  void resume_owner_if_alive(const Container& container);
  void suspend_owner_if_silent(const Container& container);
  void propose_run_change(uint64_t container, stored::Command command);
  bool needs_space(const Container& container) const;
  std::vector<uint64_t> list_silent_pins(const Container& container) const;
  void propose_expiries(const Container& container, const std::vector<uint64_t>& pins);

  LeaderContext& context_;
  const ContactTable& contacts_;
  const SpaceMonitor& space_;
  size_t proposed_expiry_count_ = 0;
  std::set<uint64_t> changing_containers_;  // Their ResumeOwner or SuspendOwner is in flight.
};

}  // namespace epochstore::coordinator
