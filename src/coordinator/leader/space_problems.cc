#include "coordinator/leader/space_problems.h"

#include <algorithm>

#include "common/error.h"
#include "protocol/data/catalog.h"
#include "protocol/problem.h"
#include "protocol/space_remedy.h"

namespace epochstore::coordinator {
namespace {

constexpr int kMaxListedContainerCount = 8;

void add_problem(wire::ClusterStatus& status, std::string_view kind, std::string cause) {
  wire::Problem& problem = *status.add_problems() =
      make_problem(kind, std::move(cause), std::string(kNoSpaceRemedy));
  problem.set_allows_restart(true);
}

void add_full_servers(const SpaceMonitor& space, wire::ClusterStatus& status) {
  const auto& forecasts = space.get_forecasts();
  int full_count = 0;
  std::string first_server;
  for (int id = 0; id < status.servers_size(); ++id) {
    const wire::ClusterStatus::Server& server = status.servers(id);
    const SpaceMonitor::Forecast& forecast = forecasts[ServerId(id)];
    if (!is_full(space, status, ServerId(id)) || full_count++ != 0) continue;
    first_server = fmt::format(
        "server-{} has {} bytes available, and needs {:.0f} of its {:.0f} for the retained epochs "
        "and one more",
        id, server.available_bytes(), forecast.required_bytes, forecast.capacity_bytes);
  }
  if (full_count == 0) return;
  add_problem(
      status, "no_space",
      fmt::format("{} servers have no room for the next checkpoint: {}", full_count, first_server));
}

void add_containers_at_limit(const LeaderContext& context, const SpaceMonitor& space,
                             wire::ClusterStatus& status) {
  int listed_count = 0;
  for (const auto& [id, container] : context.state.get_containers()) {
    const Retention& retention = container.get_retention();
    if (retention.get_pins().empty()) continue;
    const auto limit = space.find_held_epoch_limit(container);
    if (!limit || retention.get_held_count() < limit->max_epoch_count()) continue;
    add_problem(status, "held_epoch_limit",
                fmt::format("container {} refuses pins of further epochs, to leave server-{} room "
                            "for the next checkpoint; {}",
                            quote_text(container.get_name()), limit->server(),
                            retention.describe_holders()));
    if (++listed_count == kMaxListedContainerCount) return;
  }
}

void add_blocked_rebuild(const LeaderContext& context, const SpaceMonitor& space,
                         wire::ClusterStatus& status) {
  const auto has_learner = [](const wire::GroupEntry& group) {
    return std::ranges::any_of(group.members(), &wire::Member::is_learner);
  };
  if (status.moving_group_count() == 0 ||
      std::ranges::any_of(context.get_membership().get_map().groups(), has_learner)) {
    return;
  }
  const Membership& membership = context.get_membership();
  const auto is_leaving = [&](const Membership::Replica& replica) {
    const wire::ClusterStatus::Server& server =
        status.servers(static_cast<int>(replica.server.value));
    return !server.is_up() || server.entry().state() != wire::ServerEntry::ACTIVE;
  };
  ServerMask full_servers(membership.get_server_count());
  for (const GroupLayout& layout : membership.get_layouts()) {
    const SpaceBudget budget = space.make_budget(&SpaceMonitor::Demand::required_bytes, layout);
    if (budget.free_bytes.empty()) continue;
    std::optional<GroupId> largest_group;  // Of those that wait.
    for (const GroupId group : layout.get_group_ids()) {
      if (std::ranges::any_of(membership.get_replicas(group), is_leaving) &&
          (!largest_group || budget.replica_bytes[group] > budget.replica_bytes[*largest_group])) {
        largest_group = group;
      }
    }
    if (!largest_group) continue;
    for (const ServerId server : membership.get_server_ids())
      full_servers[server] |= !budget.has_room(*largest_group, server);
  }
  const size_t full_count = list_servers(full_servers).size();
  if (full_count == 0) return;
  add_problem(status, "rebuild_no_space",
              fmt::format("{} groups wait for a new replica, for which {} servers have no room",
                          status.moving_group_count(), full_count));
}

}  // namespace

bool is_full(const SpaceMonitor& space, const wire::ClusterStatus& status, ServerId server) {
  const SpaceMonitor::Forecast& forecast = space.get_forecasts()[server];
  return forecast.capacity_bytes != 0 &&
         (status.servers(static_cast<int>(server.value)).available_bytes() == 0 ||
          forecast.required_bytes > forecast.capacity_bytes);
}

void add_space_problems(const LeaderContext& context, const SpaceMonitor& space,
                        wire::ClusterStatus& status) {
  add_full_servers(space, status);
  add_containers_at_limit(context, space, status);
  add_blocked_rebuild(context, space, status);
}

}  // namespace epochstore::coordinator
