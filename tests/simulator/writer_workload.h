#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "simulator/fault_injector.h"
#include "simulator/test_environment.h"

namespace epochstore::simulation {

// The job that writes one container. Its ranks run in the writer processes, without a barrier.
class WriterWorkload {
 public:
  WriterWorkload(TestEnvironment& environment, FaultInjector& faults, ContainerHandle container)
      : environment_(environment),
        history_(environment.history),
        random_(environment.random),
        faults_(faults),
        container_(std::move(container)) {}

  // These return once the outcomes of their epochs are known.
  Task<> write_epochs(uint32_t epoch_count, WorkloadOptions options);
  Task<> write_epoch(OperationList operations);

 private:
  static constexpr std::string_view kRunId = "run";

  struct RankProgress {
    bool is_submitted = false;  // Has finished or failed; the rank may open its next epoch.
    bool is_awaiting_decision = false;
    bool is_ended = false;  // Has observed the outcome, or is dead.
  };
  struct RunningEpoch {
    EpochId id;
    const EpochPlan* plan = nullptr;
    std::vector<RankProgress> ranks;
    uint32_t finished_count = 0;
    bool has_returned_commit = false;
    bool is_settled = false;  // Every rank has ended, and the outcome is known.
  };
  using EpochPointer = std::shared_ptr<RunningEpoch>;
  class RankLifetime;

  // Commits a copy of a retained epoch of this or another container, unless there is none.
  Task<Status> roll_back_container(uint32_t writer_count);
  static Task<Status> copy_share(ClientProcess& process, client::RankWriter& writer,
                                 const EpochPlan& epoch, uint32_t rank);

  void start_epoch(EpochPlan plan);
  Task<> wait_for_settled_epochs(size_t max_running_count);
  Task<> settle_epoch(EpochPointer epoch);
  Task<> fetch_outcome(EpochId id);

  Task<> run_rank(ClientProcess& process, EpochPointer epoch, uint32_t rank,
                  std::vector<EpochPointer> predecessors);
  Task<> write_and_commit(ClientProcess& process, client::RankWriter& writer, RunningEpoch& epoch,
                          uint32_t rank);
  Task<> hang_until_outcome(SimulatedNode& node, EpochId id);
  Task<> abort_epoch(client::RankWriter& writer, EpochId id, std::string reason);
  void check_refusal(EpochId id, const Status& error);

  TestEnvironment& environment_;
  History& history_;
  Random& random_;
  FaultInjector& faults_;
  const ContainerHandle container_;
  EpochNumber last_epoch_ = 0;
  std::deque<EpochPointer> running_epochs_;
  TaskScope tasks_;
};

}  // namespace epochstore::simulation
