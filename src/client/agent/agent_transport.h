#pragma once

#include <map>
#include <memory>
#include <span>

#include "client/agent/agent_connection.h"
#include "client/agent/agent_reads.h"
#include "client/session/cluster_monitor.h"
#include "client/transport/server_transport.h"

namespace epochstore::client {

// The transport through the host's agent, which uses `fallback` while the process has none. If the
// agent fails, it repeats the outstanding work. Batches and reads are idempotent, so it does not
// matter what that agent has sent or still sends.
class AgentTransport final : public ServerTransport {
 public:
  AgentTransport(Runtime& runtime, AgentConnection& agent, const ClusterMonitor& monitor,
                 ServerTransport& fallback, BatchHandler on_batch_done);

  void send_batches(std::vector<OutgoingBatch> batches) override;
  void start_read(std::shared_ptr<ReadCall> call) override;
  void call_server(ServerId server, wire::Message request, wire::Message::BodyCase expected,
                   Callback<Response> on_response) override;
  Task<CatalogListing> list_catalog(CatalogVersion version) override;
  bool is_bypassed(ServerId server) override;
  Task<Metrics::Values> collect_metrics() override;

 private:
  // The batches of one message. Those that are done are empty.
  struct SentBatches {
    std::vector<OutgoingBatch> batches;
    size_t pending_count = 0;
  };

  // Sends a prefix of `batches`, and returns its length.
  size_t send_message(std::span<OutgoingBatch> batches);
  void complete_batch(uint64_t id, const Status& status);
  // Returns whether the process has an agent, which then has a cluster map.
  bool try_use_agent();
  Task<AgentConnection::CallResult> call_agent(wire::AgentMessage::Call request);
  void handle_message(const wire::AgentMessage& message, const BufferList& buffers);
  void report_closed_epochs();
  void handle_failure();

  Runtime& runtime_;
  AgentConnection& agent_;
  const ClusterMonitor& monitor_;
  ServerTransport& fallback_;
  const BatchHandler on_batch_done_;

  // These belong to the current agent.
  uint32_t sent_group_count_ = 0;  // Of the last map that this agent has got from the process.
  uint64_t next_batch_id_ = 1;
  std::map<uint64_t, SentBatches> batches_;          // By the id of the first.
  std::vector<std::shared_ptr<BatchEpoch>> epochs_;  // Those of `batches_` that are open.
  std::vector<uint32_t> bypassed_servers_;
  AgentReads reads_{runtime_, agent_};
};

}  // namespace epochstore::client
