#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "runtime/active_clock.h"
#include "server/replication/commit_backlog.h"
#include "server/replication/salvager.h"

namespace epochstore::server {

// Brings lagging, new and damaged replicas up to date: by fetching the batches that they lack, else
// by a transfer from one peer, else by a salvage.
class CatchUp {
 public:
  // `on_finish` runs after each attempt and must not call back. A failed attempt is repeated
  // until it is cancelled.
  CatchUp(ServerContext& context, FetchScheduler& scheduler, Callback<ReplicaId> on_finish)
      : context_(context), scheduler_(scheduler), on_finish_(std::move(on_finish)) {}

  // Both have no effect during an attempt. `may_fetch` permits fetching batches.
  void request_job(ReplicaId replica, EpochNumber min_through_epoch, bool may_fetch);
  void cancel_job(ReplicaId replica);
  bool is_transferring(ReplicaId replica) const { return running_jobs_.contains(replica); }
  bool is_attempt_running(ReplicaId replica) const {
    return is_transferring(replica) || fetching_replicas_.contains(replica);
  }
  // The `min_through_epoch` of the replica's job, which must exist.
  EpochNumber get_requested_epoch(ReplicaId replica) const {
    return jobs_.at(replica).min_through_epoch;
  }
  // Whether a running transfer is going to install the replica's pending batches of `epoch`.
  bool is_epoch_reused(ReplicaId replica, EpochNumber epoch) const;
  // Call after each directive. `lacks_space` ends the reuse of commits that follow the transfer.
  void update_backlog(ReplicaId replica, bool lacks_space);
  // Called every heartbeat_interval.
  void handle_tick();

  // The disk error that ended the replica's last attempt, after all sources were tried.
  Status get_repair_error(ReplicaId replica) const;
  // Whether several transfers of a learner, over Timeouts::stuck_learner, have begun and failed.
  bool has_failing_learner() const { return has_failing_learner_; }
  size_t get_job_count() const { return jobs_.size(); }
  // Transfers that have not started count with the mean size of those that have.
  uint64_t estimate_remaining_bytes() const;

 private:
  struct Job {
    EpochNumber min_through_epoch = 0;
    bool is_urgent = false;  // When the job was last ranked.
    uint32_t failure_count = 0;
    Time retry_time;
    std::optional<Time> salvage_time;  // The earliest next one; set once all sources have failed.
    bool has_damaged_source = false;
    bool was_evicted = false;  // A transfer took so long that its source needed the space.
    Time
        transfer_time;  // With `has_damaged_source`: the earliest next one that no salvage follows.
    Status repair_error;
    bool has_received_part = false;  // In the running transfer.
    // Of the transfers that failed after their first part, which a busy source does not explain.
    uint32_t partial_transfer_count = 0;
    Time first_partial_transfer_time;
    Time last_partial_transfer_time;
    std::optional<ServerId> source;  // Of the running transfer.
    bool may_fetch = false;
    uint32_t remaining_fetch_count = 0;  // Attempts to fetch batches before the next transfer.
    storage::CommitDigests own_commits;  // Those that the running transfer may omit.

    bool should_fetch() const { return may_fetch && remaining_fetch_count != 0; }
  };

  void schedule_start();
  void rank_jobs();
  void start_transfers();
  uint64_t estimate_job_bytes() const;
  uint64_t estimate_running_bytes() const;
  size_t count_used_slots() const;
  // An urgent transfer goes first and has a larger share of the link.
  bool is_urgent(ReplicaId replica) const;
  bool is_fetch_urgent(ReplicaId replica) const;
  bool is_failing_learner(ReplicaId replica, const Job& job) const;
  bool is_blocking_commit(ReplicaId replica) const;
  int count_peer_copies(GroupId group) const;
  std::vector<ServerId> list_sources(GroupId group);

  bool is_below_transfer_limit(bool is_urgent_job) const;
  void update_transfer_limit(ReplicaId replica, ServerId source, const Status& status);
  void record_repair_error(ReplicaId replica, const Status& status);
  Task<> run_fetch(ReplicaId replica);
  Task<> run_transfer(ReplicaId replica);
  void list_own_commits(ReplicaId replica, wire::OpenTransferRequest& request);
  Task<Status> copy_from_any_source(ReplicaId replica);
  bool is_salvage_due(ReplicaId replica) const;
  // Returns the time between an attempt that has read damaged copies since `start_time`, and the
  // next.
  Duration compute_pause(Duration start_time);
  Task<Status> salvage_replica(ReplicaId replica);
  Task<Status> copy_replica(ReplicaId replica, ServerId source);
  Task<Status> complete_transfer(ReplicaId replica, ServerId source,
                                 const wire::OpenTransferResponse& transfer,
                                 std::optional<uint32_t> slot);
  // Returns the last part.
  Task<Result<wire::ReadTransferResponse>> receive_parts(ReplicaId replica, ServerId source,
                                                         uint64_t transfer_id,
                                                         storage::Import& target);
  Task<Status> check_source_views(ContainerId id, const wire::ReadTransferResponse& last_part);
  Task<Status> add_part(ReplicaId replica, Buffer part, storage::Import& target);
  Task<Status> install_transfer(ReplicaId replica, const wire::OpenTransferResponse& transfer,
                                storage::Import& target);

  ServerContext& context_;
  FetchScheduler& scheduler_;
  PeerClient& peers_ = scheduler_.get_peers();
  Callback<ReplicaId> on_finish_;
  Salvager salvager_{context_, peers_};
  CommitFetcher commit_fetcher_{context_, scheduler_,
                                [this](ReplicaId replica) { return is_fetch_urgent(replica); }};
  std::map<ReplicaId, Job> jobs_;
  std::set<ReplicaId> fetching_replicas_;
  std::map<ReplicaId, CommitBacklog> backlogs_;  // Of the running transfers that follow another.
  std::map<ReplicaId, uint32_t> finished_transfer_counts_;  // Since the replica was last current.
  // The remaining bytes of each running job; known while its transfer is open.
  std::map<ReplicaId, std::optional<uint64_t>> running_jobs_;
  std::vector<ReplicaId> ranked_jobs_;        // The most urgent one last. May name finished jobs.
  std::optional<size_t> max_transfer_count_;  // Set once a coded transfer has timed out.
  bool needs_ranking_ = false;
  bool has_failing_learner_ = false;  // As of the last tick.
  ActiveClock clock_{context_.runtime, context_.settings.heartbeat_interval};
  uint64_t opened_count_ = 0;  // Since `jobs_` was last empty, like `opened_bytes_`.
  uint64_t opened_bytes_ = 0;
  std::unique_ptr<Timer> start_timer_;
  TaskScope tasks_;
};

}  // namespace epochstore::server
