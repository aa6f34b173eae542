#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "coordinator/leader/server_sessions.h"

namespace epochstore::coordinator {

// Delays the confirmation of a pin, a name or a setting until servers of two failure domains have
// durably recorded its revision. They then refuse a backup of the log that lacks it. Readers must
// not depend on a second domain, so their wait covers only servers that are up, and ends after
// suspect_timeout.
class RevisionPublisher {
 public:
  // What a wait yields if fewer than two failure domains record the revision.
  enum class Fallback : uint8_t { kSuccess, kTimeout };

  RevisionPublisher(LeaderContext& context, const ServerMonitor& monitor, ServerSessions& sessions)
      : context_(context), monitor_(monitor), sessions_(sessions) {}

  // Waits for the current revision. Fallback::kTimeout fails after lag_timeout.
  void wait_for_record(Fallback fallback, Callback<Status> on_done);
  void record_report(ServerId server, const wire::ServerReport& report);
  void handle_tick();
  void fail_waits(const Status& error);

 private:
  struct Wait {
    uint64_t revision = 0;
    Duration start_time{};
    Callback<Status> on_done;
  };

  void request_records();
  // The drive of a witness can hang for long before it counts as failed. So once a wait of
  // Fallback::kTimeout has lasted suspect_timeout, all other servers are asked too.
  void request_overdue_records();
  int count_recording_domains(uint64_t revision) const;
  // Returns nothing while `wait` continues.
  std::optional<Status> find_result(Fallback fallback, const Wait& wait);
  void complete_waits();

  LeaderContext& context_;
  const ServerMonitor& monitor_;
  ServerSessions& sessions_;
  std::map<Fallback, std::deque<Wait>> waits_;
  uint64_t requested_revision_ = 0;
  std::vector<ServerId> witnesses_;  // Of the last request.
  std::map<ServerId, uint64_t> recorded_revisions_;
};

}  // namespace epochstore::coordinator
