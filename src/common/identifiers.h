#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <functional>

namespace epochstore {

// An integer that does not convert to identifiers of other kinds.
template <typename Tag, typename Integer>
struct Identifier {
  Integer value = 0;

  constexpr Identifier() = default;
  constexpr explicit Identifier(Integer initial_value) : value(initial_value) {}
  auto operator<=>(const Identifier&) const = default;
};

using ContainerId = Identifier<struct ContainerTag, uint64_t>;  // From 1; never reused.
using GroupId = Identifier<struct GroupTag, uint32_t>;          // Index into the cluster map.
using ServerId = Identifier<struct ServerTag, uint32_t>;        // Index into the cluster map.

}  // namespace epochstore

template <typename Tag, typename Integer>
struct std::hash<epochstore::Identifier<Tag, Integer>> {
  size_t operator()(epochstore::Identifier<Tag, Integer> id) const { return id.value; }
};

template <typename Tag, typename Integer>
struct fmt::formatter<epochstore::Identifier<Tag, Integer>> : fmt::formatter<Integer> {
  auto format(epochstore::Identifier<Tag, Integer> id, fmt::format_context& context) const {
    return fmt::formatter<Integer>::format(id.value, context);
  }
};
