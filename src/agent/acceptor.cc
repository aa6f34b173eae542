#include "agent/acceptor.h"

#include <sys/socket.h>

#include <algorithm>
#include <span>

#include "client/agent/local_socket.h"
#include "client/agent/socket_channel.h"

namespace epochstore::agent {
namespace {

constexpr Duration kIdleTimeout = std::chrono::milliseconds(500);
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(10);
// Sizes the agent if the coordinators do not answer in time.
constexpr size_t kAssumedServerCount = 1200;

}  // namespace

Result<std::unique_ptr<SystemRuntime>> create_agent_runtime(const AcceptorOptions& options,
                                                            uint64_t max_socket_count,
                                                            size_t transfer_thread_count) {
  return SystemRuntime::create({.credentials = options.credentials,
                                .log_name = "epochstore-agent",
                                .is_library = true,
                                .max_socket_count = max_socket_count,
                                .credential_loader = options.credential_loader,
                                .max_transfer_thread_count = transfer_thread_count});
}

// Each thread can have its own server connections, so the server count limits the thread count.
Acceptor::Acceptor(SystemRuntime& runtime, ScopedDescriptor listener, AcceptorOptions options)
    : runtime_(runtime),
      listener_(std::move(listener)),
      options_(std::move(options)),
      relay_(runtime, options_.worker.cluster) {
  wire::Message request;
  request.mutable_get_cluster_map()->set_should_pack_groups(true);
  const auto on_map = [this](const Response& response) {
    start_accepting(response.is_ok()
                        ? static_cast<size_t>(response->message.cluster_map().servers_size())
                        : kAssumedServerCount);
  };
  relay_.add_call(relay_.allocate_call_id(),
                  {.request = std::move(request), .on_response = on_map});
  accept_timer_ = runtime_.start_timer(options_.worker.cluster.settings.suspect_timeout,
                                       [this] { start_accepting(kAssumedServerCount); });
}

// A process that connects from now on starts another agent.
Acceptor::~Acceptor() {
  if (thread_count_ != 0) runtime_.get_event_loop().remove_handler(listener_.get());
  listener_ = ScopedDescriptor();
  for (const auto& worker : workers_) worker->stop_thread();
}

void Acceptor::start_accepting(size_t server_count) {
  if (thread_count_ != 0) return;
  thread_count_ = options_.limits.limit_thread_count(options_.max_thread_count, server_count);
  group_.emplace(WorkerGroup::choose_sender_count(server_count, thread_count_));
  runtime_.get_event_loop().set_handler(listener_.get(), EPOLLIN, *this);
  start_idle_timer();
}

void Acceptor::handle_events(uint32_t /*epoll_events*/) {
  ScopedDescriptor socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK));
  if (!socket.is_open()) {
    // The listener stays readable, so waiting on it would spin.
    runtime_.get_event_loop().set_handler(listener_.get(), 0, *this);
    accept_timer_ = runtime_.start_timer(kAcceptRetryDelay, [this] {
      runtime_.get_event_loop().set_handler(listener_.get(), EPOLLIN, *this);
    });
    return;
  }
  const Result<pid_t> pid = client::authenticate_peer(socket.get());
  if (!pid.is_ok()) return;
  const Result<WorkerThread*> worker = choose_worker();
  if (!worker.is_ok()) return client::SocketChannel::send_refusal(socket.get(), worker.status());
  (*worker)->add_process(std::move(socket), *pid);
  start_idle_timer();
}

Result<WorkerThread*> Acceptor::choose_worker() {
  const client::AgentLimits& limits = options_.limits;
  if (count_processes() >= limits.get_max_process_count()) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the agent's `ulimit -n` of {} allows only {} processes",
                      limits.descriptor_count, limits.get_max_process_count());
  }
  // Only the last worker can lack its thread.
  if (workers_.empty() ||
      (workers_.size() < thread_count_ && workers_.back()->ensure_thread().is_ok())) {
    auto runtime = create_agent_runtime(options_, limits.get_max_socket_count(thread_count_),
                                        count_transfer_threads(workers_.size()));
    RETURN_IF_ERROR(runtime);
    workers_.push_back(std::make_unique<WorkerThread>(*std::move(runtime), options_.worker, relay_,
                                                      runtime_, limits.get_response_pool_bytes(),
                                                      budget_table_, *group_));
  }
  const Status status = workers_.back()->ensure_thread();
  const auto running_workers =
      std::span(workers_).first(workers_.size() - (status.is_ok() ? 0 : 1));
  if (running_workers.empty()) return status;
  return std::ranges::min_element(running_workers, {}, &WorkerThread::get_process_count)->get();
}

// The senders get twice their share of the threads, since their processes may write unequally.
size_t Acceptor::count_transfer_threads(size_t worker_index) const {
  const uint32_t sender_count = group_->get_sender_count();
  if (worker_index >= sender_count || thread_count_ == 1) return 0;
  return std::min(thread_count_, 2 * thread_count_ / sender_count);
}

uint32_t Acceptor::count_processes() const {
  uint32_t count = 0;
  for (const auto& worker : workers_) count += worker->get_process_count();
  return count;
}

void Acceptor::start_idle_timer() {
  idle_timer_ = runtime_.start_timer(kIdleTimeout, [this] {
    if (count_processes() == 0) return runtime_.stop();
    start_idle_timer();
  });
}

}  // namespace epochstore::agent
