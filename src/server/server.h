#pragma once

#include <memory>

#include "common/task.h"
#include "runtime/disk/disk.h"
#include "runtime/runtime.h"
#include "server/server_options.h"

namespace epochstore::server {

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
