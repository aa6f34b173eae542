#pragma once

#include <map>
#include <set>

#include "server/cluster_state.h"

namespace epochstore::server {

// The epochs that this server released on the word of log entries which a majority restart then
// lost. The log still retains them, but aggregation may have merged their views away. A replica
// therefore serves none of them, and is no source of a transfer, until a full transfer has replaced
// it. The store's metadata keeps them.
class FreedViews {
 public:
  explicit FreedViews(storage::MetadataStore& store);

  void add_views(ContainerId container, const std::set<EpochNumber>& epochs,
                 const std::set<GroupId>& groups);
  void erase_replica(ReplicaId replica);
  // Forgets the epochs that `cluster` does not retain, and the replicas that it does not assign.
  void erase_unneeded_views(const ClusterState& cluster);

  bool contains_view(ReplicaId replica, EpochNumber epoch) const;
  // Fails with kUnavailable if the replica lacks any view.
  Status check_replica(ReplicaId replica) const;

 private:
  struct Views {
    std::set<EpochNumber> epochs;
    std::set<GroupId> groups;
  };

  const Views* find_views(ReplicaId replica) const;
  // Erases an entry without epochs or groups.
  void store_views(ContainerId container);

  storage::MetadataStore& store_;
  std::map<ContainerId, Views> containers_;
};

}  // namespace epochstore::server
