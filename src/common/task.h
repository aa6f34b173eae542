#pragma once

#include <absl/functional/any_invocable.h>

#include <coroutine>
#include <cstdlib>
#include <list>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "epochstore/status.h"

// Coroutines for one event loop; nothing here is thread-safe. A coroutine takes its parameters by
// value unless the caller awaits it in the same expression, and is never a capturing lambda.
namespace epochstore {

template <typename... Arguments>
using Callback = absl::AnyInvocable<void(Arguments...)>;

namespace task_internal {

template <typename T>
struct ReturnSlot {
  std::optional<T> value;
  void return_value(T result) { value.emplace(std::move(result)); }
  T take_value() { return std::move(*value); }
};

template <>
struct ReturnSlot<void> {
  void return_void() {}
  void take_value() {}
};

template <typename T>
class AllAwaiter;

}  // namespace task_internal

// A coroutine that starts when it is awaited or spawned. Destroying it cancels it.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_internal::ReturnSlot<T> {
    std::coroutine_handle<> continuation;
    size_t* sibling_count = nullptr;  // Unfinished tasks of the same wait_for_all().

    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        promise_type& promise = self.promise();
        if (promise.sibling_count && --*promise.sibling_count != 0) return std::noop_coroutine();
        return promise.continuation;
      }
    };
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> continuation) {
    handle_.promise().continuation = continuation;
    return handle_;
  }
  T await_resume() { return handle_.promise().take_value(); }

 private:
  friend class task_internal::AllAwaiter<T>;
  using Handle = std::coroutine_handle<promise_type>;
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// Owns running tasks and cancels them on destruction, so declare it after the members they use.
// A task must not destroy the scope that owns it.
class TaskScope {
 public:
  TaskScope() = default;
  TaskScope(const TaskScope&) = delete;
  TaskScope& operator=(const TaskScope&) = delete;
  ~TaskScope() {
    while (!roots_.empty()) roots_.back().destroy();
  }

  // Runs `task` until its first suspension.
  void spawn(Task<> task) { run_root(*this, std::move(task)); }

  template <typename T, typename Function>
  void spawn(Task<T> task, Function on_result) {
    spawn(forward_result(std::move(task), std::move(on_result)));
  }

  size_t get_task_count() const { return roots_.size(); }

 private:
  struct Root {
    struct promise_type {
      TaskScope& scope;
      std::list<std::coroutine_handle<>>::iterator position;

      promise_type(TaskScope& owner, Task<>& /*task*/)
          : scope(owner),
            position(owner.roots_.insert(
                owner.roots_.end(), std::coroutine_handle<promise_type>::from_promise(*this))) {}
      ~promise_type() { scope.roots_.erase(position); }
      Root get_return_object() { return {}; }
      std::suspend_never initial_suspend() { return {}; }
      std::suspend_never final_suspend() noexcept { return {}; }
      void return_void() {}
      void unhandled_exception() { std::terminate(); }
    };
  };

  static Root run_root(TaskScope& /*scope*/, Task<> task) { co_await task; }

  template <typename T, typename Function>
  static Task<> forward_result(Task<T> task, Function on_result) {
    on_result(co_await task);
  }

  std::list<std::coroutine_handle<>> roots_;
};

// Bridges a callback to one awaiting coroutine. The callback may run before the co_await, or
// after the Completion was destroyed with its cancelled coroutine. It resumes the coroutine before
// it returns, so its caller must first restore its own invariants, and may have been destroyed
// afterwards. Where that is impractical, call it from a timer with a zero delay.
template <typename T>
class [[nodiscard]] Completion {
 public:
  Completion() = default;
  Completion(Completion&&) noexcept = default;
  Completion& operator=(Completion&&) noexcept = default;
  ~Completion() {
    if (state_) state_->waiter = {};
  }

  // The result is copyable; its first call resumes the waiter, and later ones are ignored.
  auto make_callback() {
    return [shared_state = state_](T value) {
      const std::shared_ptr<State> state = shared_state;
      if (state->value) return;
      state->value.emplace(std::move(value));
      if (state->waiter) std::exchange(state->waiter, {}).resume();
    };
  }

  bool await_ready() const { return state_->value.has_value(); }
  void await_suspend(std::coroutine_handle<> waiter) { state_->waiter = waiter; }
  T await_resume() { return std::move(*state_->value); }

 private:
  struct State {
    std::optional<T> value;
    std::coroutine_handle<> waiter;
  };
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// A condition variable for coroutines: `while (!condition) co_await notifier.wait();`
class Notifier {
 public:
  Completion<bool> wait() {
    Completion<bool> completion;
    waiters_.emplace_back(completion.make_callback());
    return completion;
  }

  // Resumes the current waiters before it returns.
  void notify_all() {
    for (auto& waiter : std::exchange(waiters_, {})) waiter(true);
  }

 private:
  std::vector<Callback<bool>> waiters_;
};

namespace task_internal {

// The last child to finish transfers control to the parent from its final suspension point, so the
// parent may destroy every child.
template <typename T>
class AllAwaiter {
 public:
  explicit AllAwaiter(std::vector<Task<T>>& tasks) : tasks_(tasks) {}

  bool await_ready() const { return tasks_.empty(); }
  bool await_suspend(std::coroutine_handle<> parent) {
    remaining_count_ = tasks_.size() + 1;
    for (Task<T>& task : tasks_) {
      task.handle_.promise().sibling_count = &remaining_count_;
      task.await_suspend(parent).resume();
    }
    return --remaining_count_ != 0;
  }
  void await_resume() {}

 private:
  std::vector<Task<T>>& tasks_;
  size_t remaining_count_ = 0;
};

}  // namespace task_internal

// Runs `tasks` concurrently and returns their results in order.
template <typename T>
Task<std::vector<T>> wait_for_all(std::vector<Task<T>> tasks) {
  co_await task_internal::AllAwaiter<T>(tasks);
  std::vector<T> results;
  results.reserve(tasks.size());
  for (Task<T>& task : tasks) results.push_back(task.await_resume());
  co_return results;
}

// Waits for all of `tasks`, and returns the error of the first one that failed.
inline Task<Status> wait_for_success(std::vector<Task<Status>> tasks) {
  const std::vector<Status> results = co_await wait_for_all(std::move(tasks));
  for (const Status& status : results) {
    if (!status.is_ok()) co_return status;
  }
  co_return Status();
}

inline Task<> wait_for_all(std::vector<Task<>> tasks) {
  co_await task_internal::AllAwaiter<void>(tasks);
}

}  // namespace epochstore
