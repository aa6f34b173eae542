#pragma once

#include <cstdint>
#include <initializer_list>
#include <iterator>

#include "runtime/runtime.h"

namespace epochstore::simulation {

// SplitMix64. The distributions of <random> differ between standard libraries, so a seed that
// used them would not replay elsewhere.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}

  uint64_t generate() {
    uint64_t value = state_ += 0x9e3779b97f4a7c15;
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  uint64_t generate_below(uint64_t limit) { return generate() % limit; }
  // Both bounds are inclusive.
  uint64_t generate_between(uint64_t minimum, uint64_t maximum) {
    return minimum + generate_below(maximum - minimum + 1);
  }
  Duration generate_duration(Duration minimum, Duration maximum) {
    return Duration(generate_between(minimum.count(), maximum.count()));
  }
  bool generate_bool(double probability = 0.5) {
    return probability > 0 && static_cast<double>(generate() >> 11) * 0x1p-53 < probability;
  }

  template <typename Range>
  auto& pick_element(Range& range) {
    return *std::next(range.begin(), static_cast<ptrdiff_t>(generate_below(range.size())));
  }
  template <typename T>
  T pick_value(std::initializer_list<T> values) {
    return pick_element(values);
  }

 private:
  uint64_t state_;
};

}  // namespace epochstore::simulation
