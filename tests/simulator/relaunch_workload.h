#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "epochstore/limits.h"
#include "simulator/test_environment.h"

namespace epochstore::simulation {

// Two jobs that are launched, paused, killed and relaunched on one container of their own, with and
// without takeovers. They update a few cells: arrays, keys and attributes. The checks are that an
// epoch aborts with a conflict exactly if its read_epoch says so, and that nothing of an earlier
// run commits after the epoch that a takeover returned.
class RelaunchWorkload {
 public:
  explicit RelaunchWorkload(TestEnvironment& environment);

  // Creates the container, runs and checks the launches, and deletes the container.
  Task<> run_launches();

 private:
  struct Rank {
    std::unique_ptr<ClientProcess> process;
    EpochNumber read_epoch = 0;  // The epoch that it last read.
  };
  struct Job {
    std::array<Rank, 2> ranks;
  };
  struct EpochRecord {
    EpochOptions options;
    // The lowest read_epoch of the ranks lies in this range. It is known exactly unless a rank has
    // passed `overwrite`.
    EpochNumber min_read_epoch = kMaxEpoch;
    EpochNumber max_read_epoch = kMaxEpoch;
    EpochNumber base_epoch = kMaxEpoch;
    bool has_joined = false;  // Of any rank.
    std::set<uint32_t> cells;
    wire::EpochInfo outcome;
  };
  struct TakeoverRecord {
    EpochNumber restart_epoch = 0;
    EpochNumber next_epoch = 0;
    uint64_t owner_generation = 0;
  };

  Task<Status> run_and_check();
  Task<> supervise_job(Job& job);
  Task<> run_launch(Job& job);
  Task<Status> write_epochs(Job& job, EpochOptions options);
  Task<Status> take_over(Rank& rank, EpochOptions& options, bool force);
  Task<Status> open_snapshot(Rank& rank);
  Task<> run_second_rank(Rank& rank, EpochNumber epoch, EpochOptions options);
  // Returns `options` with a random condition, unless they are independent.
  EpochOptions choose_condition(const Rank& rank, EpochNumber epoch, EpochOptions options);
  Task<Status> write_rank(Rank& rank, EpochNumber epoch, EpochOptions options);
  void check_error(const Status& status);

  Task<Status> fetch_outcomes();
  bool has_conflict(EpochNumber epoch, EpochNumber read_epoch) const;
  void check_outcome(EpochNumber epoch, const EpochRecord& record);

  TestEnvironment& environment_;
  Random& random_;
  ContainerHandle container_;
  uint32_t launch_count_ = 0;
  EpochNumber observed_epoch_ = 0;  // The highest that any rank has read or committed.
  std::map<std::pair<EpochNumber, std::string /*run_id*/>, EpochRecord> records_;
  std::map<EpochNumber, EpochRecord> epochs_;  // Of the run that opened each, with the outcome.
  std::vector<TakeoverRecord> takeovers_;
  std::map<std::string, EpochNumber> restart_epochs_;  // By the run_id of a takeover.
  std::array<Job, 2> jobs_;  // Last, since their tasks use the other members.
};

}  // namespace epochstore::simulation
