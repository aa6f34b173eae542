#include "runtime/semaphore.h"

#include <vector>

namespace epochstore {
namespace {

constexpr auto kBudgetPollDelay = std::chrono::milliseconds(10);

}  // namespace

bool Semaphore::can_admit(size_t amount) const {
  return has_capacity(amount) &&
         (budget_ == nullptr || budget_->can_admit(amount, capacity_ - available_, capacity_));
}

Completion<Semaphore::Permit> Semaphore::acquire_permit(size_t amount) {
  Completion<Permit> completion;
  if (waiters_.empty() && can_admit(amount)) {
    completion.make_callback()(Permit(*this, amount));
  } else {
    if (waiters_.empty()) blocked_time_ = runtime_.get_time();
    waiters_.push_back({amount, completion.make_callback()});
    poll_budget();
  }
  return completion;
}

void Semaphore::release_amount(size_t amount) {
  available_ += amount;
  if (waiters_.empty() || resume_timer_) return;
  resume_timer_ = runtime_.start_timer({}, [this] { resume_waiters(); });
}

// The budget's other users do not signal their releases.
void Semaphore::poll_budget() {
  if (budget_ == nullptr || poll_timer_ || waiters_.empty() ||
      !has_capacity(waiters_.front().amount))
    return;
  poll_timer_ = runtime_.start_timer(kBudgetPollDelay, [this] {
    poll_timer_.reset();
    resume_waiters();
  });
}

void Semaphore::resume_waiters() {
  resume_timer_.reset();
  std::vector<std::pair<Callback<Permit>, Permit>> admitted;
  while (!waiters_.empty() && can_admit(waiters_.front().amount)) {
    admitted.emplace_back(std::move(waiters_.front().on_permit),
                          Permit(*this, waiters_.front().amount));
    waiters_.pop_front();
  }
  if (!admitted.empty()) blocked_time_ = runtime_.get_time();
  poll_budget();
  // The last waiter may destroy this semaphore.
  for (auto& [on_permit, permit] : admitted) on_permit(std::move(permit));
}

}  // namespace epochstore
