#pragma once

#include <map>
#include <optional>

#include "server/replication/catch_up.h"

namespace epochstore::server {

// Moves the store towards the state that the directives describe. Each pass starts from the store's
// state, so it is the same after a commit, a restart and a rollback of the disk.
class Reconciler {
 public:
  // `on_change` runs after a flush or a catch-up attempt ended, and must schedule another pass.
  Reconciler(ServerContext& context, FetchScheduler& fetches, Callback<ContainerId> on_change);

  void reconcile_container(ContainerId id);
  // Drops the replicas of deleted containers, and of groups from which this server was removed.
  void drop_unassigned_replicas();
  // Precedes the application of the directive for which `plan` was made.
  void undo_lost_revisions(const RejoinPlan& plan);
  // The container is known.
  wire::ContainerReport build_report(ContainerId id) const;

  CatchUp& get_catch_up() { return catch_up_; }

 private:
  using PendingEpochs = std::map<EpochNumber, std::vector<GroupId>>;
  enum class FlushState : uint8_t { kRunning, kFinished };

  void install_missed_commits(ContainerId id, const ContainerState& container);
  void skip_unwritten_epochs(ContainerId id, const ContainerState& container);
  void discard_dead_batches(ContainerId id, const ContainerState& container,
                            const PendingEpochs& pending);
  bool has_excess_batches(ContainerId id, const ContainerState& container,
                          const PendingEpochs& pending) const;
  void retain_batches_for_peers(ReplicaId replica, const ContainerState& container);
  void discard_superseded_batches(ReplicaId replica, const ContainerState& container,
                                  EpochNumber missing_epoch, const PendingEpochs& pending);
  // Returns the epoch through which the replica has to catch up, if it does.
  std::optional<EpochNumber> install_commits(ReplicaId replica, const wire::GroupHistory& history,
                                             const PendingEpochs& pending);
  Task<> flush_committed_epoch(ContainerId id, EpochNumber epoch);
  bool should_keep_replica(ReplicaId replica) const;
  void handle_attempt_end(ReplicaId replica);
  std::optional<wire::ContainerReport::Group> describe_impairment(ReplicaId replica,
                                                                  bool is_damaged) const;
  void add_replicas(ContainerId id, const storage::ContainerUsage& usage,
                    wire::ContainerReport& report) const;

  ServerContext& context_;
  Callback<ContainerId> on_change_;
  // Clients add no batches to a committed epoch, and a fetch flushes its own, so one flush decides
  // whether the digest can match.
  std::map<ContainerId, std::map<EpochNumber, FlushState>> flushes_;
  // The highest committed epoch in the first directive that this process applied.
  std::map<ContainerId, EpochNumber> initial_epochs_;
  CatchUp catch_up_;
  TaskScope tasks_;
};

}  // namespace epochstore::server
