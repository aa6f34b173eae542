#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

namespace epochstore {

// The outcome of an asynchronous call; T is Status or a Result. Copies share the outcome.
// Thread-safe.
template <typename T>
class [[nodiscard]] Future {
 public:
  Future() = default;
  // For the producer: `on_get` runs whenever get() returns the outcome.
  explicit Future(std::function<void(const T&)> on_get) { state_->on_get = std::move(on_get); }

  // Blocks until the outcome is known. The reference is valid while a copy of this future exists.
  const T& get() const {
    std::unique_lock lock(state_->mutex);
    state_->ready.wait(lock, [this] { return state_->value.has_value(); });
    if (state_->on_get) state_->on_get(*state_->value);
    return *state_->value;
  }

  // Returns whether the outcome became known within `timeout`.
  bool wait_for(std::chrono::nanoseconds timeout) const {
    std::unique_lock lock(state_->mutex);
    return state_->ready.wait_for(lock, timeout, [this] { return state_->value.has_value(); });
  }

  // Runs `callback` at once if the outcome is known, otherwise on a library thread, where it must
  // not make a blocking call.
  void call_when_ready(std::function<void(const T&)> callback) const {
    std::unique_lock lock(state_->mutex);
    if (!state_->value) {
      state_->callbacks.push_back(std::move(callback));
      return;
    }
    lock.unlock();
    callback(*state_->value);
  }

  // For the producer, exactly once.
  void set_value(T value) const {
    std::unique_lock lock(state_->mutex);
    state_->value.emplace(std::move(value));
    auto callbacks = std::move(state_->callbacks);
    lock.unlock();
    state_->ready.notify_all();
    for (auto& callback : callbacks) callback(*state_->value);
  }

 private:
  struct State {
    std::mutex mutex;
    std::condition_variable ready;
    std::optional<T> value;
    std::vector<std::function<void(const T&)>> callbacks;
    std::function<void(const T&)> on_get;
  };
  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace epochstore
