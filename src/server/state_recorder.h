#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/schema/inventory.pb.h"
#include "server/cluster_state.h"
#include "server/snapshot_recorder.h"

namespace epochstore::server {

// What the revisions that a majority restart has lost did to a server's replicas, by container.
struct RejoinPlan {
  std::map<ContainerId, EpochNumber> rewind_epochs;  // The last commit before the lost ones.
  std::map<ContainerId, std::set<EpochNumber>> freed_epochs;  // See FreedViews.
};

// Keeps this server's part of the coordinators' state in the store's metadata. The store makes that
// durable together with every installation and aggregation, so after any crash the recorded state
// is at least as new as the data on disk.
class StateRecorder {
 public:
  StateRecorder(storage::Store& store, const ClusterState& cluster, ServerId self);

  const wire::LogRevision& get_revision() const { return record_.revision(); }
  // False only on a disk that has never been part of a cluster.
  bool has_state() const;
  uint32_t get_cluster_version() const { return record_.cluster_version(); }

  // Fails with kVersionMismatch if the complete `directive` contradicts the record or the data, and
  // must then not be applied. One with `fork_leaderships` fails only like plan_rejoin().
  Status check_directive(const wire::Directive& directive) const;
  // Fails with kConflict if the lost revisions cannot be undone.
  Result<RejoinPlan> plan_rejoin(const wire::Directive& directive) const;
  // Otherwise find_complete_epochs() would count those commits.
  void forget_lost_commits(const RejoinPlan& plan);
  // If the log was rebuilt without verifying this server's record, drops the replicas that may
  // have a lost commit, and returns their count. Runs in the loop step that applies the checked
  // `directive`, before it is applied.
  size_t drop_unconfirmed_replicas(const wire::Directive& directive);
  // Runs in the loop step that applied `directive`.
  void record_directive(const wire::Directive& directive);
  // Precedes a seal report, so that a rebuild finds the members that have certified a commit, and
  // no older release starts on a committed segment of a new format, which it would take for torn. A
  // failure is ignored, since a full drive must still seal the epochs that free its space.
  Task<> flush_new_groups();

  // By group, an epoch through which the record shows that no commit above `installed_through`
  // wrote to the replica. Between a directive and record_directive(), that is the earlier record.
  std::map<GroupId, EpochNumber> find_complete_epochs(ContainerId container) const;
  // The container of `report` is known.
  void add_blocked_replicas(wire::ContainerReport& report) const;

  // Returns one page.
  wire::Inventory build_inventory(const wire::GetInventoryRequest& request) const;

 private:
  Status find_contradiction(const wire::Directive& directive) const;
  // Returns the record of the container if the rebuilt log has not verified it.
  std::optional<wire::ContainerDirective> load_unverified_container(
      const wire::ContainerDirective& container) const;
  std::set<GroupId> list_groups() const;
  void record_map();
  // `previous_groups` are those of the record before this directive, if it has changed the map.
  void record_container(wire::ContainerDirective container,
                        const std::optional<std::set<GroupId>>& previous_groups);
  void drop_installed_digests(ContainerId container, wire::GroupHistory& history) const;
  void erase_container(uint64_t container);
  std::vector<uint64_t> list_containers() const;
  std::optional<wire::ContainerDirective> load_container(uint64_t container) const;

  storage::Store& store_;
  const ClusterState& cluster_;
  const ServerId self_;
  wire::ClusterRecord record_;
  SnapshotRecorder snapshots_{store_};
  // The highest wire::Member::assignment of the record, and of its last flush.
  uint64_t last_assignment_ = 0;
  uint64_t flushed_assignment_ = 0;
  uint32_t flushed_cluster_version_ = 0;
};

}  // namespace epochstore::server
