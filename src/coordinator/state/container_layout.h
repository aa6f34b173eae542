// Which groups a new container gets.
#pragma once

#include <map>

#include "coordinator/state/container.h"
#include "protocol/group_layout.h"

namespace epochstore::coordinator {

// Returns the newest layout with the requested code, or as many of its groups as requested.
Result<GroupLayout> choose_container_layout(const wire::ClusterMap& map,
                                            const std::map<uint64_t, Container>& containers,
                                            const wire::CreateContainerRequest& request);

// Returns the layout that the leader has proposed ahead of `request`; see LayoutProposer.
Result<wire::GroupLayout> confirm_layout(const wire::ClusterMap& map,
                                         const wire::AddLayoutRequest& request);

}  // namespace epochstore::coordinator
