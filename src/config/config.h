#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "epochstore/status.h"
#include "protocol/settings.h"
#include "runtime/credentials.h"

namespace epochstore {

struct NodeConfig {
  std::string address;  // "host:port", where the node listens and where others reach it.
  std::filesystem::path data_directory;
  std::string failure_domain;  // Servers only.
};

// The contents of cluster.toml and of the key file that it names.
struct Config {
  std::filesystem::path path;
  Credentials credentials;
  std::vector<NodeConfig> coordinators;
  std::vector<NodeConfig> servers;  // Indexed by server id. A client's file may have none.
  uint32_t group_count = 0;
  Settings settings;

  ClusterDefinition get_cluster_definition() const;
};

// An empty `path` means the value of EPOCHSTORE_CONFIG.
Result<Config> load_config(const std::filesystem::path& path);

}  // namespace epochstore
