#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace epochstore {

struct NodeConfig {
  std::string address;  // "host:port", where others reach the node.
  std::filesystem::path data_directory;
  std::string failure_domain;  // Empty for a coordinator that is in that of its host's servers.
  std::string listen_address;  // Empty: `address`.
  bool is_removed = false;     // The entry only reserves a retired server id.
  uint64_t generation = 0;     // Coordinators only: the number of replacements.
  // Otherwise a `data_directory` below the config's directory is saved as a relative path.
  bool is_data_directory_absolute = false;
};

}  // namespace epochstore
