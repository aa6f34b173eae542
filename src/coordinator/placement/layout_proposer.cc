#include "coordinator/placement/layout_proposer.h"

#include <algorithm>
#include <set>

#include "common/error.h"
#include "coordinator/placement/usable_servers.h"

namespace epochstore::coordinator {
namespace {

// Of a layout's default size. No layout is ever removed, so a mistyped size must not burden every
// server for good. This also bounds the leader's step that applies the layout.
constexpr uint32_t kMaxSizeFactor = 4;
constexpr uint32_t kPlacedReplicasPerStep = 2048;  // About a millisecond.

// A new group can combine any active servers, whose stops were judged safe only for the old groups.
Status check_maintenance_domains(const LeaderContext& context) {
  const Membership& membership = context.get_membership();
  std::set<uint32_t> domains;
  for (const ServerId server : membership.get_server_ids()) {
    if (membership.get_server(server).state() == wire::ServerEntry::ACTIVE &&
        context.state.get_maintenance().get_server_end_ms(server) > context.get_uptime_ms()) {
      domains.insert(membership.get_domain(server));
    }
  }
  if (std::ssize(domains) <= kReplicaCount - kMinCopyCount) return {};
  return make_error(ErrorCode::kConflict,
                    "no layout can be added while servers of {} failure domains are in maintenance",
                    domains.size());
}

}  // namespace

uint32_t LayoutProposer::compute_default_group_count(uint32_t data_count) const {
  return get_default_group_count(
      std::ranges::count(context_.get_membership().get_map().servers(), wire::ServerEntry::ACTIVE,
                         &wire::ServerEntry::state),
      std::min(data_count, kMaxDataCount));
}

Result<bool> LayoutProposer::prepare_layout(wire::Message& request) {
  if (request.has_add_layout()) return prepare_requested_layout(*request.mutable_add_layout());
  if (request.has_create_container()) return prepare_missing_layout(request.create_container());
  return true;
}

Result<bool> LayoutProposer::prepare_requested_layout(wire::AddLayoutRequest& request) {
  if (request.group_count() == 0) {
    request.set_group_count(compute_default_group_count(request.data_count()));
  }
  const auto newest = find_newest_layout(context_.get_membership().get_map(), request.data_count());
  if (newest && newest->group_count == request.group_count()) return true;
  return continue_placement(request.data_count(), request.group_count());
}

Result<bool> LayoutProposer::prepare_missing_layout(const wire::CreateContainerRequest& request) {
  const uint32_t data_count = std::max(request.data_count(), 1U);
  // A request that the log will refuse must leave no layout behind.
  if (find_newest_layout(context_.get_membership().get_map(), data_count) ||
      !context_.state.check_creation(request).is_ok()) {
    return true;
  }
  return continue_placement(
      data_count, std::max(compute_default_group_count(data_count), request.group_count()));
}

Result<bool> LayoutProposer::continue_placement(uint32_t data_count, uint32_t group_count) {
  const LayoutSize size(data_count, group_count);
  if (proposed_layouts_.contains(size)) return true;
  const Membership& membership = context_.get_membership();
  RETURN_IF_ERROR(membership.check_new_layout(data_count, group_count));
  RETURN_IF_ERROR(check_maintenance_domains(context_));
  if (const uint32_t limit = kMaxSizeFactor * compute_default_group_count(data_count);
      group_count > limit) {
    return make_error(ErrorCode::kLimitExceeded,
                      "group_count is {}, and the limit for code {} on the active servers is {}",
                      group_count, format_code(data_count), limit);
  }
  const GroupLayout layout(membership.get_group_count(), group_count, data_count);
  const Result<wire::ClusterMap> servers = select_layout_servers(membership, monitor_, layout);
  RETURN_IF_ERROR(servers);
  if (std::exchange(placer_size_, size) != size || !placer_) {
    placer_.emplace(*servers, membership.list_weights(), layout);
  }
  const Status status =
      placer_->place_next_groups(kPlacedReplicasPerStep / layout.get_member_count());
  if (status.is_ok() && !placer_->is_finished()) return false;
  const bool is_current = placer_->has_same_servers(*servers);
  if (status.is_ok() && is_current) propose_layout(layout, placer_->take_groups());
  placer_.reset();
  RETURN_IF_ERROR(status);
  return is_current;
}

void LayoutProposer::propose_layout(const GroupLayout& layout,
                                    const std::vector<wire::GroupEntry>& groups) {
  stored::Command command;
  stored::AddLayout& addition = *command.mutable_add_layout();
  *addition.mutable_layout() = encode_layout(layout);
  for (const wire::GroupEntry& group : groups) {
    for (const wire::Member& member : group.members()) addition.add_servers(member.server());
  }
  context_.runtime.log(LogLevel::kInfo, "adding a layout with code {} and {} groups",
                       format_code(layout.data_count), layout.group_count);
  const LayoutSize size(layout.data_count, layout.group_count);
  proposed_layouts_.insert(size);
  context_.proposer.propose_command(std::move(command),
                                    [this, size](const Reply&) { proposed_layouts_.erase(size); });
}

}  // namespace epochstore::coordinator
