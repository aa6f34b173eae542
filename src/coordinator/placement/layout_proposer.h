#pragma once

#include <set>
#include <utility>

#include "coordinator/leader/leader_context.h"

namespace epochstore::coordinator {

// Places the groups of a new layout, and proposes it ahead of the request that needs it. The log
// stores the result, so that no later change to the placement alters how an entry applies.
class LayoutProposer {
 public:
  explicit LayoutProposer(LeaderContext& context) : context_(context) {}

  // Fills in the default `group_count`.
  Status propose_requested_layout(wire::AddLayoutRequest& request);
  // Does nothing if the map has a layout with the container's code.
  Status propose_missing_layout(const wire::CreateContainerRequest& request);

 private:
  uint32_t compute_default_group_count(uint32_t data_count) const;
  Status propose_layout(uint32_t data_count, uint32_t group_count);

  LeaderContext& context_;
  // The data counts and group counts that have not applied. All ranks of a job may create their
  // container at once.
  std::set<std::pair<uint32_t, uint32_t>> proposed_layouts_;
};

}  // namespace epochstore::coordinator
