#pragma once

#include <list>
#include <memory>
#include <utility>

#include "runtime/runtime.h"

namespace epochstore {

// A weighted FIFO semaphore for coroutines. Waiters resume from the event loop, so releasing a
// permit never runs other code. It outlives its permits.
class Semaphore {
 public:
  class Permit {
   public:
    Permit(Semaphore& owner, size_t amount) : owner_(&owner), amount_(amount) {
      owner.available_ -= amount;
    }
    Permit(Permit&& other) noexcept
        : owner_(std::exchange(other.owner_, nullptr)), amount_(other.amount_) {}
    Permit& operator=(Permit&&) = delete;
    ~Permit() {
      if (owner_ != nullptr) owner_->release_amount(amount_);
    }

    // Releases what exceeds `amount`.
    void shrink_to(size_t amount) {
      if (amount < amount_) owner_->release_amount(std::exchange(amount_, amount) - amount);
    }

   private:
    Semaphore* owner_;
    size_t amount_;
  };

  Semaphore(Runtime& runtime, size_t capacity)
      : runtime_(runtime), capacity_(capacity), available_(capacity) {}

  // An `amount` above the capacity takes the whole capacity.
  Completion<Permit> acquire_permit(size_t amount = 1);
  // How long there have been waiters without any of them resuming; zero if there is none.
  Duration get_blocked_duration() const {
    return waiters_.empty() ? Duration::zero() : runtime_.get_time() - blocked_time_;
  }

 private:
  struct Waiter {
    size_t amount = 0;
    Callback<Permit> on_permit;
  };

  void release_amount(size_t amount);
  void resume_waiters();

  Runtime& runtime_;
  size_t capacity_;
  size_t available_;
  std::list<Waiter> waiters_;
  Time blocked_time_;  // When the first waiter became the first.
  std::unique_ptr<Timer> resume_timer_;
};

}  // namespace epochstore
