#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>

#include "client/client_core.h"
#include "client/session/caller_state.h"
#include "epochstore/client.h"
#include "runtime/network/credentials.h"
#include "runtime/thread.h"

// The threaded layer: it runs the core's event loop on a thread, and the core's tasks as blocking
// calls.
namespace epochstore {

namespace client {
class CommitWatch;

inline constexpr Duration kInterruptPollInterval = std::chrono::milliseconds(50);

// The takeover of a checkpointer. It has fenced every lower generation, and decided every lower
// epoch.
struct Launch {
  uint64_t container_id = 0;
  uint64_t owner_generation = 0;
  EpochNumber first_epoch = 0;
};

// While `*flag` is true, the calling thread behaves as if ClientOptions::should_interrupt returned
// true, and such a result sets `*flag`. One signal thus interrupts all threads that share the flag.
class InterruptScope {
 public:
  explicit InterruptScope(std::atomic<bool>* flag);
  InterruptScope(const InterruptScope&) = delete;
  InterruptScope& operator=(const InterruptScope&) = delete;
  ~InterruptScope();

 private:
  std::atomic<bool>* outer_flag_;
};

// States that the library has started the calling thread, which therefore never calls
// ClientOptions::should_interrupt. Only the flag of an InterruptScope interrupts it.
void mark_background_thread();
}  // namespace client

// Takes `object` without ever running its destructor.
template <typename T>
void leak_object(T object) {
  alignas(T) std::byte storage[sizeof(T)];
  new (storage) T(std::move(object));
}

// Shared by all handles of a client. Destroying the last one shuts the library thread down.
struct Client::State {
 public:
  static Result<std::shared_ptr<State>> start(const std::filesystem::path& config_path,
                                              const ClientOptions& options);
  State() = default;
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State();

  client::ClientCore& get_core() const;
  client::Dispatcher& get_dispatcher() const;
  const ClusterId& get_cluster_id() const { return cluster_id_; }
  Task<Result<Metrics::Values>> get_metrics() const;
  // See BacklogBudget.
  void publish_peak_margin() const;

  // In a forked child the library thread does not exist, and its locks may be held.
  bool is_forked() const;
  Status check_process() const;
  // Also fails on the library thread.
  Status check_blocking_call() const;
  // Fails with kInterrupted if ClientOptions::should_interrupt returns true.
  Status check_interrupt() const;
  // Waits for `mutex` as a blocking call does, so it can be interrupted.
  Result<std::unique_lock<std::recursive_timed_mutex>> acquire_lock(
      std::recursive_timed_mutex& mutex) const;

  // Runs `task` on the calling thread, which blocks wherever the task waits for the loop.
  template <typename T>
  T run(Task<T> task) const {
    RETURN_IF_ERROR(check_blocking_call());
    std::optional<T> result;
    TaskScope scope;
    scope.spawn(client::store_result(std::move(task), result));
    return std::move(result).value();
  }

  // Runs `task` on the library thread. The task holds whatever handle keeps this state alive.
  template <typename T>
  Future<T> run_async(Task<T> task, Future<T> future = {}) const {
    if (Status status = check_process(); !status.is_ok()) {
      future.set_value(std::move(status));
    } else {
      spawn(fulfill_future(std::move(task), future));
    }
    return future;
  }

 private:
  class Loop;

  // The task ends first, so that the caller's own handle is the one that shuts the client down.
  template <typename T>
  static Task<> fulfill_future(Task<T> task, Future<T> future) {
    T result = co_await Task<T>(std::move(task));
    future.set_value(std::move(result));
  }

  void spawn(Task<> task) const;

  std::shared_ptr<Loop> loop_;
  std::unique_ptr<Thread> thread_ = std::make_unique<Thread>();
  std::shared_ptr<client::BacklogBudget> backlog_budget_;  // Can be null.
  uint64_t fork_count_ = 0;
  ClusterId cluster_id_{};
};

struct Container::State {
  std::shared_ptr<Client::State> client;
  client::ContainerClient container;
};

// A core object with the client that it needs. In a forked child it leaks the object, whose
// destructor would act for the parent.
template <typename Pointer>
struct OwnedByClient {
  OwnedByClient(std::shared_ptr<Client::State> owner, Pointer pointer)
      : client(std::move(owner)), object(std::move(pointer)) {}
  OwnedByClient(const OwnedByClient&) = delete;
  OwnedByClient& operator=(const OwnedByClient&) = delete;
  ~OwnedByClient() {
    if (client->is_forked()) leak_object(std::move(object));
  }

  std::shared_ptr<Client::State> client;
  Pointer object;
};

struct Epoch::State : OwnedByClient<std::unique_ptr<client::RankWriter>>,
                      std::enable_shared_from_this<State> {
  using OwnedByClient::OwnedByClient;
  using CollectiveStep = std::function<Status(const Communicator&)>;

  // Runs a task of the RankWriter, which allows only one at a time.
  template <typename T>
  T run_update(Task<T> task) {
    const auto lock = client->acquire_lock(mutex);
    RETURN_IF_ERROR(lock);
    RETURN_IF_ERROR(check_no_update());
    if (background_end) return make_finished_error();
    is_updating = true;
    const absl::Cleanup end_update = [this] { is_updating = false; };
    return client->run(std::move(task));
  }
  Status check_no_update() const;
  Status make_finished_error() const;
  // As in RankWriter, whose finish() follows the `deferred_updates`. Both require `mutex`.
  void finish();
  void abandon();
  // Requires that the rank has finished or aborted.
  Result<CommitResult> wait_for_outcome();

  // Runs a step with the communicator of a Checkpoint. Empty for any other epoch.
  std::function<Status(const CollectiveStep&)> run_collective_step;

  // Guards `object` and the fields below. It is recursive because should_interrupt can run a signal
  // handler, which can call the epoch again.
  std::recursive_timed_mutex mutex;
  bool is_updating = false;
  bool has_files = false;  // The rank has added some.
  // finish() hands `object` to a thread that runs these, and destroys them after the decision.
  std::vector<std::function<Status()>> deferred_updates;
  std::optional<Future<Status>> background_end;       // Of that thread.
  std::shared_ptr<client::CommitWatch> commit_watch;  // Set by commit_async().
};

struct Snapshot::State : OwnedByClient<std::shared_ptr<client::SnapshotReader>> {
  using OwnedByClient::OwnedByClient;

  std::optional<client::Launch> launch;  // That of Checkpointer::open_restart().
};

}  // namespace epochstore
