// A server's default failure domain is the name of its host, but one machine can have unrelated
// names, such as one per network. Only that machine can tell which names are its own.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "config/node_config.h"

namespace epochstore::cluster {

// Whether `host` is this machine's host name, or resolves to an address of one of its interfaces.
// Loopback addresses do not count, since they stand for separate hosts in a test cluster. Blocks.
bool is_own_host(const std::string& host);

// Returns the server whose failure domain `servers[index]`, which runs here, has to use. That is
// itself if its domain is explicit. Otherwise it is the first server of this machine with an
// explicit domain, or else the first server of this machine. A cluster on a single machine keeps
// its default domains, since it could not run with one.
const NodeConfig& find_domain_source(
    const std::vector<NodeConfig>& servers, size_t index,
    const std::function<bool(const std::string&)>& is_own = is_own_host);

}  // namespace epochstore::cluster
