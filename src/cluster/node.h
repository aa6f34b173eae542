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

inline const NodeConfig& get_node_config(const Config& config, NodeId node) {
  return get_node_configs(config, node.role).at(node.index);
}

// The listen address for `port` if `node` listens on all interfaces, and otherwise empty.
inline std::string inherit_wildcard_address(const NodeConfig& node, uint16_t port) {
  const std::string host = node.listen_address.substr(0, node.listen_address.rfind(':'));
  return host == "0.0.0.0" || host == "[::]" ? fmt::format("{}:{}", host, port) : "";
}

// Locked by the node's process if LocalCluster started it.
inline std::filesystem::path get_lock_file(const Config& config, NodeId node) {
  return config.path.parent_path() / "run" / (get_node_name(node) + ".lock");
}

// Coordinators, then servers.
inline std::vector<NodeId> list_configured_nodes(const Config& config,
                                                 bool include_removed = false) {
  std::vector<NodeId> nodes;
  for (const Role role : {Role::kCoordinator, Role::kServer}) {
    const auto& configs = get_node_configs(config, role);
    for (uint32_t index = 0; index < configs.size(); ++index) {
      if (include_removed || !configs[index].is_removed) nodes.push_back({role, index});
    }
  }
  return nodes;
}

}  // namespace epochstore::cluster
