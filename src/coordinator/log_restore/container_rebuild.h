#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/id_vector.h"
#include "coordinator/state/stored.pb.h"
#include "epochstore/status.h"
#include "epochstore/types.h"
#include "protocol/schema/inventory.pb.h"

namespace epochstore::coordinator {

// The parts of all inventories that concern one container.
struct ContainerInventory {
  struct Record {
    const wire::ContainerDirective* container = nullptr;
    uint64_t revision = 0;    // Without the last ones that changed only pins.
    bool is_verified = true;  // See wire::LogRebuild::min_verified_revision.
  };
  std::map<ServerId, Record> records;
  std::map<GroupId, std::map<ServerId, const wire::Inventory::Replica*>> replicas;
  std::map<EpochNumber, wire::Digest> sealed_digests;
};

// By group, the members whose records cover it.
using GroupSources = IdVector<GroupId, std::vector<ServerId>>;

// Adds the commit of `epoch` to the record `newest`. Fails unless that is the lowest undecided
// epoch and the servers hold all of its batches.
Status add_confirmed_commit(EpochNumber epoch, const ContainerInventory& inventory,
                            wire::ContainerDirective& newest);

// Adds the earlier commits, and the named snapshots, that other records have to `newest`.
void merge_records(const ContainerInventory& inventory, wire::ContainerDirective& newest);

// Fails if a server would drop a replica that it cannot confirm, although no other member holds the
// group's commits. See wire::LogRebuild for `min_verified_revision`.
Status check_unconfirmed_replicas(const stored::Container& container,
                                  const ContainerInventory& inventory,
                                  uint64_t min_verified_revision);

// `newest` is the container's record at the highest revision. Appends to `undecided` as described
// for RebuiltLog.
Result<stored::Container> rebuild_container(const wire::ContainerDirective& newest,
                                            const ContainerInventory& inventory,
                                            const GroupSources& sources,
                                            std::vector<std::string>& undecided);

}  // namespace epochstore::coordinator
