#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/state/open_epoch.h"
#include "coordinator/state/stored.pb.h"
#include "epochstore/status.h"
#include "epochstore/types.h"

namespace epochstore::coordinator {

// Which runs may write a container. Applications choose epoch numbers, so a second writer can take
// the number that a job uses next, or commit after a relaunched job has read its restart state.
//
// A takeover fences the earlier runs permanently, which depends on no clock. The other refusals
// last only while the active run is alive, so a container whose job was killed stays writable. They
// protect a job's progress; the conflict check (write_history.h) protects its data.
class RunTable {
 public:
  using OpenEpochs = std::map<EpochNumber, OpenEpoch>;
  using RunSet = std::set<uint64_t>;  // See hash_run_id().

  RunTable() = default;
  explicit RunTable(stored::Ownership saved) : state_(std::move(saved)) {}
  const stored::Ownership& get_state() const { return state_; }

  Status check_not_fenced(const wire::JoinEpochRequest& request) const;
  // Refuses a run that could undo a later rollback, since no read_epoch would apply to its epoch.
  Status check_not_outdated(const wire::JoinEpochRequest& request,
                            const OpenEpochs& open_epochs) const;
  // These two fail with kUnavailable if they need a verdict that the request's LivenessCheck lacks.
  Status check_new_epoch(const wire::JoinEpochRequest& request,
                         const OpenEpochs& open_epochs) const;
  Status check_takeover(const wire::TakeOverRequest& request, const OpenEpochs& open_epochs,
                        const RunSet& calling_runs) const;
  bool is_applied(const wire::TakeOverRequest& request) const;
  // Adds the runs whose last epoch was opened by a process that takes part in `request`.
  void add_calling_runs(const wire::TakeOverRequest& request, RunSet& runs) const;

  void record_new_epoch(const wire::JoinEpochRequest& request, uint64_t writer_timeout_ms,
                        uint64_t credential);
  // Since protocol version 9. Follows record_new_epoch() and record_takeover().
  void record_recent_run(const wire::JoinEpochRequest& request) {
    add_recent_run(request.run_id(), request.process());
  }
  void record_recent_run(const wire::TakeOverRequest& request) {
    add_recent_run(request.run_id(), request.process()).clear_is_outdated();
  }
  // All ranks of the run have taken part in `epoch`, so none is still absent from a lower one.
  void record_commit(const std::string& run_id, EpochNumber epoch);
  // A timeout or an operator has aborted the epoch, so its run may be considered dead, and
  // replaced.
  void record_lost_epoch(const std::string& run_id, EpochNumber epoch);
  // Precedes record_takeover(), if that replaces the contents. Fences the runs that wrote last, and
  // leaves the other earlier ones only the epochs that the conflict check covers.
  void fence_earlier_runs(const RunSet& calling_runs);
  // Requires check_takeover(). Fences the previous owner and the runs of `open_epochs`, and stores
  // `response` with the next generation, for get_takeover().
  void record_takeover(const wire::TakeOverRequest& request, const OpenEpochs& open_epochs,
                       wire::TakeOverResponse response, uint64_t credential);
  void fence_run(const std::string& run_id);
  void end_run(const wire::EndRunRequest& request);
  void resume_owner(const stored::ResumeOwner& command);
  void suspend_owner(const stored::SuspendOwner& command);

  const wire::TakeOverResponse& get_takeover() const { return state_.takeover(); }  // The last.
  uint64_t get_generation() const { return get_takeover().owner_generation(); }
  bool is_owner(const std::string& run_id) const { return run_id == state_.owner_run_id(); }
  // Whether another run has replaced an owner that was silent, and is not known to have exited.
  bool has_inactive_owner() const {
    return state_.has_owner_process() && !state_.active_run().is_owner();
  }
  uint64_t get_active_client() const { return state_.active_run().process().client_id(); }
  // The active run is alive while one of these is. A worker can open an owner's epoch and exit.
  std::vector<stored::Ownership::Process> list_active_processes() const;
  // Those, and the process of the displaced run.
  std::vector<stored::Ownership::Process> list_monitored_processes() const;
  bool is_active_client(uint64_t client_id) const;
  void describe_ownership(wire::ContainerInfo& info) const;
  void add_run_openers(wire::ContainerInfo& info) const;

 private:
  // Of fenced runs, and of lost epochs. An older run is fenced only if it carries its generation.
  static constexpr int kMaxRunCount = 1024;

  // Most recent first. The active runs are missing from `recent_runs` before protocol version 9.
  std::vector<stored::Ownership::RecentRun> list_recent_runs() const;
  // Makes it the most recent one.
  stored::Ownership::RecentRun& add_recent_run(const std::string& run_id,
                                               const wire::ProcessIdentity& opener);
  // Returns `code` with `consequence` if the active run is alive.
  Status refuse_if_active(const wire::LivenessCheck& liveness, ErrorCode code,
                          std::string_view consequence) const;
  void activate_run(const std::string& run_id, const wire::ProcessIdentity& process,
                    uint64_t writer_timeout_ms, uint64_t credential);
  // The displaced run, if any, becomes the active one.
  void deactivate_run();
  void erase_lost_epoch(const std::string& run_id);
  void record_process_exit(const wire::ProcessIdentity& process);

  stored::Ownership state_;
};

}  // namespace epochstore::coordinator
