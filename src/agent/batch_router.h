#pragma once

#include <map>
#include <vector>

#include "agent/worker_group.h"
#include "client/cluster/cluster_context.h"

namespace epochstore::agent {

// Sends the batches of one worker's processes through one of the group's senders. A large cluster
// gets one sender, so the host has one write connection to each server. A worker uses connections
// of its own only while small batches exceed the senders' CPU time
// (journal/design/network-threads.md). Used on the worker's loop.
class BatchRouter {
 public:
  // `on_done` gets the results of the batches passed to send_batch().
  BatchRouter(WorkerGroup& group, Poster post, client::ClusterContext& context,
              client::BatchHandler on_done)
      : group_(group), post_(std::move(post)), context_(context), on_done_(std::move(on_done)) {}

  // Precedes all other calls.
  void join_group() { index_ = group_.add_member({post_, &context_.runtime, this}); }
  uint32_t get_index() const { return index_; }
  // The batches of all processes that are ready now share frames.
  void send_batch(client::OutgoingBatch batch);
  // The BatchHandler of `context`.
  void handle_batch_done(const client::OutgoingBatch& batch, const Status& status);

 private:
  using Results = std::vector<std::pair<client::OutgoingBatch, Status>>;

  void route_batches();
  void queue_for_transport(std::vector<client::OutgoingBatch> batches);
  void return_results();

  WorkerGroup& group_;
  const Poster post_;
  client::ClusterContext& context_;
  const client::BatchHandler on_done_;
  uint32_t index_ = 0;  // In `group_`.
  std::vector<client::OutgoingBatch> unrouted_batches_;
  std::optional<uint64_t> forwarded_map_version_;
  std::vector<client::OutgoingBatch> unsent_batches_;
  size_t pending_batch_count_ = 0;       // Of those that this worker's transport sends.
  std::map<uint32_t, Results> results_;  // By the index of the worker that awaits them.
  std::unique_ptr<Timer> route_timer_;
  std::unique_ptr<Timer> send_timer_;
  std::unique_ptr<Timer> result_timer_;
};

}  // namespace epochstore::agent
