#pragma once

#include <map>
#include <memory>

#include "agent/batch_router.h"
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
  // `on_process_end` runs once for each add_process(). `post` reaches the loop of `runtime`.
  Worker(Runtime& runtime, const WorkerOptions& options, std::unique_ptr<RelayClient> relay,
         WorkerGroup& group, Poster post, Callback<> on_process_end);

  // Precedes add_process(), on any thread.
  void join_group() { router_.join_group(); }
  // Returns the id with which the requests of its reads are tagged.
  uint64_t add_process(std::unique_ptr<client::LocalChannel> channel);

 private:
  void handle_batch_done(const client::OutgoingBatch& batch, const Status& status);
  void handle_tick();

  Runtime& runtime_;
  Callback<> on_process_end_;
  RelayClient& relay_;  // `context_` owns it.
  client::ClusterContext context_;
  BatchRouter router_;
  SessionContext session_context_;
  std::map<uint64_t, std::unique_ptr<ProcessSession>> sessions_;
  uint64_t next_session_id_ = 1;
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace epochstore::agent
