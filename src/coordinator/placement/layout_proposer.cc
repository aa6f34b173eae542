#include "coordinator/placement/layout_proposer.h"

#include <algorithm>

#include "common/error.h"
#include "coordinator/placement/server_loads.h"

namespace epochstore::coordinator {
namespace {

// Of a layout's default size. No layout is ever removed, so a mistyped size must not burden every
// server for good. This also bounds the leader's step that places the groups.
constexpr uint32_t kMaxSizeFactor = 4;

}  // namespace

uint32_t LayoutProposer::compute_default_group_count(uint32_t data_count) const {
  return get_default_group_count(
      std::ranges::count(context_.get_membership().get_map().servers(), wire::ServerEntry::ACTIVE,
                         &wire::ServerEntry::state),
      std::min(data_count, kMaxDataCount));
}

Status LayoutProposer::propose_requested_layout(wire::AddLayoutRequest& request) {
  if (request.group_count() == 0) {
    request.set_group_count(compute_default_group_count(request.data_count()));
  }
  const auto newest = find_newest_layout(context_.get_membership().get_map(), request.data_count());
  if (newest && newest->group_count == request.group_count()) return {};
  return propose_layout(request.data_count(), request.group_count());
}

Status LayoutProposer::propose_missing_layout(const wire::CreateContainerRequest& request) {
  const uint32_t data_count = std::max(request.data_count(), 1U);
  // A request that the log will refuse must leave no layout behind.
  if (find_newest_layout(context_.get_membership().get_map(), data_count) ||
      !context_.state.check_creation(request).is_ok()) {
    return {};
  }
  return propose_layout(data_count,
                        std::max(compute_default_group_count(data_count), request.group_count()));
}

Status LayoutProposer::propose_layout(uint32_t data_count, uint32_t group_count) {
  const std::pair key(data_count, group_count);
  if (proposed_layouts_.contains(key)) return {};
  const Membership& membership = context_.get_membership();
  RETURN_IF_ERROR(membership.check_new_layout(data_count, group_count));
  if (const uint32_t limit = kMaxSizeFactor * compute_default_group_count(data_count);
      group_count > limit) {
    return make_error(ErrorCode::kLimitExceeded,
                      "group_count is {}, and the limit for code {} on the active servers is {}",
                      group_count, format_code(data_count), limit);
  }
  const GroupLayout layout(membership.get_group_count(), group_count, data_count);
  const auto groups = place_groups(membership.get_map(), membership.list_weights(), layout);
  RETURN_IF_ERROR(groups);
  stored::Command command;
  stored::AddLayout& addition = *command.mutable_add_layout();
  *addition.mutable_layout() = encode_layout(layout);
  for (const wire::GroupEntry& group : *groups) {
    for (const wire::Member& member : group.members()) addition.add_servers(member.server());
  }
  context_.runtime.log(LogLevel::kInfo, "adding a layout with code {} and {} groups",
                       format_code(data_count), group_count);
  proposed_layouts_.insert(key);
  context_.proposer.propose_command(std::move(command),
                                    [this, key](const Reply&) { proposed_layouts_.erase(key); });
  return {};
}

}  // namespace epochstore::coordinator
