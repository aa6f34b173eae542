#include "coordinator/leader/timer_set.h"

#include <algorithm>

#include "common/lookup.h"

namespace epochstore::coordinator {
namespace {

// Bounds the log entry to about 3 MB. A timer that is left out restarts with the next leader.
constexpr int kMaxSavedTimerCount = 1 << 17;

}  // namespace

TimerSet::TimerSet(const stored::Timers& saved) {
  for (const stored::Timers::Timer& timer : saved.timers()) {
    set_elapsed({timer.kind(), timer.scope(), timer.id()},
                std::chrono::milliseconds(timer.elapsed_ms()));
  }
}

stored::Timers TimerSet::save_state() const {
  stored::Timers saved;
  for (const auto& [key, elapsed] : elapsed_) {
    if (saved.timers_size() == kMaxSavedTimerCount) break;
    stored::Timers::Timer& timer = *saved.add_timers();
    timer.set_kind(key.kind);
    timer.set_scope(key.scope);
    timer.set_id(key.id);
    timer.set_elapsed_ms(static_cast<uint64_t>(elapsed / std::chrono::milliseconds(1)));
  }
  return saved;
}

Duration TimerSet::get_elapsed(const Key& key) const {
  const Duration* elapsed = find_or_null(elapsed_, key);
  return elapsed ? *elapsed : Duration::zero();
}

void TimerSet::set_elapsed(const Key& key, Duration elapsed) {
  if (elapsed > Duration::zero()) elapsed_[key] = elapsed;
}

bool TimerSet::has_reset_since(const TimerSet& earlier) const {
  return std::ranges::any_of(earlier.elapsed_, [this](const auto& timer) {
    return get_elapsed(timer.first) < timer.second;
  });
}

bool TimerSet::has_advanced_since(const TimerSet& earlier, Duration min_advance,
                                  Duration term_duration) const {
  return std::ranges::any_of(elapsed_, [&](const auto& timer) {
    const auto& [key, elapsed] = timer;
    return elapsed - earlier.get_elapsed(key) >=
           std::max(min_advance, std::min(elapsed, term_duration) / 4);
  });
}

}  // namespace epochstore::coordinator
