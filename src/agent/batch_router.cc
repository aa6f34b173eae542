#include "agent/batch_router.h"

namespace epochstore::agent {

void BatchRouter::send_batch(client::OutgoingBatch batch) {
  batch.worker_index = index_;
  unrouted_batches_.push_back(std::move(batch));
  if (unrouted_batches_.size() > 1) return;
  route_timer_ = context_.runtime.start_timer({}, [this] { route_batches(); });
}

void BatchRouter::route_batches() {
  std::vector<client::OutgoingBatch> batches = std::exchange(unrouted_batches_, {});
  const uint32_t index = group_.assign_batches(index_, context_.runtime.get_time(), batches.size());
  if (index == index_) return queue_for_transport(std::move(batches));
  // The sender's map may lack the groups of a new layout, or it may have none.
  std::optional<wire::ClusterMap> map;
  if (const uint64_t version = context_.monitor.get_map().version();
      std::exchange(forwarded_map_version_, version) != version) {
    map = context_.monitor.get_map();
  }
  const WorkerGroup::Member sender = group_.get_member(index);
  sender.post(
      [&router = *sender.router, map = std::move(map), batches = std::move(batches)]() mutable {
        // It refuses only a map of another cluster, and then keeps its own.
        if (map) std::ignore = router.context_.monitor.adopt_map(*std::move(map));
        router.queue_for_transport(std::move(batches));
      });
}

void BatchRouter::queue_for_transport(std::vector<client::OutgoingBatch> batches) {
  // A writer's heartbeats keep the list of suspected servers current.
  if (pending_batch_count_ == 0) context_.monitor.set_lease_timeout(Duration::max());
  pending_batch_count_ += batches.size();
  if (unsent_batches_.empty()) {
    send_timer_ = context_.runtime.start_timer(
        {}, [this] { context_.transport.send_batches(std::exchange(unsent_batches_, {})); });
  }
  for (client::OutgoingBatch& batch : batches) {
    context_.monitor.observe_map_version(batch.epoch->min_map_version);
    unsent_batches_.push_back(std::move(batch));
  }
}

void BatchRouter::handle_batch_done(const client::OutgoingBatch& batch, const Status& status) {
  if (--pending_batch_count_ == 0) context_.monitor.set_lease_timeout(std::nullopt);
  if (batch.worker_index == index_) return on_done_(batch, status);
  if (results_.empty()) {
    result_timer_ = context_.runtime.start_timer({}, [this] { return_results(); });
  }
  results_[batch.worker_index].emplace_back(batch, status);
}

void BatchRouter::return_results() {
  for (auto& [index, results] : std::exchange(results_, {})) {
    const WorkerGroup::Member member = group_.get_member(index);
    member.post([&router = *member.router, done = std::move(results)] {
      for (const auto& [batch, status] : done) router.on_done_(batch, status);
    });
  }
}

}  // namespace epochstore::agent
