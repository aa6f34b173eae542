#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "simulated_runtime/random.h"

namespace epochstore::simulation {

// Returns `count` distinct names as models choose them: in families whose members differ in a
// component letter and an index, such as "uvel1", "uvel2", "vvel1" and "vvel2". The patterns cover
// every range of lengths that a fast hash function treats separately.
inline std::vector<std::string> generate_object_names(Random& random, size_t count) {
  static constexpr auto kPatterns = std::to_array<std::string_view>(
      {"{}{}", "{}_{}", "{}bt{}", "{}vel{}", "{}flux{}", "{}vel_m{}", "tau{}_{:02}", "{}_stress_{}",
       "{}_barotropic_{:03}", "température_{}{}", "restart/ocean/{}_tendency_{}",
       "history/{0}{1}/{0}{1}", "{}/member_{:0140}", "{}/member_{:0300}"});
  static constexpr auto kComponents = std::to_array<std::string_view>({"uv", "uvw", "xy", "tT"});
  std::vector<std::string> names;
  while (names.size() < count) {
    const std::string_view pattern = random.pick_element(kPatterns);
    const uint64_t first_index = random.pick_value({0, 1, 1, 9});
    const uint64_t last_index = first_index + random.generate_between(1, 2);
    std::vector<std::string> family;
    for (const char component : random.pick_element(kComponents)) {
      for (uint64_t index = first_index; index <= last_index; ++index) {
        family.push_back(fmt::format(fmt::runtime(pattern), component, index));
      }
    }
    for (; !family.empty() && names.size() < count; family.pop_back()) {
      std::swap(random.pick_element(family), family.back());
      if (std::ranges::count(names, family.back()) == 0) names.push_back(family.back());
    }
  }
  return names;
}

}  // namespace epochstore::simulation
