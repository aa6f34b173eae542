#pragma once

#include <memory>
#include <string>

#include "common/identifiers.h"
#include "common/task.h"
#include "protocol/schema/common.pb.h"
#include "protocol/settings.h"
#include "runtime/disk/disk.h"
#include "runtime/runtime.h"

namespace epochstore::server {

struct ServerOptions {
  ClusterDefinition cluster;
  ServerId id;
  std::string listen_address;
  wire::NodeStatus identity;  // pid, host and data_directory, for status requests.
};

// A storage server. Destroying it without shut_down() is equivalent to a crash.
class Server {
 public:
  static Task<Result<std::unique_ptr<Server>>> start(Runtime& runtime, Disk& disk,
                                                     ServerOptions options);
  virtual ~Server() = default;

  // Stops accepting work and makes what it acknowledged durable.
  virtual Task<Status> shut_down() = 0;
};

}  // namespace epochstore::server
