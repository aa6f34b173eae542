#include "agent/worker.h"

namespace epochstore::agent {

Worker::Worker(Runtime& runtime, const WorkerOptions& options, std::unique_ptr<RelayClient> relay,
               Callback<> on_process_end)
    : runtime_(runtime),
      on_process_end_(std::move(on_process_end)),
      relay_(*relay),
      context_(runtime, options.cluster, {.unreachable_timeout = options.unreachable_timeout},
               {.on_batch_done = std::bind_front(&Worker::handle_batch_done, this)},
               std::move(relay)),
      session_context_{context_, relay_, options.token, options.pid,
                       std::bind_front(&Worker::queue_batch, this)} {
  // Tells which processes see the same metrics. A double holds 53 bits.
  runtime.get_metrics().set_gauge("worker_id",
                                  static_cast<double>(runtime.generate_random() >> 11 | 1));
  handle_tick();
}

void Worker::add_process(std::unique_ptr<client::LocalChannel> channel) {
  const uint64_t id = next_session_id_++;
  sessions_[id] = std::make_unique<ProcessSession>(session_context_, id, std::move(channel),
                                                   [this, id](const Status& /*reason*/) {
                                                     sessions_.erase(id);
                                                     on_process_end_();
                                                   });
}

// The batches of all processes that are ready now share frames.
void Worker::queue_batch(client::OutgoingBatch batch) {
  // A writer's heartbeats keep the list of suspected servers current.
  if (pending_batch_count_++ == 0) context_.monitor.set_lease_timeout(Duration::max());
  queued_batches_.push_back(std::move(batch));
  if (queued_batches_.size() > 1) return;
  send_timer_ = runtime_.start_timer(
      {}, [this] { context_.transport.send_batches(std::exchange(queued_batches_, {})); });
}

void Worker::handle_batch_done(const client::OutgoingBatch& batch, const Status& status) {
  if (--pending_batch_count_ == 0) context_.monitor.set_lease_timeout(std::nullopt);
  const auto session = sessions_.find(batch.epoch->process_id);
  if (session != sessions_.end()) session->second->handle_batch_done(batch, status);
}

void Worker::handle_tick() {
  std::vector<uint32_t> bypassed_servers;
  const auto server_count = static_cast<uint32_t>(context_.monitor.get_map().servers_size());
  for (uint32_t server = 0; server < server_count; ++server) {
    if (context_.transport.is_bypassed(ServerId(server))) {
      bypassed_servers.push_back(server);
    }
  }
  for (const auto& [id, session] : sessions_) session->set_bypassed_servers(bypassed_servers);
  tick_timer_ =
      runtime_.start_timer(context_.cluster.settings.heartbeat_interval, [this] { handle_tick(); });
}

}  // namespace epochstore::agent
