#pragma once

#include <map>
#include <memory>

#include "agent/process_reads.h"
#include "agent/relay_client.h"
#include "client/agent/local_channel.h"
#include "client/cluster/cluster_context.h"

namespace epochstore::agent {

// What the sessions of one Worker share.
struct SessionContext {
  client::ClusterContext& cluster;
  RelayClient& relay;
  std::string token;
  uint32_t pid = 0;
  Callback<client::OutgoingBatch> on_batch;
  std::function<Task<Metrics::Values>()> collect_metrics;  // Of the whole agent.
};

// The agent's side of one process's AgentConnection. Its end drops the process's unsent batches and
// requests, and aborts nothing: the process may be alive, and sends them again.
class ProcessSession {
 public:
  // The batches that it passes to `on_batch` have `id` as the `process_id` of their epoch.
  ProcessSession(SessionContext& shared, uint64_t id, std::unique_ptr<client::LocalChannel> channel,
                 Callback<Status> on_close);
  ProcessSession(const ProcessSession&) = delete;
  ProcessSession& operator=(const ProcessSession&) = delete;
  ~ProcessSession();

  void handle_batch_done(const client::OutgoingBatch& batch, const Status& status);
  void set_bypassed_servers(const std::vector<uint32_t>& servers);

 private:
  Status handle_message(wire::AgentMessage& message, const BufferList& buffers);
  Status handle_hello(const wire::AgentMessage& message);
  Status accept_batches(const wire::AgentMessage::Batches& batches, const BufferList& buffers);
  void send_batch_results();
  void relay_call(wire::AgentMessage::Call& call);
  void report_disconnection();
  void cancel_relayed_call(uint64_t id);
  void send_call_result(uint64_t id, Response response);
  Task<> serve_call(wire::AgentMessage::Call call);
  Task<Response> call_server(wire::AgentMessage::Call& call);
  Task<Response> list_catalog(const wire::AgentMessage::ListCatalog& request);
  Task<Response> collect_metrics() const;

  SessionContext& shared_;
  Runtime& runtime_;
  client::ClusterContext& context_;
  const uint64_t id_;
  const std::unique_ptr<client::LocalChannel> channel_;
  bool is_authenticated_ = false;

  // By container and epoch, while they have pending batches.
  std::map<std::pair<uint64_t, EpochNumber>, std::shared_ptr<client::BatchEpoch>> epochs_;
  std::vector<uint64_t> delivered_ids_;
  size_t delivered_bytes_ = 0;
  std::unique_ptr<Timer> result_timer_;
  Time result_time_ = runtime_.get_time();

  uint64_t client_id_ = 0;  // Set by its first request to the coordinators.
  bool has_called_server_ = false;
  std::vector<uint32_t> bypassed_servers_;                 // As last sent.
  std::map<uint64_t, RelayClient::CallId> relayed_calls_;  // By the process's id.
  std::vector<std::string> coordinator_addresses_;         // As the process knows them.
  ProcessReads reads_{context_, id_, *channel_};
  TaskScope tasks_;
};

}  // namespace epochstore::agent
