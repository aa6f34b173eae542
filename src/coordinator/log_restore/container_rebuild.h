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
  std::map<ServerId, const wire::ContainerDirective*> records;
  std::map<GroupId, std::map<ServerId, const wire::Inventory::Replica*>> replicas;
  std::map<EpochNumber, wire::Digest> sealed_digests;
};

// By group, the members whose records cover it.
using GroupSources = IdVector<GroupId, std::vector<ServerId>>;

// Adds the commit of `epoch` to the record `newest`. Fails unless that is the lowest undecided
// epoch and the servers hold all of its batches.
Status add_confirmed_commit(EpochNumber epoch, const ContainerInventory& inventory,
                            wire::ContainerDirective& newest);

// `newest` is the container's record at the highest revision. Appends to `undecided` as described
// for RebuiltLog.
stored::Container rebuild_container(const wire::ContainerDirective& newest,
                                    const ContainerInventory& inventory,
                                    const GroupSources& sources,
                                    std::vector<std::string>& undecided);

}  // namespace epochstore::coordinator
