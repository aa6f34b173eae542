#pragma once

#include <map>
#include <memory>

#include "agent/host_state.h"
#include "client/agent/local_channel.h"
#include "client/context.h"

namespace epochstore::agent {

// The agent's side of one process's AgentTransport. Its end drops the process's unsent batches, and
// tells the coordinators nothing: the process may be alive, and sends them again.
class ProcessSession final : private EventHandler {
 public:
  // The batches that it passes to `on_batch` have `id` as the `process_id` of their epoch.
  ProcessSession(HostState& host, SystemRuntime& runtime, client::Context& context, uint64_t id,
                 Callback<client::OutgoingBatch> on_batch)
      : host_(host),
        runtime_(runtime),
        context_(context),
        id_(id),
        on_batch_(std::move(on_batch)) {}
  ~ProcessSession() override;

  Status open_channel(ScopedDescriptor socket, Callback<Status> on_close);
  void handle_batch_done(const client::OutgoingBatch& batch, const Status& status);
  void set_bypassed_servers(const std::vector<uint32_t>& servers);

 private:
  void handle_events(uint32_t epoll_events) override;
  Status handle_message(wire::AgentMessage& message, BufferList buffers);
  Status handle_hello(const wire::AgentMessage& message);
  Status accept_batches(const wire::AgentMessage::Batches& batches, BufferList buffers);
  void send_batch_results();
  Task<> serve_call(wire::AgentMessage::Call call);
  Task<Response> call_server(wire::AgentMessage::Call& call);
  Task<Response> list_catalog(const wire::AgentMessage::ListCatalog& request);
  Envelope get_metrics() const;

  HostState& host_;
  SystemRuntime& runtime_;
  client::Context& context_;
  const uint64_t id_;
  Callback<client::OutgoingBatch> on_batch_;
  std::unique_ptr<client::LocalChannel> channel_;
  ScopedDescriptor pidfd_;  // A forked child can keep the socket open after the process's exit.
  std::optional<uint32_t> budget_slot_;  // Set by the hello.

  // By container and epoch, while they have pending batches.
  std::map<std::pair<uint64_t, EpochNumber>, std::shared_ptr<client::BatchEpoch>> epochs_;
  std::vector<uint64_t> delivered_ids_;
  size_t delivered_bytes_ = 0;
  std::unique_ptr<Timer> result_timer_;

  bool has_called_server_ = false;
  std::vector<uint32_t> bypassed_servers_;  // As last sent.
  TaskScope tasks_;
};

}  // namespace epochstore::agent
