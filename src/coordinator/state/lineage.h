#pragma once

#include <vector>

#include "coordinator/state/stored.pb.h"
#include "epochstore/status.h"

namespace epochstore::coordinator {

// The log's id, and the leadership that made each of its revisions. A log that is restored from a
// backup continues under a new leadership, so it never contains a later revision of the original,
// however many entries it gains.
class Lineage {
 public:
  static constexpr int kMaxLeadershipCount = 4096;

  Lineage() = default;
  explicit Lineage(stored::Lineage saved) : state_(std::move(saved)) {}
  const stored::Lineage& save_state() const { return state_; }

  // The first revision's `leadership` also becomes the log's id.
  void add_revision(uint64_t leadership, bool changes_only_pins = false);
  const wire::LogRevision& get_revision() const;
  // Returns the last `max_count`, oldest first.
  std::vector<wire::Leadership> list_leaderships(int max_count) const;
  // True also for a revision whose leadership is forgotten, and for number 0.
  bool has_revision(uint64_t number, uint64_t leadership) const;
  // The same, but false for those. A rebuild gives leadership 0 to the revisions that it cannot
  // verify.
  bool remembers_revision(uint64_t number, uint64_t leadership) const {
    return number > state_.forgotten_through() && has_revision(number, leadership);
  }
  // Makes a revision, which a restart quorum must record before the log serves. The hold then
  // awaits all coordinators of the roster.
  void add_majority_restart(uint64_t leadership, uint64_t uptime_ms);
  // Returns whether that restart was the unconfirmed one.
  bool confirm_restart(uint64_t restart_count);
  // These two are 0 if there is none.
  uint64_t get_unconfirmed_restart_revision() const {
    return state_.unconfirmed_restart_revision();
  }
  uint64_t get_majority_restart_uptime_ms() const { return state_.majority_restart_uptime_ms(); }
  // The coordinators' table of the last leader. Its coordinator_count is 0 before the first.
  const stored::Roster& get_roster() const { return state_.roster(); }
  // Returns whether it replaces another. A record quorum must then record the next revision, which
  // keeps the earlier coordinators from a majority restart if an old disk has forgotten the change.
  bool record_roster(const stored::Roster& roster);
  void confirm_roster(uint64_t revision);
  uint64_t get_unconfirmed_roster_revision() const { return state_.unconfirmed_roster_revision(); }
  // Fails with kVersionMismatch unless this log has had the server's revision, or with kConflict if
  // a confirmed majority restart has discarded that revision.
  Status check_registration(const wire::RegisterServerRequest& request) const;
  // For such a conflict, the last leaderships before that restart, from which the server can tell
  // what to undo. Empty otherwise, and if a rebuild may have left the revision out instead.
  std::vector<wire::Leadership> list_fork_leaderships(
      const wire::RegisterServerRequest& request) const;
  // Whether that check has failed only because the server's revision precedes the leaderships that
  // a rebuild has found. That says nothing against this log.
  bool is_unverifiable(const wire::RegisterServerRequest& request, const Status& result) const;
  // Whether a registration with `result` shows that the server has a later state of this very log.
  bool proves_later_state(const wire::RegisterServerRequest& request, const Status& result) const;
  const auto& get_refusing_servers() const { return state_.refusing_servers(); }
  void set_refusal(uint32_t server, bool is_refusing);
  const stored::EpochHold& get_hold() const { return state_.hold(); }
  void add_hold(const stored::EpochHold& hold);
  void end_hold(uint32_t server);
  // See coordinator/pin_salvage.h.
  const auto& get_awaited_coordinators() const { return state_.awaited_coordinators(); }
  bool awaits_coordinator(uint32_t coordinator) const;
  void end_coordinator_hold(uint32_t coordinator);
  bool is_holding_epochs() const {
    return !get_hold().awaited_servers().empty() || !get_awaited_coordinators().empty();
  }

 private:
  const stored::Lineage::RebuildLimit* find_exceeded_limit(
      const wire::RegisterServerRequest& request) const;
  std::vector<wire::Leadership> list_leaderships(int max_count, int end_index) const;

  stored::Lineage state_;
};

}  // namespace epochstore::coordinator
