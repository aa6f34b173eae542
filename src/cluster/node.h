#pragma once

#include <fmt/format.h>

#include <compare>
#include <cstdint>
#include <string>
#include <string_view>

#include "config/config.h"

namespace epochstore::cluster {

enum class Role : uint8_t { kCoordinator, kServer };

struct NodeId {
  Role role = Role::kServer;
  uint32_t index = 0;  // Into Config::coordinators or Config::servers.

  auto operator<=>(const NodeId&) const = default;
};

inline std::string_view get_role_name(Role role) {
  return role == Role::kServer ? "server" : "coordinator";
}

// Such as "server-3".
inline std::string get_node_name(NodeId node) {
  return fmt::format("{}-{}", get_role_name(node.role), node.index);
}

inline const std::vector<NodeConfig>& get_node_configs(const Config& config, Role role) {
  return role == Role::kServer ? config.servers : config.coordinators;
}

}  // namespace epochstore::cluster
