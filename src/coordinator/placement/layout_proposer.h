#pragma once

#include <optional>
#include <set>
#include <utility>

#include "coordinator/leader/server_monitor.h"
#include "coordinator/placement/server_loads.h"

namespace epochstore::coordinator {

// Places the groups of a new layout, and proposes it ahead of the request that needs it. The log
// stores the result, so that no later change to the placement alters how an entry applies.
class LayoutProposer {
 public:
  LayoutProposer(LeaderContext& context, const ServerMonitor& monitor)
      : context_(context), monitor_(monitor) {}

  // Takes one bounded step towards the layout that `request` needs. Returns whether that layout
  // exists or is proposed, or none is needed; otherwise the caller repeats the call in a later loop
  // iteration. Fills in the default `group_count` of a wire::AddLayoutRequest.
  Result<bool> prepare_layout(wire::Message& request);

 private:
  using LayoutSize = std::pair<uint32_t /*data count*/, uint32_t /*group count*/>;

  uint32_t compute_default_group_count(uint32_t data_count) const;
  Result<bool> prepare_requested_layout(wire::AddLayoutRequest& request);
  Result<bool> prepare_missing_layout(const wire::CreateContainerRequest& request);
  Result<bool> continue_placement(uint32_t data_count, uint32_t group_count);
  void propose_layout(const GroupLayout& layout, const std::vector<wire::GroupEntry>& groups);

  LeaderContext& context_;
  const ServerMonitor& monitor_;
  std::optional<GroupPlacer> placer_;
  LayoutSize placer_size_;
  // Those that have not applied. All ranks of a job may create their container at once.
  std::set<LayoutSize> proposed_layouts_;
};

}  // namespace epochstore::coordinator
