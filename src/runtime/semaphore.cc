#include "runtime/semaphore.h"

#include <algorithm>
#include <vector>

namespace epochstore {

Completion<Semaphore::Permit> Semaphore::acquire_permit(size_t amount) {
  amount = std::min(amount, capacity_);
  Completion<Permit> completion;
  if (waiters_.empty() && amount <= available_) {
    completion.make_callback()(Permit(*this, amount));
  } else {
    if (waiters_.empty()) blocked_time_ = runtime_.get_time();
    waiters_.push_back({amount, completion.make_callback()});
  }
  return completion;
}

void Semaphore::release_amount(size_t amount) {
  available_ += amount;
  if (waiters_.empty() || resume_timer_) return;
  resume_timer_ = runtime_.start_timer({}, [this] { resume_waiters(); });
}

void Semaphore::resume_waiters() {
  resume_timer_.reset();
  std::vector<std::pair<Callback<Permit>, Permit>> admitted;
  while (!waiters_.empty() && waiters_.front().amount <= available_) {
    admitted.emplace_back(std::move(waiters_.front().on_permit),
                          Permit(*this, waiters_.front().amount));
    waiters_.pop_front();
  }
  if (!admitted.empty()) blocked_time_ = runtime_.get_time();
  // The last waiter may destroy this semaphore.
  for (auto& [on_permit, permit] : admitted) on_permit(std::move(permit));
}

}  // namespace epochstore
