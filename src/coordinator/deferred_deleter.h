#pragma once

#include <deque>
#include <memory>

#include "runtime/runtime.h"

namespace epochstore::coordinator {

// Destroys objects about `delay` later, one per loop iteration. Freeing the records of 20,000 ranks
// takes longer than the rest of a decision, which all of those ranks are waiting for
// (journal/measurements/control-plane-cost.md).
class DeferredDeleter {
 public:
  DeferredDeleter(Runtime& runtime, Duration delay) : runtime_(runtime), delay_(delay) {}

  template <typename T>
  void add_object(T object) {
    if (objects_.empty()) timer_ = runtime_.start_timer(delay_, [this] { delete_next_object(); });
    objects_.push_back(std::make_shared<T>(std::move(object)));
  }

 private:
  void delete_next_object() {
    objects_.pop_front();
    if (!objects_.empty()) timer_ = runtime_.start_timer({}, [this] { delete_next_object(); });
  }

  Runtime& runtime_;
  const Duration delay_;
  std::deque<std::shared_ptr<void>> objects_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace epochstore::coordinator
