#pragma once

#include <algorithm>
#include <list>
#include <memory>
#include <optional>
#include <utility>

#include "runtime/memory_budget.h"

namespace epochstore {

// A weighted FIFO semaphore for coroutines. Waiters resume from the event loop, so releasing a
// permit never runs other code. It outlives its permits.
class Semaphore {
 public:
  class Permit {
   public:
    Permit(Semaphore& owner, size_t amount)
        : owner_(&owner),
          amount_(std::min(amount, owner.capacity_)),
          charge_(owner.budget_, amount) {
      owner.available_ -= amount_;
    }
    Permit(Permit&& other) noexcept
        : owner_(std::exchange(other.owner_, nullptr)),
          amount_(other.amount_),
          charge_(std::move(other.charge_)) {}
    Permit& operator=(Permit&&) = delete;
    ~Permit() {
      if (owner_ != nullptr) owner_->release_amount(amount_);
    }

    // Releases what exceeds `amount`.
    void shrink_to(size_t amount) {
      charge_.set_size(std::min(amount, charge_.get_size()));
      if (amount < amount_) owner_->release_amount(std::exchange(amount_, amount) - amount);
    }

   private:
    Semaphore* owner_;
    size_t amount_;
    MemoryBudget::Charge charge_;
  };

  // With a `budget`, amounts are bytes. They are charged to it in full, and wait until it admits
  // them.
  Semaphore(Runtime& runtime, size_t capacity, MemoryBudget* budget = nullptr)
      : runtime_(runtime), budget_(budget), capacity_(capacity), available_(capacity) {}

  // An `amount` above the capacity takes the whole capacity.
  Completion<Permit> acquire_permit(size_t amount = 1);
  std::optional<Permit> try_acquire_permit(size_t amount) {
    if (!waiters_.empty() || !can_admit(amount)) return std::nullopt;
    return Permit(*this, amount);
  }
  // How long there have been waiters without any of them resuming; zero if there is none.
  Duration get_blocked_duration() const {
    return waiters_.empty() ? Duration::zero() : runtime_.get_time() - blocked_time_;
  }

 private:
  struct Waiter {
    size_t amount = 0;
    Callback<Permit> on_permit;
  };

  bool has_capacity(size_t amount) const { return std::min(amount, capacity_) <= available_; }
  bool can_admit(size_t amount) const;
  void release_amount(size_t amount);
  void poll_budget();
  void resume_waiters();

  Runtime& runtime_;
  MemoryBudget* budget_;
  size_t capacity_;
  size_t available_;
  std::list<Waiter> waiters_;
  Time blocked_time_;  // When the first waiter became the first.
  std::unique_ptr<Timer> resume_timer_;
  std::unique_ptr<Timer> poll_timer_;
};

}  // namespace epochstore
