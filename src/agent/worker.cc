#include "agent/worker.h"

namespace epochstore::agent {

Worker::Worker(HostState& host, std::unique_ptr<SystemRuntime> runtime)
    : host_(host),
      runtime_(std::move(runtime)),
      context_(*runtime_, host.config.get_cluster_definition(),
               {.unreachable_timeout = host.unreachable_timeout}, nullptr,
               std::bind_front(&Worker::handle_batch_done, this)) {
  handle_tick();
  thread_.emplace([this] { EPOCHSTORE_CHECK(runtime_->run().is_ok()); });
}

void Worker::add_process(ScopedDescriptor socket) {
  ++process_count_;
  ++host_.get_counters().process_count;
  runtime_->post([this, socket = std::move(socket)]() mutable {
    accepted_sockets_.push_back(std::move(socket));
    if (accepted_sockets_.size() == 1) tasks_.spawn(open_sessions());
  });
}

// Until the map is loaded, a process gets no answer. It then continues without this agent, so an
// outage of the coordinators does not stop its reads.
Task<> Worker::open_sessions() {
  constexpr int kMapTimeoutFactor = 2;
  const Status status =
      co_await context_.monitor.load_map(kMapTimeoutFactor * context_.cluster.settings.lag_timeout);
  for (ScopedDescriptor& socket : std::exchange(accepted_sockets_, {})) {
    const uint64_t id = next_session_id_++;
    std::unique_ptr<ProcessSession>& session = sessions_[id];
    session = std::make_unique<ProcessSession>(host_, *runtime_, context_, id,
                                               std::bind_front(&Worker::queue_batch, this));
    const auto on_close = [this, id](const Status& /*reason*/) { close_session(id); };
    if (!status.is_ok() || !session->open_channel(std::move(socket), on_close).is_ok()) {
      close_session(id);
    }
  }
}

void Worker::close_session(uint64_t id) {
  sessions_.erase(id);
  --process_count_;
  --host_.get_counters().process_count;
}

// The batches of all processes that are ready now share frames.
void Worker::queue_batch(client::OutgoingBatch batch) {
  // A writer's heartbeats keep the list of suspected servers current.
  if (pending_batch_count_++ == 0) context_.monitor.set_lease_timeout(Duration::max());
  queued_batches_.push_back(std::move(batch));
  if (queued_batches_.size() > 1) return;
  send_timer_ = runtime_->start_timer(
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
  tick_timer_ = runtime_->start_timer(context_.cluster.settings.heartbeat_interval,
                                      [this] { handle_tick(); });
}

}  // namespace epochstore::agent
