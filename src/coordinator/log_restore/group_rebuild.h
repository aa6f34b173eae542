#pragma once

#include <string>
#include <vector>

#include "coordinator/log_restore/container_rebuild.h"

namespace epochstore::coordinator {

// Each rebuilt log starts its revisions and indexes at the next multiple of this.
inline constexpr uint64_t kIndexesPerLog = 100'000'000'000;

// Inventories that have a record, by descending revision.
using Inventories = std::vector<const wire::Inventory*>;

// Adds the groups to the map of `snapshot`, which has the servers. If absent servers may hold a
// commit, it appends to `undecided`, and makes them refuse the log.
Result<GroupSources> rebuild_groups(const Inventories& inventories, stored::Snapshot& snapshot,
                                    std::vector<std::string>& undecided);

}  // namespace epochstore::coordinator
