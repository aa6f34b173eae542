#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator/log_restore/container_rebuild.h"

namespace epochstore::coordinator {

// Each rebuilt log starts its revisions and indexes at the next multiple of this.
inline constexpr uint64_t kIndexesPerLog = 100'000'000'000;

// Inventories that have a record, by descending revision.
using Inventories = std::vector<const wire::Inventory*>;

struct RebuiltGroups {
  GroupSources sources;
  // A server records a group without data only after a delay. So these groups are unwritten, or
  // their members are missing. The error applies in the second case.
  std::map<GroupId, Status> unrecorded_groups;
};

// Adds the groups to the map of `snapshot`, which has the servers. If absent servers may hold a
// commit, it appends to `undecided`, and makes them refuse the log.
Result<RebuiltGroups> rebuild_groups(const Inventories& inventories, stored::Snapshot& snapshot,
                                     std::vector<std::string>& undecided);

}  // namespace epochstore::coordinator
