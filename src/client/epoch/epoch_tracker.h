#pragma once

#include <map>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "client/epoch/sessions.h"
#include "client/epoch/write_buffer.h"
#include "client/session/cleanup_tasks.h"
#include "client/session/cluster_monitor.h"

namespace epochstore::client {

// Takes this client's ranks through join, finish or abort, and the decision. Coordinator traffic is
// per epoch, not per rank. Used on the loop only.
class EpochTracker {
 public:
  using Ranks = std::vector<std::shared_ptr<RankSession>>;

  EpochTracker(Runtime& runtime, const CoreOptions& options, ClusterMonitor& monitor,
               WriteBuffer& buffer, CleanupTasks& cleanup)
      : runtime_(runtime),
        options_(options),
        monitor_(monitor),
        buffer_(buffer),
        cleanup_(cleanup) {}

  // `options` are valid and agree on everything but `rank` and the condition. If the task is
  // cancelled, the ranks may have joined, so the epoch is aborted.
  Task<Result<Ranks>> join_epoch(std::shared_ptr<ContainerState> container,
                                 std::shared_ptr<CallerState> caller, EpochNumber epoch,
                                 std::span<const EpochOptions> options);
  // This client has taken `container` over.
  void start_run(ContainerId container, uint64_t writer_timeout_ms);
  // `container` has been deleted.
  void forget_run(ContainerId container);
  // See wire::CheckConflictRequest.
  Task<Status> check_conflict(std::shared_ptr<RankSession> rank, RankWrites writes,
                              bool uses_default_read_epoch);
  // The rank has submitted its last batch. It finishes once all of them are acknowledged.
  void finish_rank(RankSession& rank, const Digest& digest, const RankWrites& writes);
  // The epoch can still commit if the rank has finished.
  void abort_epoch(const RankSession& rank, std::string reason);
  void abort_blocking_epochs(const EpochSession& pending);  // See ClientCore.
  // Fails with kTimeout while the coordinators are unreachable.
  static Task<Result<CommitResult>> wait_for_decision(std::shared_ptr<RankSession> rank);

  static void handle_batch_submitted(const OutgoingBatch& batch);
  void handle_batch_done(const OutgoingBatch& batch, const Status& status);
  void fill_heartbeat(wire::HeartbeatRequest& heartbeat);
  void handle_unreachable(const Status& error);

 private:
  using EpochKey = std::pair<ContainerId, EpochNumber>;
  struct OpenEpoch {
    std::shared_ptr<EpochSession> session;
    std::unique_ptr<Timer> finish_timer;
  };
  struct Join;

  wire::Message prepare_join(Join& join, std::span<const EpochOptions> options);
  Task<> run_join(std::shared_ptr<Join> join, wire::Message request);
  std::shared_ptr<EpochSession> open_session(const Join& join);

  void queue_finish(RankSession& rank);
  Task<Response> send_finish_request(wire::Message request);
  Task<> send_finishes(std::shared_ptr<EpochSession> session);
  // Sends a request that is answered with the decision.
  Task<> request_decision(std::shared_ptr<EpochSession> session, wire::Message request);
  void record_outcome(EpochSession& session, Result<CommitResult> outcome);
  void update_lease_timeout();

  Runtime& runtime_;
  const CoreOptions& options_;
  ClusterMonitor& monitor_;
  WriteBuffer& buffer_;
  CleanupTasks& cleanup_;
  std::map<EpochKey, OpenEpoch> open_epochs_;
  // The writer_timeout of each container whose active run depends on this client's heartbeats.
  std::map<ContainerId, Duration> active_run_timeouts_;
  TaskScope tasks_;
};

}  // namespace epochstore::client
