#pragma once

#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "coordinator/leader/leader_context.h"

namespace epochstore::coordinator {

// Applies writer_timeout, stall_timeout and epoch_timeout to the epochs with unfinished ranks. A
// timer that is inherited from the previous leader has a negative start time.
class LeaseMonitor {
 public:
  explicit LeaseMonitor(LeaderContext& context);

  void record_contact(const Principal& principal, uint64_t client_id);
  void record_progress(EpochId id);
  void record_heartbeat(const Principal& principal, const wire::HeartbeatRequest& heartbeat);
  void handle_changes(const Changes& changes);
  // While the leader `is_isolated`, the writers' silence proves nothing and their timeouts pause.
  void handle_tick(bool is_isolated);
  void collect_timers(TimerSet& timers) const;

  uint64_t get_last_contact_unix_ms(const stored::Pin& pin) const;

 private:
  // The credential is part of the key, so that no client renews another credential's leases.
  using ClientKey = std::pair<uint64_t /*credential*/, uint64_t /*client_id*/>;
  struct Contact {
    Duration time{};
    uint64_t unix_ms = 0;
  };
  struct Watch {
    Duration start_time{};
    Duration progress_time{};
    Duration stall_start_time{};  // The last progress, or when a rank began to wait for it.

    Duration lease_check_time{};  // No lease ends earlier.
    bool is_abort_proposed = false;
  };
  // Of a process that the epoch waits for.
  struct Lease {
    ClientKey client;
    std::chrono::milliseconds timeout{};
    const RunDirectory::Rank* absent_rank = nullptr;  // Null if the process has joined the epoch.
  };

  Duration get_time() const { return context_.get_time() - isolated_duration_; }
  Watch& get_watch(EpochId id);
  void check_epochs(const Container& container);
  Duration get_contact_time(const ClientKey& client) const;
  bool has_expired(Duration start_time, Duration timeout) const;
  std::vector<Lease> list_leases(EpochId id) const;
  std::optional<stored::AbortEpoch> find_silent_writers(EpochId id, Watch& watch) const;
  std::optional<stored::AbortEpoch> find_timeout(const wire::ContainerSettings& settings,
                                                 const Watch& watch,
                                                 std::optional<EpochNumber> waiting_epoch) const;
  void erase_unused_entries();

  LeaderContext& context_;
  Duration tick_time_{};
  Duration isolated_duration_{};
  std::map<ClientKey, Contact> contacts_;
  std::map<EpochId, Watch> watches_;
  size_t cleanup_entry_count_ = 0;
};

}  // namespace epochstore::coordinator
