#include "agent/worker.h"

namespace epochstore::agent {

Worker::Worker(Runtime& runtime, const WorkerOptions& options, std::unique_ptr<RelayClient> relay,
               WorkerGroup& group, Poster post, Callback<> on_process_end)
    : runtime_(runtime),
      on_process_end_(std::move(on_process_end)),
      relay_(*relay),
      context_(runtime, options.cluster, {.unreachable_timeout = options.unreachable_timeout},
               {.on_batch_done = std::bind_front(&BatchRouter::handle_batch_done, &router_)},
               std::move(relay)),
      router_(group, std::move(post), context_, std::bind_front(&Worker::handle_batch_done, this)),
      session_context_{context_,
                       relay_,
                       options.token,
                       options.pid,
                       std::bind_front(&BatchRouter::send_batch, &router_),
                       [this, &group] { return group.collect_metrics(router_.get_index()); }} {
  handle_tick();
}

uint64_t Worker::add_process(std::unique_ptr<client::LocalChannel> channel) {
  runtime_.get_metrics().set_gauge("workers", 1);
  if (router_.get_index() == 0 && next_session_id_ == 1) {
    // Tells which processes see the same metrics. A double holds 53 bits.
    runtime_.get_metrics().set_gauge("instance_id",
                                     static_cast<double>(runtime_.generate_random() >> 11 | 1));
  }
  const uint64_t id = next_session_id_++;
  sessions_[id] = std::make_unique<ProcessSession>(session_context_, id, std::move(channel),
                                                   [this, id](const Status& /*reason*/) {
                                                     sessions_.erase(id);
                                                     on_process_end_();
                                                   });
  return id;
}

void Worker::handle_batch_done(const client::OutgoingBatch& batch, const Status& status) {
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
