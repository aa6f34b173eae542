#pragma once

#include <functional>
#include <map>
#include <vector>

#include "runtime/semaphore.h"
#include "server/replication/part_stream.h"

namespace epochstore::server {

// Appends to the store the batches that a peer has and this server lacks. Concurrent calls for one
// source and container share one stream, and end together, so that one flush can cover them.
class BatchFetcher {
 public:
  struct Outcome {
    Status source_status;  // The peer failed or sent invalid data, or no batch is needed any more.
    Status store_status;   // The batches could not be appended.
    // Set if the peer found too few fragments of a batch. These slots did not answer it.
    std::optional<storage::SlotSet> silent_slots;

    bool is_ok() const { return source_status.is_ok() && store_status.is_ok(); }
  };
  // A stream ends early once this is false for all of its selections.
  using NeedPredicate = std::function<bool(ReplicaId, EpochNumber)>;

  // A stream has the urgent share of the link while this is true for one of its replicas.
  using UrgencyPredicate = std::function<bool(ReplicaId)>;

  BatchFetcher(
      ServerContext& context, FetchScheduler& scheduler, PeerClient::FailurePolicy policy,
      NeedPredicate is_needed, UrgencyPredicate is_urgent = [](ReplicaId) { return true; })
      : context_(context),
        scheduler_(scheduler),
        policy_(policy),
        is_needed_(std::move(is_needed)),
        is_urgent_(std::move(is_urgent)),
        stream_permits_(context.runtime, kMaxStreamCount) {}

  // Returns what `source` could send of each of `epochs`.
  Task<Result<std::vector<storage::BatchTotals>>> probe_source(ServerId source, ReplicaId replica,
                                                               std::vector<EpochNumber> epochs);
  // Concurrent calls for the same source, epoch and group select the same share. The `slot` is
  // ignored, and replaced by this server's.
  Task<Outcome> fetch_batches(ServerId source, ContainerId container,
                              storage::BatchSelection selection, uint64_t estimated_bytes = 0);
  // What is left of the `estimated_bytes` of the calls in progress.
  uint64_t estimate_remaining_bytes() const { return remaining_bytes_; }

 private:
  // With the default group count, a third copy has about 20 sources.
  static constexpr size_t kMaxStreamCount = 32;

  struct Request {
    storage::BatchSelection selection;
    uint64_t remaining_bytes = 0;
    std::vector<Callback<Outcome>> callbacks;
    std::optional<Outcome> shortage;  // Replaces the stream's outcome.
  };
  using Requests = std::map<std::pair<EpochNumber, GroupId>, Request>;
  using QueueKey = std::pair<ServerId, ContainerId>;
  // The next range to list in a query.
  struct QueryCursor {
    Requests::const_iterator request;
    uint64_t range_cursor = 0;
  };

  Task<> serve_queue(QueueKey key);
  Requests take_requests(QueueKey key);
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
  Semaphore stream_permits_;
  std::map<QueueKey, Requests> queues_;  // Each exists while its serve_queue() runs.
  uint64_t remaining_bytes_ = 0;
  TaskScope tasks_;
};

}  // namespace epochstore::server
