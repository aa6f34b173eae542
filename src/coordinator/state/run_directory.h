#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/state/open_epoch.h"
#include "coordinator/state/stored.pb.h"

namespace epochstore::coordinator {

// The processes that have joined as the ranks of each container's recent runs. It lets the leader
// apply writer_timeout to a rank that has not joined an open epoch. A process stands for its rank
// from the first epoch that it joins until the first one that a successor joins.
class RunDirectory {
 public:
  using Rank = stored::RunProcesses::Rank;
  using Processes = absl::InlinedVector<Rank, 1>;  // Of one rank, ascending by epoch. Never empty.
  using OpenEpochs = std::map<EpochNumber, OpenEpoch>;
  struct Run {
    std::string run_id;
    uint32_t writer_count = 0;
    bool has_owner_generation = false;  // See stored::RunProcesses.
    uint64_t join_sequence = 0;         // Orders the runs of all containers by their last join.
    std::map<uint32_t, Processes> ranks;
  };
  using Runs = std::vector<Run>;  // Least recently joined first.

  RunDirectory() = default;
  explicit RunDirectory(const stored::Snapshot& saved);
  void save_state(stored::Snapshot& saved) const;

  // `request` has been accepted by the container that has `open_epochs`.
  void record_join(const wire::JoinEpochRequest& request, uint64_t credential,
                   uint64_t writer_timeout_ms, const OpenEpochs& open_epochs,
                   bool allows_protocol_9);
  // Forgets the runs that the takeover has fenced by their generation, and an earlier launch with
  // its run_id.
  void record_takeover(const wire::TakeOverRequest& request);
  void erase_container(uint64_t container) { containers_.erase(container); }

  // Returns the run of `epoch`, or null.
  const Run* find_run(uint64_t container, const wire::EpochInfo& epoch) const;
  // The process that is expected to join `epoch`.
  static const Rank& select_process(const Processes& processes, EpochNumber epoch);
  // Returns hash_run_id() of the runs in which `process` currently stands for a rank.
  std::set<uint64_t> list_runs_of(uint64_t container, const wire::ProcessIdentity& process) const;
  const std::map<uint64_t, Runs>& get_containers() const { return containers_; }

 private:
  Run& move_run_to_back(const wire::JoinEpochRequest& request, bool has_limits_per_container);
  // Makes room for the run of `request`.
  void evict_runs(const wire::JoinEpochRequest& request, bool has_limits_per_container);

  std::map<uint64_t, Runs> containers_;
  uint64_t join_count_ = 0;
};

}  // namespace epochstore::coordinator
