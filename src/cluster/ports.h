#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "common/file.h"

namespace epochstore::cluster {

// Finds free loopback TCP ports outside the ephemeral range, which outgoing connections could take
// while a node is down. Ports are reserved in blocks by binding the block's first UDP port, which
// excludes other allocators while this one exists, but not the nodes' TCP listeners. A stopped
// cluster has no process, so a symbolic link to its config also marks each block: the same user's
// allocators take such a block last while the config exists.
class PortAllocator {
 public:
  // `config_path` is absolute, and names the config that will list the ports.
  explicit PortAllocator(std::filesystem::path config_path)
      : config_path_(std::move(config_path)) {}

  // Never returns one of `excluded_ports`.
  Result<std::vector<uint16_t>> allocate_ports(size_t port_count,
                                               const std::set<uint16_t>& excluded_ports = {});

 private:
  std::filesystem::path config_path_;
  std::vector<ScopedDescriptor> reservations_;
};

// Whether `host` resolves to an address of this machine.
bool is_local_host(const std::string& host);
// The same for many hosts concurrently, with the error of each failed lookup.
std::map<std::string, Result<bool>> check_local_hosts(const std::set<std::string>& hosts);

}  // namespace epochstore::cluster
