#pragma once

#include <map>

#include "coordinator/state/stored.pb.h"
#include "runtime/runtime.h"

namespace epochstore::coordinator {

// How long each of a leader's timers has run. Only durations pass from one leader to the next, so
// no timeout depends on two clocks agreeing.
class TimerSet {
 public:
  struct Key {
    stored::Timers::Kind kind{};
    uint64_t scope = 0;
    uint64_t id = 0;

    auto operator<=>(const Key&) const = default;
  };

  TimerSet() = default;
  explicit TimerSet(const stored::Timers& saved);
  stored::Timers save_state() const;

  // A timer that is absent has not started.
  Duration get_elapsed(const Key& key) const;
  void set_elapsed(const Key& key, Duration elapsed);

  // Whether a timer has restarted or stopped since `earlier`.
  bool has_reset_since(const TimerSet& earlier) const;
  // Whether a timer has advanced by `min_advance`, and by a quarter of its time in this term.
  bool has_advanced_since(const TimerSet& earlier, Duration min_advance,
                          Duration term_duration) const;

 private:
  std::map<Key, Duration> elapsed_;
};

}  // namespace epochstore::coordinator
