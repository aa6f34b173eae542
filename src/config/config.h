#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "config/node_config.h"
#include "epochstore/status.h"
#include "protocol/group_layout.h"
#include "protocol/settings.h"
#include "runtime/network/credentials.h"

namespace epochstore {

inline constexpr std::string_view kConfigFileName = "cluster.toml";
inline constexpr uint32_t kMaxServerCount = 10'000;

// The contents of cluster.toml and of the key file that it names.
struct Config {
  std::filesystem::path path;
  // Empty for a credential file, which holds its own secret.
  std::filesystem::path key_file;
  Credentials credentials;
  std::vector<NodeConfig> coordinators;
  std::vector<NodeConfig> servers;  // Indexed by server id. A client's file may have none.
  uint64_t coordinator_resize_count =
      0;  // How often `coordinator resize` has changed their number.
  uint32_t group_count = 0;
  Settings settings;

  ClusterDefinition get_cluster_definition() const;
};

// An empty `path` means the value of EPOCHSTORE_CONFIG. The result's paths are absolute.
Result<Config> load_config(const std::filesystem::path& path);

// The loader reads the file that holds the secrets of `config`.
CredentialLoader make_credential_loader(const Config& config);

// Atomically replaces `config.path`, or the target of that link. Creates `config.key_file` if it is
// missing.
Status save_config(const Config& config);

// Returns the config of a new cluster in `directory`, with a random id and key and no nodes.
Config generate_config(const std::filesystem::path& directory);
// Validates `config` and creates its directory. Fails with kAlreadyExists if the file exists.
Status save_new_config(const Config& config);

// Takes `path` from the operator. An absolute one stays as it is, since the node's host may have
// other symbolic links than this one.
void set_data_directory(const std::filesystem::path& path, NodeConfig& node);

// Checks that `config` describes nodes that can form a cluster.
Status validate_topology(const Config& config);

}  // namespace epochstore
