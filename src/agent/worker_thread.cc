#include "agent/worker_thread.h"

#include "client/agent/socket_channel.h"

namespace epochstore::agent {

WorkerThread::WorkerThread(std::unique_ptr<SystemRuntime> runtime, const WorkerOptions& options,
                           CoordinatorRelay& relay, SystemRuntime& relay_runtime,
                           size_t response_pool_bytes, BudgetTableHolder& budget_table,
                           WorkerGroup& group)
    : response_pool_bytes_(response_pool_bytes),
      budget_table_(budget_table),
      runtime_(std::move(runtime)),
      worker_(*runtime_, options,
              std::make_unique<RelayClient>(relay,
                                            std::bind_front(&SystemRuntime::post, &relay_runtime),
                                            std::bind_front(&SystemRuntime::post, runtime_.get())),
              group, std::bind_front(&SystemRuntime::post, runtime_.get()),
              [this] { --process_count_; }) {}

Status WorkerThread::ensure_thread() {
  if (thread_->is_started()) return {};
  RETURN_IF_ERROR(thread_->start([this] { EPOCHSTORE_CHECK(runtime_->run().is_ok()); }));
  worker_.join_group();
  return {};
}

void WorkerThread::stop_thread() {
  runtime_->stop();
  thread_.reset();
}

void WorkerThread::add_process(ScopedDescriptor socket, pid_t pid) {
  ++process_count_;
  runtime_->post(
      [this, socket = std::move(socket), pid]() mutable { open_channel(std::move(socket), pid); });
}

void WorkerThread::open_channel(ScopedDescriptor socket, pid_t pid) {
  auto channel = client::SocketChannel::accept_process(*runtime_, std::move(socket), pid,
                                                       response_pool_bytes_);
  channel->set_attachment_handler([this, &accepted = *channel](ScopedDescriptor table) {
    accepted.set_attachment(budget_table_.exchange_descriptor(std::move(table)));
    return Status();
  });
  client::SocketChannel& accepted = *channel;
  reply_memory_.add_process(worker_.add_process(std::move(channel)), accepted);
}

}  // namespace epochstore::agent
