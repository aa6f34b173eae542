#include "client/api/commit_watch.h"

#include <pthread.h>
#include <unistd.h>

#include <cstdlib>
#include <mutex>
#include <set>

#include "client/library/library_thread.h"
#include "common/file.h"
#include "common/mutex.h"
#include "protocol/data/catalog.h"

namespace epochstore::client {

struct CommitWatch::State {
  const std::weak_ptr<Client::State> client;
  const std::shared_ptr<RankSession> rank;
  const pid_t pid = ::getpid();
  Future<Status> outcome;  // The first that a future received.
  std::once_flag outcome_flag;
  std::atomic<bool> is_reported = false;  // To the application, or on standard error.

  void print_message(std::string_view text) const {
    std::ignore = write_all(
        STDERR_FILENO,
        fmt::format("epochstore: commit_async() of rank {} in epoch {} of container {} {}\n",
                    rank->rank, rank->epoch->epoch, quote_text(rank->epoch->container->name), text),
        "standard error");
  }

  void report_unobserved_failure() {
    if (!outcome.wait_for({}) || outcome.get().is_ok() || rank->is_outcome_observed ||
        is_reported.exchange(true)) {
      return;
    }
    print_message(fmt::format("failed, and the program did not check its result: {:?}",
                              outcome.get().to_string()));
  }

  void wait_for_outcome() const {
    constexpr auto kNoticeDelay = std::chrono::seconds(10);
    const std::shared_ptr<Client::State> owner = client.lock();
    if (is_reported || (owner && !owner->check_blocking_call().is_ok())) return;
    if (owner) owner->get_core().abort_blocking_epochs(rank);
    if (outcome.wait_for(kNoticeDelay)) return;
    print_message("is undecided; the exit waits for it");
    std::ignore = outcome.get();
  }
};

namespace {

struct Registry {
  Mutex mutex;
  std::set<std::shared_ptr<CommitWatch::State>> watches ABSL_GUARDED_BY(mutex);
};

void report_at_exit();

// It is never destroyed, since handles in static variables use it during exit. A forked child gets
// an empty one: the parent reports its own commits, and another thread may have held the mutex.
Registry& get_registry() {
  static Registry* registry = nullptr;
  static std::once_flag flag;
  std::call_once(flag, [] {
    registry = new Registry();
    ::pthread_atfork(nullptr, nullptr, [] { registry = new Registry(); });
    std::ignore = std::atexit(report_at_exit);
  });
  return *registry;
}

void report_at_exit() {
  Registry& registry = get_registry();
  MutexLock lock(registry.mutex);
  const auto watches = registry.watches;
  lock.unlock();
  for (const auto& watch : watches) {
    watch->wait_for_outcome();
    const MutexLock report_lock(registry.mutex);
    watch->report_unobserved_failure();
  }
}

}  // namespace

CommitWatch::CommitWatch(const std::shared_ptr<Client::State>& client,
                         std::shared_ptr<RankSession> rank)
    : state_(std::make_shared<State>(client, std::move(rank))) {
  Registry& registry = get_registry();
  const MutexLock lock(registry.mutex);
  registry.watches.insert(state_);
}

CommitWatch::~CommitWatch() {
  if (state_->pid != ::getpid()) {
    leak_object(std::move(state_));
    return;
  }
  // Under the lock, so that a concurrent exit() waits for the report.
  Registry& registry = get_registry();
  const MutexLock lock(registry.mutex);
  state_->report_unobserved_failure();
  registry.watches.erase(state_);
}

Future<Result<CommitResult>> CommitWatch::make_future(const std::shared_ptr<CommitWatch>& watch) {
  Future<Result<CommitResult>> future(
      [watch](const Result<CommitResult>& outcome) { watch->observe_outcome(outcome); });
  future.call_when_ready([state = watch->state_](const Result<CommitResult>& outcome) {
    std::call_once(state->outcome_flag, [&] { state->outcome.set_value(outcome.status()); });
  });
  return future;
}

void CommitWatch::observe_outcome(const Result<CommitResult>& outcome) const {
  state_->rank->observe_outcome(outcome);
  state_->is_reported = true;
}

}  // namespace epochstore::client
