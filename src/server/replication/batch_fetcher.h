#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>
#include <vector>

#include "server/replication/part_stream.h"

namespace epochstore::server {

// Removes from `candidates`, and returns, those that can send the batches of `group` fastest.
std::vector<ServerId> take_best_sources(const ClusterState& cluster, GroupId group,
                                        std::vector<ServerId>& candidates);

// Appends to the store the batches that a peer has and this server lacks. Concurrent calls for one
// source and container share one stream, and end together, so that one flush can cover them.
class BatchFetcher {
 public:
  struct Outcome {
    Status source_status;  // The peer failed or sent invalid data, or no batch is needed any more.
    Status store_status;   // The batches could not be appended.
    // Set if the peer found too few fragments of a batch. These slots did not answer it.
    std::optional<storage::SlotSet> silent_slots;
    bool is_preempted = false;  // By an urgent request; fetch_batches() then repeats its own.

    bool is_ok() const { return source_status.is_ok() && store_status.is_ok(); }
  };
  // A stream ends early once this is false for all of its selections.
  using NeedPredicate = std::function<bool(ReplicaId, EpochNumber)>;

  // The requests for such replicas go first, in streams that have the urgent share of the link.
  using UrgencyPredicate = std::function<bool(ReplicaId)>;

  BatchFetcher(
      ServerContext& context, FetchScheduler& scheduler, PeerClient::FailurePolicy policy,
      NeedPredicate is_needed, UrgencyPredicate is_urgent = [](ReplicaId) { return true; })
      : context_(context),
        scheduler_(scheduler),
        policy_(policy),
        is_needed_(std::move(is_needed)),
        is_urgent_(std::move(is_urgent)) {}

  // Returns what `source` could send of each of `epochs`.
  Task<Result<std::vector<storage::BatchTotals>>> probe_source(ServerId source, ReplicaId replica,
                                                               std::vector<EpochNumber> epochs);
  // The `slot` is ignored, and replaced by this server's.
  Task<Outcome> fetch_batches(ServerId source, ContainerId container,
                              storage::BatchSelection selection, uint64_t estimated_bytes = 0);
  // Fetches an equal share from each of `sources`, and returns the outcomes in their order.
  Task<std::vector<Outcome>> fetch_shares(const std::vector<ServerId>& sources, ReplicaId replica,
                                          EpochNumber epoch, uint64_t estimated_bytes = 0);
  // What is left of the `estimated_bytes` of the calls in progress.
  uint64_t estimate_remaining_bytes() const { return remaining_bytes_; }
  // The sum of the `estimated_bytes` of all calls since none was in progress.
  uint64_t get_requested_bytes() const { return requested_bytes_; }

 private:
  // With the default group count, a third copy has about 20 sources. Background streams do not
  // count against urgent ones.
  static constexpr size_t kMaxStreamCount = 32;

  struct Request {
    storage::BatchSelection selection;
    uint64_t remaining_bytes = 0;
    std::vector<Callback<Outcome>> callbacks;
    std::optional<Outcome> shortage;  // Replaces the stream's outcome.
  };
  using Requests = std::map<std::pair<EpochNumber, GroupId>, Request>;
  using QueueKey = std::pair<ServerId, ContainerId>;
  struct Queue {
    Requests waiting_requests;
    Requests running_requests;
  };
  // The next range to list in a query.
  struct QueryCursor {
    Requests::const_iterator request;
    uint64_t range_cursor = 0;
  };

  Completion<Outcome> enqueue_request(QueueKey key, Request request);
  size_t count_urgent_requests(ContainerId container, const Requests& requests) const;
  bool should_preempt(QueueKey key) const;
  void schedule_start(Duration delay);
  void start_streams();
  Task<> serve_queue(QueueKey key, bool is_urgent);
  void take_requests(QueueKey key, bool is_urgent);
  Task<Outcome> run_stream(QueueKey key, Requests& requests);
  wire::BatchQuery build_query_page(ContainerId container, const Requests& requests,
                                    QueryCursor& cursor) const;
  Task<Outcome> receive_parts(QueueKey key, Requests& requests, PartStream& stream);
  void record_shortages(ServerId source, const wire::ReadTransferResponse& response,
                        Requests& requests);
  Outcome append_part(ContainerId container, Requests& requests, const Buffer& payload);

  ServerContext& context_;
  FetchScheduler& scheduler_;
  const PeerClient::FailurePolicy policy_;
  const NeedPredicate is_needed_;
  const UrgencyPredicate is_urgent_;
  std::map<QueueKey, Queue> queues_;  // Each is in one of the next two.
  std::list<QueueKey> waiting_keys_;
  std::set<QueueKey> running_keys_;
  std::unique_ptr<Timer> start_timer_;
  uint64_t remaining_bytes_ = 0;
  uint64_t requested_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace epochstore::server
