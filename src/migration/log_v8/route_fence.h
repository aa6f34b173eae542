#pragma once

#include "common/bounded_map.h"
#include "epochstore/status.h"
#include "migration/log_v8/stored.pb.h"

namespace epochstore::migration::log_v8 {

// Refuses the requests that a resumed agent sends for a process that has abandoned it. The process
// has repeated them since, and they could undo its later ones, such as the release of a pin. This
// is part of the replicated state, so that the fence holds under a new leader.
class RouteFence {
 public:
  void restore_entries(const stored::Snapshot& snapshot);
  void save_entries(stored::Snapshot& snapshot) const;

  // Called for each logged request, before it is applied.
  Status admit_request(uint64_t credential, const wire::Route& route);

 private:
  // Only processes whose agent has failed get an entry.
  static constexpr size_t kClientCount = 65'536;

  // The highest, by a hash of credential and client id, so that no credential fences another.
  BoundedMap<uint32_t, kClientCount> attachments_;
};

}  // namespace epochstore::migration::log_v8
