#pragma once

#include <string>
#include <vector>

#include "coordinator/audit_sink.h"
#include "protocol/schema/common.pb.h"
#include "protocol/settings.h"

namespace epochstore::coordinator {

struct CoordinatorOptions {
  ClusterDefinition cluster;
  uint32_t index = 0;  // Into cluster.coordinator_addresses.
  std::string listen_address;
  wire::NodeStatus identity;  // pid, host and data_directory, for status requests.
  // By coordinator; see CoordinatorAddressTable. Missing ones are 0.
  std::vector<uint64_t> generations;
  uint64_t resize_count = 0;        // See wire::CoordinatorReplacements.
  bool has_local_address = true;    // Whether this coordinator's address belongs to this host.
  AuditSink* audit_sink = nullptr;  // Outlives the coordinator. May be null.
};

}  // namespace epochstore::coordinator
