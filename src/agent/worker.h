#pragma once

#include <map>
#include <memory>

#include "agent/process_session.h"

namespace epochstore::agent {

struct WorkerOptions {
  ClusterDefinition cluster;
  Duration unreachable_timeout{};
  std::string token;  // See client::AgentConnector.
  uint32_t pid = 0;
};

// One thread of the agent: its server connections, and the sessions of the processes that use them.
// It joins no epoch and holds no pin. Used on the loop only.
class Worker {
 public:
  // `on_process_end` runs once for each add_process().
  Worker(Runtime& runtime, const WorkerOptions& options, std::unique_ptr<RelayClient> relay,
         Callback<> on_process_end);

  void add_process(std::unique_ptr<client::LocalChannel> channel);

 private:
  void queue_batch(client::OutgoingBatch batch);
  void handle_batch_done(const client::OutgoingBatch& batch, const Status& status);
  void handle_tick();

  Runtime& runtime_;
  Callback<> on_process_end_;
  RelayClient& relay_;  // `context_` owns it.
  client::ClusterContext context_;
  SessionContext session_context_;
  std::map<uint64_t, std::unique_ptr<ProcessSession>> sessions_;
  uint64_t next_session_id_ = 1;
  std::vector<client::OutgoingBatch> queued_batches_;
  size_t pending_batch_count_ = 0;
  std::unique_ptr<Timer> send_timer_;
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace epochstore::agent
