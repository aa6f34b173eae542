#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/schema/inventory.pb.h"
#include "server/cluster_state.h"

namespace epochstore::server {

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
  // must then not be applied.
  Status check_directive(const wire::Directive& directive) const;
  // Runs in the loop step that applied `directive`.
  void record_directive(const wire::Directive& directive);

  // By group, an epoch through which the record shows that no commit above `installed_through`
  // wrote to the replica. Between a directive and record_directive(), that is the earlier record.
  std::map<GroupId, EpochNumber> find_complete_epochs(ContainerId container) const;

  // Returns one page.
  wire::Inventory build_inventory(const wire::GetInventoryRequest& request) const;

 private:
  Status find_contradiction(const wire::Directive& directive) const;
  void record_map();
  void record_container(wire::ContainerDirective container);
  void record_snapshots(const wire::ContainerDirective& container);
  // Returns the index of the first snapshot that does not fit in the page, or 0.
  uint32_t load_snapshot_page(uint32_t first_index, wire::ContainerDirective& container) const;
  void erase_container(uint64_t container);
  std::vector<uint64_t> list_containers() const;
  std::optional<wire::ContainerDirective> load_container(uint64_t container) const;

  storage::Store& store_;
  const ClusterState& cluster_;
  const ServerId self_;
  wire::ClusterRecord record_;
  std::map<uint64_t, std::string> incomplete_snapshot_lists_;  // Encoded, by container.
};

}  // namespace epochstore::server
