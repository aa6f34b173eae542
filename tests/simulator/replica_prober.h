#pragma once

#include <map>
#include <string>
#include <tuple>
#include <vector>

#include "simulator/administrator.h"
#include "simulator/history.h"

namespace epochstore::simulation {

// Asks chosen replicas for the digest of their whole view, which a client's choice of replica
// would rarely reach. A replica may refuse, but all answers for one view must be equal forever.
class ReplicaProber {
 public:
  struct Replica {
    const ClusterNode* server = nullptr;
    uint32_t group = 0;
  };

  ReplicaProber(Administrator& administrator, History& history)
      : administrator_(administrator), history_(history) {}

  // Returns the first refusal, after all of `replicas` have been asked.
  Task<Status> probe_replicas(EpochId id, std::vector<Replica> replicas,
                              Duration timeout = Administrator::kNodeCallTimeout);

 private:
  struct FirstAnswer {
    uint32_t server = 0;
    std::string view_summary;
  };

  Task<Status> probe_replica(EpochId id, Replica replica, Duration timeout);

  Administrator& administrator_;
  History& history_;
  std::map<std::tuple<ContainerId, EpochNumber, uint32_t /*group*/>, FirstAnswer> first_answers_;
};

}  // namespace epochstore::simulation
