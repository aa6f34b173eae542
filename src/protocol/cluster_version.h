// The cluster version is the protocol version whose formats are in use. It is that of the build
// that created the cluster, until `cluster finalize-upgrade` raises it. See
// docs/internals/upgrades.md.
#pragma once

#include <algorithm>

#include "epochstore/status.h"
#include "protocol/schema/common.pb.h"

namespace epochstore {

// That of release 0.9.0, which the state of all earlier releases is converted to.
inline constexpr uint32_t kFirstClusterVersion = 8;

// A format of protocol version N may be used once this is at least N.
inline uint32_t get_cluster_version(const wire::ClusterMap& map) {
  return std::max(map.cluster_version(), kFirstClusterVersion);
}

// The gate of every format, and of every effect of a log command, that release 0.9.0 lacks.
inline bool allows_protocol_9(const wire::ClusterMap& map) { return get_cluster_version(map) >= 9; }

// Checks that this build can be a node of a cluster with `cluster_version`.
Status check_cluster_version(uint32_t cluster_version);

// Returns the name of a field or enumeration value that is set in `message`, and that the previous
// protocol version lacks. Empty if there is none.
std::string find_new_field(const google::protobuf::Message& message);

}  // namespace epochstore
