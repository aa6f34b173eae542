#pragma once

#include <memory>
#include <optional>
#include <type_traits>
#include <vector>

#include "common/error.h"
#include "common/task.h"
#include "runtime/runtime.h"

namespace epochstore::client {

template <typename T>
Task<> store_result(Task<T> task, std::optional<T>& result) {
  result.emplace(co_await task);
}

// Moves work from a caller to the event loop. The client's operations are coroutines that split,
// copy and hash on the caller's side, and pass only their waits through a Dispatcher. The same code
// therefore runs on application threads, where run() blocks, and in the simulator.
class Dispatcher {
 public:
  virtual ~Dispatcher() = default;

  // Runs `callback` later, on the loop.
  virtual void post(Callback<> callback) = 0;
  // Runs `task` on the loop. Fails with kInterrupted, after cancelling `task`. Either way the task
  // has ended, so it may refer to the caller's variables.
  virtual Task<Status> run(Task<> task) = 0;

  // T is Status or a Result.
  template <typename T>
  Task<T> call(Task<T> task) {
    std::optional<T> result;
    CO_RETURN_IF_ERROR(co_await run(store_result(std::move(task), result)));
    co_return std::move(*result);
  }
};

// For callers that are themselves on the loop.
class DirectDispatcher : public Dispatcher {
 public:
  explicit DirectDispatcher(Runtime& runtime) : runtime_(runtime) {}

  void post(Callback<> callback) override;
  Task<Status> run(Task<> task) override;

 private:
  Runtime& runtime_;
  std::unique_ptr<Timer> timer_;
  std::vector<Callback<>> callbacks_;
};

}  // namespace epochstore::client
