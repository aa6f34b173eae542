#pragma once

#include "coordinator/leader/contact_table.h"

namespace epochstore::coordinator {

// Judges whether each container's active run (state/run_table.h) is alive. It is alive if one of
// its processes has sent a heartbeat since the requester began to wait, so a job that was just
// killed never counts as alive. It is dead once they have been silent for their writer_timeout.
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
  Duration get_silence(const ContactTable::ClientKey& client) const {
    return contacts_.get_time() - contacts_.get_contact(client).time;
  }
  bool has_timed_out(const ContactTable::ClientKey& client, Duration timeout) const;
  bool is_presumed_dead(const stored::Ownership::Process& process) const;
  void set_verdict(const RunTable& runs, wire::LivenessCheck& liveness) const;
  void resume_owner_if_alive(const Container& container);
  void suspend_owner_if_silent(const Container& container);
  void propose_run_change(uint64_t container, stored::Command command);

  LeaderContext& context_;
  const ContactTable& contacts_;
  std::set<uint64_t> changing_containers_;  // Their ResumeOwner or SuspendOwner is in flight.
};

}  // namespace epochstore::coordinator
