#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>

#include "consensus/replicated_log.h"
#include "coordinator/leader/server_sessions.h"
#include "coordinator/state/witness_set.h"

namespace epochstore::coordinator {

// Asks the witnesses to record the log's revisions, and tracks which one a record quorum has
// durably. No log that lacks that revision can be accepted afterwards, so clients may rely on it.
// See witness_set.h.
class WitnessTracker {
 public:
  // What confirms the applied entries without a record quorum. A wait times out after lag_timeout.
  // The first two apply once all witnesses that are up have the revision, or after suspect_timeout.
  enum class Fallback : uint8_t {
    // A majority of the coordinators that a removal would leave has them. That suffices for a pin,
    // which is salvaged if a majority restart loses it.
    kMajority,
    // So many coordinators have them that every majority has two, one of which may get an old disk.
    kRecoveryQuorum,
    kNone,
  };

  WitnessTracker(LeaderContext& context, const ServerMonitor& monitor, ServerSessions& sessions,
                 const consensus::ReplicatedLog& log, uint32_t coordinator_count)
      : context_(context),
        monitor_(monitor),
        sessions_(sessions),
        log_(log),
        coordinator_count_(coordinator_count) {}

  void request_record(uint64_t revision);
  // Requests the current revision.
  void wait_for_record(Fallback fallback, Callback<Status> on_done);
  // For entries that make no revision, so that only `fallback` can confirm them.
  void wait_for_coordinators(Fallback fallback, Callback<Status> on_done);
  // Never decreases.
  uint64_t get_recorded_revision() const { return recorded_revision_; }
  // Whether the witnesses have proved that no earlier leader had a record quorum for `revision`.
  bool was_never_recorded(uint64_t revision) const;
  bool is_quorum_up() const;
  bool has_recorded(ServerId server, uint64_t revision) const;
  // For how long the server has had a request in its session, and has recorded nothing.
  Duration get_record_delay(ServerId server) const;
  // It is up, and its record is not late by lag_timeout.
  bool can_record(ServerId server) const;
  // A client repeats its request after this error, until its unreachable_timeout.
  static Status make_unrecorded_error();
  void describe_problems(wire::NodeStatus& status) const;

  void record_report(ServerId server, const wire::ServerReport& report);
  void handle_session_end(ServerId server);
  void handle_map_change();
  void handle_tick();
  void fail_waits(const Status& error);

 private:
  struct Progress {
    uint64_t first_revision = 0;     // The first that the server reported to this leader.
    uint64_t recorded_revision = 0;  // These two are of its current session.
    uint64_t requested_revision = 0;
    Duration request_time{};
    Duration progress_time{};  // Of its last record, or of the first request since.

    bool is_pending() const { return recorded_revision < requested_revision; }
  };
  struct Wait {
    std::optional<uint64_t> revision;
    uint64_t log_index = 0;
    Duration start_time{};
    Callback<Status> on_done;
  };

  const wire::ClusterMap& get_map() const { return context_.get_membership().get_map(); }
  void send_request(ServerId server);
  void update_recorded_revision();
  bool is_stored(Fallback fallback, uint64_t log_index) const;
  // Returns nothing while `wait` continues.
  std::optional<Status> find_result(Fallback fallback, const Wait& wait) const;
  void complete_waits();

  LeaderContext& context_;
  const ServerMonitor& monitor_;
  ServerSessions& sessions_;
  const consensus::ReplicatedLog& log_;
  const uint32_t coordinator_count_;
  std::set<ServerId> witnesses_ = list_witnesses(get_map());
  std::map<ServerId, Progress> progress_;  // Also of former witnesses with a pending request.
  uint64_t required_revision_ = 0;
  uint64_t recorded_revision_ = 0;
  std::map<Fallback, std::deque<Wait>> waits_;
};

}  // namespace epochstore::coordinator
