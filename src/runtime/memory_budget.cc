#include "runtime/memory_budget.h"

#include <algorithm>

namespace epochstore {
namespace {

// The longest time for which the buffer pool keeps unused pages.
constexpr auto kPeakPeriod = std::chrono::seconds(20);

}  // namespace

void MemoryBudget::set_peak_handler(size_t min_bytes, Callback<size_t> on_peak) {
  min_peak_bytes_ = period_peak_bytes_ = reported_peak_bytes_ = min_bytes;
  on_peak_ = std::move(on_peak);
}

void MemoryBudget::raise_peak() {
  period_peak_bytes_ = used_bytes_;
  if (!period_timer_) period_timer_ = runtime_.start_timer(kPeakPeriod, [this] { end_period(); });
  if (report_timer_ || used_bytes_ <= reported_peak_bytes_) return;
  report_timer_ = runtime_.start_timer({}, [this] {
    report_timer_.reset();
    reported_peak_bytes_ = std::max(reported_peak_bytes_, period_peak_bytes_);
    on_peak_(reported_peak_bytes_);
  });
}

void MemoryBudget::end_period() {
  period_timer_.reset();
  reported_peak_bytes_ = std::exchange(period_peak_bytes_, std::max(used_bytes_, min_peak_bytes_));
  if (reported_peak_bytes_ > min_peak_bytes_) {
    period_timer_ = runtime_.start_timer(kPeakPeriod, [this] { end_period(); });
  }
  on_peak_(reported_peak_bytes_);
}

}  // namespace epochstore
