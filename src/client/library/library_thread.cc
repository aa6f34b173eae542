#include "client/library/library_thread.h"

#include <pthread.h>

#include <condition_variable>
#include <mutex>
#include <thread>

#include "client/agent/socket_connector.h"
#include "client/host/backlog_budget.h"
#include "client/host/process_identity.h"
#include "client/session/validation.h"
#include "common/memory_reserve.h"
#include "common/mutex.h"
#include "config/config.h"
#include "protocol/process_liveness.h"
#include "runtime/system_runtime.h"

namespace epochstore {
namespace {

using client::kInterruptPollInterval;

constexpr size_t kMinWriteBufferBytes = size_t{64} << 10;

thread_local std::atomic<bool>* interrupt_flag = nullptr;
thread_local bool is_background_thread = false;

std::atomic<uint64_t> process_fork_count = 0;
// At load time, because a child could inherit the lock of a local static's initialization.
[[maybe_unused]] const int fork_registration =
    ::pthread_atfork(nullptr, nullptr, [] { ++process_fork_count; });

// Cheaper than getpid() on every call.
uint64_t get_fork_count() { return process_fork_count.load(std::memory_order_relaxed); }

Status validate_options(const ClientOptions& options) {
  if (options.write_buffer_bytes && *options.write_buffer_bytes < kMinWriteBufferBytes) {
    return make_error(ErrorCode::kInvalidArgument, "write_buffer_bytes is {}; the minimum is {}",
                      *options.write_buffer_bytes, kMinWriteBufferBytes);
  }
  RETURN_IF_ERROR(client::validate_timeout("unreachable_timeout", options.unreachable_timeout));
  return client::validate_timeout("connect_timeout", options.connect_timeout);
}

Status make_interrupt_error() { return {ErrorCode::kInterrupted, "the call was interrupted"}; }

// A task on the loop for which another thread waits.
class BlockingCall : public std::enable_shared_from_this<BlockingCall> {
 public:
  // These two run on the loop.
  void start(Task<> task) { scope_.emplace().spawn(run_task(shared_from_this(), std::move(task))); }
  void cancel() {
    scope_.reset();
    set_result(make_interrupt_error());
  }

  // Returns nothing if the task still runs at `deadline`.
  std::optional<Status> wait_until(std::optional<Time> deadline) {
    MutexLock lock(mutex_);
    const auto has_ended = [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
      return result_.has_value();
    };
    if (deadline) {
      on_end_.wait_until(lock.get_native_lock(), *deadline, has_ended);
    } else {
      on_end_.wait(lock.get_native_lock(), has_ended);
    }
    return result_;
  }

 private:
  static Task<> run_task(std::shared_ptr<BlockingCall> call, Task<> task) {
    // The temporary is destroyed before the waiting thread continues.
    co_await Task<>(std::move(task));
    call->set_result({});
  }

  void set_result(Status result) {
    MutexLock lock(mutex_);
    if (!result_) result_ = std::move(result);
    lock.unlock();
    on_end_.notify_one();
  }

  Mutex mutex_;
  std::condition_variable on_end_;
  std::optional<Status> result_ ABSL_GUARDED_BY(mutex_);
  std::optional<TaskScope> scope_;
};

}  // namespace

client::InterruptScope::InterruptScope(std::atomic<bool>* flag)
    : outer_flag_(std::exchange(interrupt_flag, flag)) {}

client::InterruptScope::~InterruptScope() { interrupt_flag = outer_flag_; }

void client::mark_background_thread() { is_background_thread = true; }

class Client::State::Loop : public client::Dispatcher {
 public:
  Loop(std::unique_ptr<SystemRuntime> runtime, const Config& config, const ClientOptions& options,
       client::CoreOptions core_options)
      : runtime_(std::move(runtime)),
        options_(options),
        direct_dispatcher_(*runtime_),
        core_(*runtime_, config.get_cluster_definition(), std::move(core_options), this) {}

  client::ClientCore& get_core() { return core_; }
  bool is_current_thread() const { return std::this_thread::get_id() == thread_id_; }
  bool should_interrupt() const {
    if (interrupt_flag != nullptr && *interrupt_flag) return true;
    if (is_background_thread || !options_.should_interrupt) return false;
    if (!options_.should_interrupt()) return false;
    if (interrupt_flag != nullptr) *interrupt_flag = true;
    return true;
  }

  void run_until_shutdown() {
    thread_id_ = std::this_thread::get_id();
    client::mark_background_thread();
    ::pthread_setname_np(::pthread_self(), "epochstore");
    const Status status = runtime_->run();
    // Callers would wait forever for a loop that has failed.
    if (!status.is_ok()) abort_on_missing_value(status);
  }

  void spawn(Task<> task) {
    post([this, task = std::move(task)]() mutable { tasks_.spawn(std::move(task)); });
  }

  Task<> shut_down() {
    const Status status = co_await get_core().wait_for_cleanup(options_.connect_timeout);
    if (!status.is_ok()) runtime_->log(LogLevel::kWarning, "{}", status.message());
    runtime_->stop();
  }

  void post(Callback<> callback) override { runtime_->post(std::move(callback)); }

  Task<Status> run(Task<> task) override {
    if (is_current_thread()) co_return co_await direct_dispatcher_.run(std::move(task));
    co_return run_blocking(std::move(task));
  }

 private:
  Status run_blocking(Task<> task) {
    const auto call = std::make_shared<BlockingCall>();
    post([call, task = std::move(task)]() mutable { call->start(std::move(task)); });
    // Per thread, so that a long call that consists of many short waits is polled too.
    thread_local Time poll_time;
    while (options_.should_interrupt) {
      if (const Time now = std::chrono::steady_clock::now(); now >= poll_time) {
        poll_time = now + kInterruptPollInterval;
        if (should_interrupt()) {
          post([call] { call->cancel(); });
          break;
        }
      }
      if (std::optional<Status> result = call->wait_until(poll_time)) return *std::move(result);
    }
    return call->wait_until(std::nullopt).value();
  }

  std::unique_ptr<SystemRuntime> runtime_;
  const ClientOptions options_;
  std::atomic<std::thread::id> thread_id_;
  client::DirectDispatcher direct_dispatcher_;
  client::ClientCore core_;
  TaskScope tasks_;
};

Result<std::shared_ptr<Client::State>> Client::State::start(
    const std::filesystem::path& config_path, const ClientOptions& options) {
  RETURN_IF_ERROR(validate_options(options));
  enable_memory_reserve();
  RETURN_IF_ERROR(check_memory_reserve());
  const Result<Config> config = load_config(config_path);
  RETURN_IF_ERROR(config);
  auto runtime = SystemRuntime::create({.credentials = config->credentials,
                                        .log_name = "epochstore",
                                        .is_library = true,
                                        .credential_loader = make_credential_loader(*config)});
  RETURN_IF_ERROR(runtime);
  client::CoreOptions core_options{.unreachable_timeout = options.unreachable_timeout,
                                   .process = client::get_process_identity(),
                                   .is_proven_dead = is_proven_dead};
  if (options.write_buffer_bytes) {
    core_options.write_buffer_bytes = *options.write_buffer_bytes;
  } else {
    core_options.backlog_budget = client::create_backlog_budget(client::read_job_environment());
  }
  core_options.prunes_pins = options.prunes_pins;
  core_options.cluster_id = config->credentials.cluster_id;
  RETURN_IF_ERROR(client::configure_agent(**runtime, *config, core_options));

  auto state = std::make_shared<State>();
  state->backlog_budget_ = core_options.backlog_budget;
  state->fork_count_ = get_fork_count();
  state->cluster_id_ = config->credentials.cluster_id;
  state->loop_ =
      std::make_shared<Loop>(*std::move(runtime), *config, options, std::move(core_options));
  RETURN_IF_ERROR(state->thread_->start([loop = state->loop_] { loop->run_until_shutdown(); }));
  RETURN_IF_ERROR(state->run(state->get_core().connect(options.connect_timeout)));
  return state;
}

Client::State::~State() {
  if (is_forked()) {
    leak_object(std::move(loop_));
    leak_object(std::move(thread_));
    leak_object(std::move(backlog_budget_));
    return;
  }
  if (!thread_->is_started()) return;
  loop_->spawn(loop_->shut_down());
  if (loop_->is_current_thread()) {
    thread_->detach();
  } else {
    thread_.reset();
  }
}

client::ClientCore& Client::State::get_core() const { return loop_->get_core(); }

client::Dispatcher& Client::State::get_dispatcher() const { return *loop_; }

Task<Result<Metrics::Values>> Client::State::get_metrics() const {
  return get_core().get_metrics();
}

void Client::State::publish_peak_margin() const {
  if (backlog_budget_) backlog_budget_->publish_peak_margin();
}

bool Client::State::is_forked() const { return fork_count_ != get_fork_count(); }

Status Client::State::check_process() const {
  if (!is_forked()) return {};
  return {ErrorCode::kInvalidArgument,
          "this client was created before fork(); connect again in the child process"};
}

Status Client::State::check_blocking_call() const {
  RETURN_IF_ERROR(check_process());
  if (!loop_->is_current_thread()) return {};
  return {ErrorCode::kInvalidArgument, "a blocking call was made from a future's callback"};
}

Status Client::State::check_interrupt() const {
  return loop_->should_interrupt() ? make_interrupt_error() : Status();
}

Result<std::unique_lock<std::recursive_timed_mutex>> Client::State::acquire_lock(
    std::recursive_timed_mutex& mutex) const {
  RETURN_IF_ERROR(check_process());
  std::unique_lock lock(mutex, std::try_to_lock);
  while (!lock && !lock.try_lock_until(std::chrono::system_clock::now() + kInterruptPollInterval)) {
    RETURN_IF_ERROR(check_interrupt());
  }
  return lock;
}

void Client::State::spawn(Task<> task) const { loop_->spawn(std::move(task)); }

}  // namespace epochstore
