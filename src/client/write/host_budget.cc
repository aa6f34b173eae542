#include "client/write/host_budget.h"

#include <algorithm>
#include <utility>

namespace epochstore::client {
namespace {

// Of the budget, one such part covers the processes' reserves and one their free memory.
constexpr size_t kPartCount = 32;

}  // namespace

HostBudget::HostBudget(size_t budget_bytes, size_t detached_bytes)
    : budget_bytes_(budget_bytes), detached_bytes_(std::min(budget_bytes, detached_bytes)) {}

HostBudgetCounters* HostBudget::get_counters() const {
  return reinterpret_cast<HostBudgetCounters*>(mapping_.data());
}

size_t HostBudget::compute_share_bytes() const {
  const HostBudgetCounters* const counters = get_counters();
  if (counters == nullptr) return is_expecting_counters_ ? 0 : detached_bytes_;
  return budget_bytes_ / std::max(counters->process_count.load(), 1U);
}

bool HostBudget::check_full(size_t used_bytes) {
  const std::scoped_lock lock(mutex_);
  HostBudgetCounters* const counters = get_counters();
  if (counters == nullptr) return used_bytes >= compute_share_bytes();
  if (std::exchange(reported_bytes_, used_bytes) != used_bytes) {
    counters->set_used_bytes(slot_, static_cast<int64_t>(used_bytes));
  }
  const size_t shared_bytes = budget_bytes_ - 2 * (budget_bytes_ / kPartCount);
  return used_bytes >= kMaxProcessBytes ||
         (std::cmp_greater_equal(counters->total_bytes.load(), shared_bytes) &&
          used_bytes >= compute_share_bytes() / kPartCount);
}

size_t HostBudget::get_share_bytes() const {
  const std::scoped_lock lock(mutex_);
  return compute_share_bytes();
}

size_t HostBudget::get_reserved_bytes() const { return get_share_bytes() / kPartCount; }

void HostBudget::expect_counters() {
  const std::scoped_lock lock(mutex_);
  is_expecting_counters_ = true;
}

void HostBudget::attach_counters(Buffer mapping, uint32_t slot) {
  const std::scoped_lock lock(mutex_);
  mapping_ = std::move(mapping);
  slot_ = slot;
  get_counters()->set_used_bytes(slot_, static_cast<int64_t>(reported_bytes_));
}

void HostBudget::detach_counters() {
  const std::scoped_lock lock(mutex_);
  is_expecting_counters_ = false;
  detached_bytes_ = compute_share_bytes();
  if (HostBudgetCounters* const counters = get_counters()) counters->set_used_bytes(slot_, 0);
  mapping_ = {};
}

}  // namespace epochstore::client
