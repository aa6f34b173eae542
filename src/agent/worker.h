#pragma once

#include <atomic>
#include <map>
#include <memory>

#include "agent/process_session.h"
#include "client/agent/agent_options.h"
#include "runtime/thread.h"

namespace epochstore::agent {

// One thread of the agent: a client core that joins no epoch and holds no pin, and the sessions of
// the processes that send and read through it.
class Worker {
 public:
  Worker(HostState& host, std::unique_ptr<SystemRuntime> runtime);
  ~Worker() { runtime_->stop(); }

  // These two are thread-safe.
  void add_process(ScopedDescriptor socket);
  uint32_t get_process_count() const { return process_count_; }

 private:
  Task<> open_sessions();
  void close_session(uint64_t id);
  void queue_batch(client::OutgoingBatch batch);
  void handle_batch_done(const client::OutgoingBatch& batch, const Status& status);
  void handle_tick();

  HostState& host_;
  std::atomic<uint32_t> process_count_ = 0;
  std::unique_ptr<SystemRuntime> runtime_;
  client::Context context_;
  std::vector<ScopedDescriptor> accepted_sockets_;  // They wait for the cluster map.
  std::map<uint64_t, std::unique_ptr<ProcessSession>> sessions_;
  uint64_t next_session_id_ = 1;
  std::vector<client::OutgoingBatch> queued_batches_;
  size_t pending_batch_count_ = 0;
  std::unique_ptr<Timer> send_timer_;
  std::unique_ptr<Timer> tick_timer_;
  TaskScope tasks_;
  std::optional<Thread> thread_;
};

}  // namespace epochstore::agent
