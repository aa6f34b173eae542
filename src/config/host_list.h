#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "config/config.h"

namespace epochstore {

struct Host {
  std::string name;
  std::string failure_domain;

  bool operator==(const Host&) const = default;
};

// Each line is "HOST [FAILURE_DOMAIN]"; the default domain is the host. "#" starts a comment.
Result<std::vector<Host>> parse_host_list(std::string_view text);

struct HostLayout {
  uint32_t servers_per_host = 1;
  uint32_t coordinator_count = 0;       // 0: the largest of 5, 3 and 1 that the hosts allow.
  std::vector<Host> coordinator_hosts;  // Empty: the servers' hosts.
  uint16_t base_port = 7400;  // A host's coordinator; its servers use the following ports.
  // Parent of the nodes' directories. "{drive}" becomes the server's index on its host.
  std::string data_directory = "/var/lib/epochstore";
  std::string listen_host;  // Empty: each node listens on its own host name.
};

// The servers of `hosts`, with ids from `first_id` on.
Result<std::vector<NodeConfig>> make_host_servers(const std::vector<Host>& hosts,
                                                  const HostLayout& layout, size_t first_id);

// Adds the nodes to `config`, with the coordinators spread over failure domains.
Status assign_nodes_to_hosts(const std::vector<Host>& hosts, const HostLayout& layout,
                             Config& config);

}  // namespace epochstore
