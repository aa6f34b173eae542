#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "common/file.h"

namespace epochstore::cluster {

// Finds free loopback TCP ports outside the ephemeral range, which outgoing connections could take
// while a node is down. Ports are reserved in blocks by binding the block's first UDP port, which
// excludes other allocators while this one exists, but not the nodes' TCP listeners.
class PortAllocator {
 public:
  // Never returns one of `excluded_ports`.
  Result<std::vector<uint16_t>> allocate_ports(size_t port_count,
                                               const std::set<uint16_t>& excluded_ports = {});

 private:
  std::vector<ScopedDescriptor> reservations_;
};

// Whether `host` resolves to an address of this machine.
bool is_local_host(const std::string& host);

}  // namespace epochstore::cluster
