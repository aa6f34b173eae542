#pragma once

#include <vector>

#include "coordinator/state/membership.h"
#include "protocol/group_list.h"

namespace epochstore::coordinator {

// The groups that a sealed epoch may have written, and the servers that get its seal order: their
// members, and the witnesses. Only the cost of a commit depends on it. If it omitted a written
// group, the digests would not add up, and the epoch would abort.
struct SealScope {
  SealScope(const Membership& membership, const GroupLayout& layout,
            const GroupList& written_groups);

  // Called after each change of the map. A former member remains, since it has the order.
  void add_servers(const Membership& membership);

  std::vector<GroupId> groups;  // Ascending.
  bool has_all_groups = false;  // Of the container.
  ServerMask servers;
};

}  // namespace epochstore::coordinator
