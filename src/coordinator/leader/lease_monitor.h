#pragma once

#include <map>
#include <optional>
#include <utility>

#include "coordinator/leader/leader_context.h"

namespace epochstore::coordinator {

// The timeouts of writers. They live in the leader's memory, and a new leader restarts them.
class LeaseMonitor {
 public:
  explicit LeaseMonitor(LeaderContext& context) : context_(context) {}

  void record_contact(const Principal& principal, uint64_t client_id);
  void record_progress(EpochId id);
  void record_heartbeat(const Principal& principal, const wire::HeartbeatRequest& heartbeat);
  void handle_changes(const Changes& changes);
  // While the leader `is_isolated`, the writers' silence proves nothing and their timeouts pause.
  void handle_tick(bool is_isolated);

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
    Duration lease_check_time{};  // No lease ends earlier.
    bool is_abort_proposed = false;
  };

  Duration get_time() const { return context_.get_time() - isolated_duration_; }
  Watch& get_watch(EpochId id);
  void check_epochs(const Container& container);
  std::optional<stored::AbortEpoch> find_silent_writers(const OpenEpoch& epoch, Watch& watch) const;
  std::optional<stored::AbortEpoch> find_timeout(const wire::ContainerSettings& settings,
                                                 const Watch& watch) const;
  void erase_unused_entries();

  LeaderContext& context_;
  Duration tick_time_{};
  Duration isolated_duration_{};
  std::map<ClientKey, Contact> contacts_;
  std::map<EpochId, Watch> watches_;
  size_t cleanup_entry_count_ = 0;
};

}  // namespace epochstore::coordinator
