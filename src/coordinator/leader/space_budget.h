#pragma once

#include "common/id_vector.h"
#include "common/identifiers.h"

namespace epochstore::coordinator {

// The space that servers have for further replicas. An empty budget has no limits.
struct SpaceBudget {
  bool has_room(GroupId group, ServerId server) const {
    return free_bytes.empty() || replica_bytes[group] <= free_bytes[server];
  }
  void reserve_replica(GroupId group, ServerId server) {
    if (!free_bytes.empty()) free_bytes[server] -= replica_bytes[group];
  }

  IdVector<GroupId, double> replica_bytes;
  IdVector<ServerId, double> free_bytes;
};

}  // namespace epochstore::coordinator
