#pragma once

#include <string>

#include "common/identifiers.h"
#include "protocol/schema/common.pb.h"
#include "protocol/settings.h"

namespace epochstore::server {

struct ServerOptions {
  ClusterDefinition cluster;
  ServerId id;
  std::string listen_address;
  wire::NodeStatus identity;  // pid, host and data_directory, for status requests.
  uint64_t drive_bytes = 0;   // Server::start() sets it; see wire::RegisterServerRequest.
};

}  // namespace epochstore::server
