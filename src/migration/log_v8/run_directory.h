#pragma once

#include <list>
#include <map>
#include <string>

#include "migration/log_v8/stored.pb.h"

namespace epochstore::migration::log_v8 {

// The process that last joined as each rank of the recent runs. It lets the leader apply
// writer_timeout to a rank that has not joined the run's current epoch. A rank that is not listed
// is subject only to the other timeouts.
class RunDirectory {
 public:
  using Rank = stored::RunProcesses::Rank;
  struct Run {
    uint64_t container = 0;
    std::string run_id;
    uint32_t writer_count = 0;
    std::map<uint32_t, Rank> ranks;
  };

  RunDirectory() = default;
  explicit RunDirectory(const stored::Snapshot& saved);
  void save_state(stored::Snapshot& saved) const;

  // `request` has been accepted.
  void record_join(const wire::JoinEpochRequest& request, uint64_t credential,
                   uint64_t writer_timeout_ms);
  void erase_container(uint64_t container);

 private:
  Run& move_run_to_back(const wire::JoinEpochRequest& request);

  std::list<Run> runs_;  // Least recently joined first.
};

}  // namespace epochstore::migration::log_v8
