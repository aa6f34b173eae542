#pragma once

#include <memory>
#include <string>

#include "common/task.h"
#include "protocol/schema/common.pb.h"
#include "protocol/settings.h"
#include "runtime/disk/disk.h"
#include "runtime/runtime.h"

namespace epochstore::coordinator {

struct CoordinatorOptions {
  ClusterDefinition cluster;
  uint32_t index = 0;  // Into cluster.coordinator_addresses.
  std::string listen_address;
  wire::NodeStatus identity;  // pid, host and data_directory, for status requests.
  std::vector<uint64_t>
      generations;  // By coordinator; see CoordinatorAddressTable. Missing ones are 0.
};

// One coordinator. All that it has acknowledged is durable, so it can be destroyed at any time.
class Coordinator {
 public:
  static Task<Result<std::unique_ptr<Coordinator>>> start(Runtime& runtime, Disk& disk,
                                                          CoordinatorOptions options);
  virtual ~Coordinator() = default;
};

}  // namespace epochstore::coordinator
