#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "coordinator/leader/contact_table.h"

namespace epochstore::coordinator {

// Applies writer_timeout, stall_timeout and epoch_timeout to the epochs with unfinished ranks. A
// timer that is inherited from the previous leader has a negative start time. None expires before
// Timeouts::min_lease, since a live process may need that long to reach the leader.
class LeaseMonitor {
 public:
  LeaseMonitor(LeaderContext& context, const ContactTable& contacts)
      : context_(context), contacts_(contacts) {}

  // After a join or a finish. A join starts a lease of `lease_timeout`.
  void record_progress(EpochId id, std::optional<Duration> lease_timeout);
  void record_heartbeat(const Principal& principal, const wire::HeartbeatRequest& heartbeat);
  // See wire::JoinEpochResponse. Returns 0 if the container does not exist.
  uint64_t get_progress_timeout_ms(uint64_t container) const;
  void handle_changes(const Changes& changes);
  void handle_tick();
  void collect_timers(TimerSet& timers) const;

 private:
  struct Watch {
    Duration start_time{};
    Duration progress_time{};
    Duration stall_start_time{};  // The last progress, or when a rank began to wait for it.

    Duration lease_check_time{};  // No lease ends earlier.
    bool is_abort_proposed = false;
  };
  // Of a process that the epoch waits for.
  struct Lease {
    ContactTable::ClientKey client;
    std::chrono::milliseconds timeout{};
    const RunDirectory::Rank* absent_rank = nullptr;  // Null if the process has joined the epoch.
  };

  Duration get_time() const { return contacts_.get_time(); }
  Watch& get_watch(EpochId id);
  void check_epochs(const Container& container);
  bool has_expired(Duration start_time, Duration timeout) const;
  bool has_progress_timed_out(Duration start_time, uint64_t timeout_ms) const;
  std::vector<Lease> list_leases(EpochId id) const;
  std::optional<stored::AbortEpoch> find_silent_writers(EpochId id, Watch& watch) const;
  std::optional<stored::AbortEpoch> find_timeout(const wire::ContainerSettings& settings,
                                                 const Watch& watch,
                                                 std::optional<EpochNumber> waiting_epoch) const;

  LeaderContext& context_;
  const ContactTable& contacts_;
  std::map<EpochId, Watch> watches_;
};

}  // namespace epochstore::coordinator
