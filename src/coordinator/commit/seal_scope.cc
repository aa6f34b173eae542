#include "coordinator/commit/seal_scope.h"

#include "coordinator/state/witness_set.h"

namespace epochstore::coordinator {

SealScope::SealScope(const Membership& membership, const GroupLayout& layout,
                     const GroupList& written_groups) {
  if (const auto& listed_groups = written_groups.get_groups()) {
    groups.assign(listed_groups->lower_bound(GroupId(layout.first_group)),
                  listed_groups->lower_bound(GroupId(layout.get_end_group())));
  } else {
    groups = layout.list_groups();
  }
  has_all_groups = groups.size() == layout.group_count;
  add_servers(membership);
}

void SealScope::add_servers(const Membership& membership) {
  membership.select_members(groups, servers);
  for (const ServerId server : list_witnesses(membership.get_map())) servers[server] = true;
}

}  // namespace epochstore::coordinator
