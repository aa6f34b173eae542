#pragma once

#include <map>
#include <optional>

#include "consensus/log_state.h"
#include "coordinator/versioned_state.h"
#include "runtime/runtime.h"

namespace epochstore::coordinator {

// Applies all entries of `log`, committed or not, to an empty `state`.
Status replay_log(const consensus::LogState& log, VersionedState& state);

// Compares a log that has no leader with the revisions of the servers, which then send their
// registrations to every coordinator in turn. A bare majority of the coordinators restarts only
// with an approved log. So if it has an old disk, it waits for the absent coordinators instead of
// replacing their entries. Safety rests on the later check by the LogVerifier, except for the
// removal of coordinators.
class LogApprover {
 public:
  // A server's acceptance counts for `registration_timeout`.
  LogApprover(Runtime& runtime, Duration registration_timeout)
      : runtime_(runtime), registration_timeout_(registration_timeout) {}

  void record_registration(const wire::RegisterServerRequest& request);
  // The first call of these two for each position of `log` replays it, as a start of the
  // coordinator does. `roster` is the current one.
  Status approve_log(const consensus::LogState& log, const stored::Roster& roster);
  // Whether `log` has had no leader since coordinators were removed. Those and one absent
  // coordinator may then still lead, so only all remaining ones together can take over.
  bool is_removal_unfinished(const consensus::LogState& log, const stored::Roster& roster);

 private:
  struct Registration {
    wire::RegisterServerRequest request;  // Only the fields that identify its revision.
    Time time;
  };
  // The state after all entries, committed or not.
  struct LogSummary {
    Lineage lineage;
    wire::ClusterMap map;  // Only its servers and witnesses.
  };

  static Result<LogSummary> summarize_log(const consensus::LogState& log);
  const Result<LogSummary>& get_summary(const consensus::LogState& log);

  Runtime& runtime_;
  const Duration registration_timeout_;
  std::map<uint32_t, Registration> registrations_;  // By server.
  consensus::LogPosition summary_position_;
  std::optional<Result<LogSummary>> summary_;
};

}  // namespace epochstore::coordinator
