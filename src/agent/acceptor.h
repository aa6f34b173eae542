#pragma once

#include <memory>
#include <vector>

#include "agent/worker_thread.h"
#include "client/host/agent_limits.h"
#include "runtime/event_loop.h"

namespace epochstore::agent {

struct AcceptorOptions {
  WorkerOptions worker;
  Credentials credentials;
  CredentialLoader credential_loader;
  client::AgentLimits limits;
  uint32_t max_thread_count = 1;
};

Result<std::unique_ptr<SystemRuntime>> create_agent_runtime(const AcceptorOptions& options,
                                                            uint64_t max_socket_count,
                                                            size_t transfer_thread_count);

// The agent's main thread, which runs the CoordinatorRelay. It gives each process that connects to
// the worker with the fewest, and stops `runtime` once no process is left.
class Acceptor final : private EventHandler {
 public:
  Acceptor(SystemRuntime& runtime, ScopedDescriptor listener, AcceptorOptions options);
  Acceptor(const Acceptor&) = delete;
  Acceptor& operator=(const Acceptor&) = delete;
  ~Acceptor() override;

 private:
  void start_accepting(size_t server_count);
  void handle_events(uint32_t epoll_events) override;
  Result<WorkerThread*> choose_worker();
  size_t count_transfer_threads(size_t worker_index) const;
  uint32_t count_processes() const;
  void start_idle_timer();

  SystemRuntime& runtime_;
  ScopedDescriptor listener_;
  const AcceptorOptions options_;
  uint32_t thread_count_ = 0;  // 0 until the agent accepts processes.
  BudgetTableHolder budget_table_;
  CoordinatorRelay relay_;
  std::optional<WorkerGroup> group_;  // Set with `thread_count_`.
  std::vector<std::unique_ptr<WorkerThread>> workers_;
  std::unique_ptr<Timer> accept_timer_;
  std::unique_ptr<Timer> idle_timer_;
};

}  // namespace epochstore::agent
