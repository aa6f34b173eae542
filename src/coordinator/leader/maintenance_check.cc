#include "coordinator/leader/maintenance_check.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/error.h"
#include "coordinator/leader/space_problems.h"

namespace epochstore::coordinator {
namespace {

// Extending the maintenance of a stopped server stops nothing. Any other server that is silent may
// resume, and then be stopped.
bool is_already_stopped(const ServerMonitor& monitor, ServerId server) {
  return monitor.is_suspected(server) &&
         monitor.get_remaining_maintenance(server) != Duration::zero();
}

// Names why each of `servers` would not count.
std::string describe_servers(const ServerMonitor& monitor, const ServerMask& is_requested,
                             const std::vector<ServerId>& servers) {
  std::vector<std::string> texts;
  for (const ServerId server : servers) {
    const bool is_in_maintenance = monitor.get_remaining_maintenance(server) != Duration::zero();
    texts.push_back(fmt::format("server-{} {}", server,
                                is_requested[server]    ? "would stop"
                                : is_in_maintenance     ? "is in maintenance"
                                : monitor.is_up(server) ? "is catching up"
                                                        : "is down"));
  }
  return fmt::format("{}", fmt::join(texts, ", "));
}

std::set<GroupId> list_affected_groups(const Membership& membership, const ServerMonitor& monitor,
                                       const ServerMask& is_requested) {
  std::set<GroupId> groups;
  for (const ServerId server : list_servers(is_requested)) {
    if (is_already_stopped(monitor, server)) continue;
    groups.insert(membership.get_groups_of(server).begin(), membership.get_groups_of(server).end());
  }
  return groups;
}

Status check_groups(const Membership& membership, const ServerMonitor& monitor,
                    const std::set<GroupId>& groups, const ServerMask& is_requested,
                    const ServerMask& is_stopped) {
  size_t unsafe_count = 0;
  int min_copy_count = kMinCopyCount;
  std::string example;
  for (const GroupId group : groups) {
    MemberMask missing_members = monitor.find_lagging_members(group);
    std::vector<ServerId> missing_servers;
    for (size_t index = 0; const Membership::Replica& replica : membership.get_replicas(group)) {
      if (is_stopped[replica.server]) missing_members.set(index);
      if (missing_members[index++]) missing_servers.push_back(replica.server);
    }
    const int copy_count = membership.count_copies(group, ~missing_members);
    unsafe_count += copy_count < kMinCopyCount;
    if (copy_count >= min_copy_count) continue;
    min_copy_count = copy_count;
    example = fmt::format("in group {}, {}", group,
                          describe_servers(monitor, is_requested, missing_servers));
  }
  if (unsafe_count == 0) return {};
  return make_error(ErrorCode::kConflict,
                    "the stop would {}: {} groups would have fewer than {} complete copies; {}",
                    min_copy_count == 0 ? "make data unavailable" : "stop commits", unsafe_count,
                    kMinCopyCount, example);
}

// A group that is changing its members ends without one of those that check_groups() has counted.
Status check_moves(const Membership& membership, const std::set<GroupId>& groups,
                   const ServerMask& is_stopped) {
  for (const GroupId group : groups) {
    std::set<uint32_t> stopped_domains;
    for (const Membership::Replica& replica : membership.get_replicas(group)) {
      if (is_stopped[replica.server]) stopped_domains.insert(replica.domain);
    }
    if (std::ssize(stopped_domains) <= kReplicaCount - kMinCopyCount) continue;
    return make_error(ErrorCode::kConflict,
                      "the stop could stop commits: group {} is moving, and {} of its failure "
                      "domains would be in maintenance",
                      group, stopped_domains.size());
  }
  return {};
}

// A group that has no room even without the stop is no obstacle, since the operator may be about to
// install larger drives.
Status check_space(const Membership& membership, const ServerMonitor& monitor,
                   const std::set<GroupId>& groups, const ServerMask& is_stopped) {
  const wire::ClusterStatus status = monitor.describe_cluster();
  const auto has_room = [&](const wire::Member& member) {
    return !is_full(monitor.get_space(), status, ServerId(member.server()));
  };
  const auto remains_with_room = [&](const wire::Member& member) {
    return has_room(member) && !is_stopped[ServerId(member.server())];
  };
  for (const GroupId group : groups) {
    const auto& members = membership.get_group(group).members();
    const auto full_member = std::ranges::find_if_not(members, has_room);
    if (full_member == members.end() || membership.count_copies(group, has_room) < kMinCopyCount ||
        membership.count_copies(group, remains_with_room) >= kMinCopyCount) {
      continue;
    }
    return make_error(ErrorCode::kConflict,
                      "the stop would stop commits: in group {}, server-{} has no room for the "
                      "next checkpoint",
                      group, full_member->server());
  }
  return {};
}

Status check_witnesses(const wire::ClusterMap& map, const ServerMonitor& monitor,
                       const WitnessTracker& witnesses, const ServerMask& is_requested,
                       const ServerMask& is_stopped) {
  const auto is_counted = [&](ServerId server) {
    return !is_stopped[server] && witnesses.can_record(server);
  };
  if (has_record_quorum(map, is_counted) && has_acceptance_quorum(map, is_counted)) return {};
  std::vector<ServerId> missing_servers;
  bool stops_witness = false;
  for (const ServerId server : list_witnesses(map)) {
    if (!is_counted(server)) missing_servers.push_back(server);
    stops_witness |= is_requested[server] && !is_already_stopped(monitor, server);
  }
  if (!stops_witness) return {};
  return make_error(ErrorCode::kConflict,
                    "the stop would stop commits: the {} witnesses would have no quorum; {}",
                    list_witnesses(map).size(),
                    describe_servers(monitor, is_requested, missing_servers));
}

Status check_coordinators(const LeaderContext& context,
                          const wire::SetMaintenanceRequest& request) {
  const int count = request.is_coordinator_ready_size();
  int remaining_count = 0;
  bool stops_coordinator = false;
  for (int index = 0; index < count; ++index) {
    const bool is_ready = request.is_coordinator_ready(index);
    const bool is_requested = std::ranges::count(request.coordinators(), index) != 0;
    const bool is_in_maintenance =
        context.state.get_maintenance().get_coordinator_end_ms(index) > context.get_uptime_ms();
    stops_coordinator |= is_requested && (is_ready || !is_in_maintenance);
    remaining_count += is_ready && !is_requested && !is_in_maintenance;
  }
  if (!stops_coordinator || 2 * remaining_count > count) return {};
  return make_error(ErrorCode::kConflict,
                    "the stop would take the coordinators' majority: {} of {} would be up and not "
                    "in maintenance",
                    remaining_count, count);
}

}  // namespace

Status check_maintenance(const LeaderContext& context, const ServerMonitor& monitor,
                         const WitnessTracker& witnesses,
                         const wire::SetMaintenanceRequest& request) {
  const Membership& membership = context.get_membership();
  RETURN_IF_ERROR(MaintenanceTable::validate_request(request, membership.get_server_count()));
  if (request.duration_ms() == 0) return {};
  ServerMask is_requested(membership.get_server_count());
  for (const ServerId server : view_as_ids<ServerId>(request.servers())) is_requested[server] = 1;
  ServerMask is_stopped = is_requested;
  for (const ServerId server : membership.get_server_ids()) {
    if (monitor.get_remaining_maintenance(server) != Duration::zero()) is_stopped[server] = 1;
  }
  const std::set<GroupId> groups = list_affected_groups(membership, monitor, is_requested);
  RETURN_IF_ERROR(check_groups(membership, monitor, groups, is_requested, is_stopped));
  RETURN_IF_ERROR(check_moves(membership, groups, is_stopped));
  RETURN_IF_ERROR(check_space(membership, monitor, groups, is_stopped));
  RETURN_IF_ERROR(
      check_witnesses(membership.get_map(), monitor, witnesses, is_requested, is_stopped));
  return check_coordinators(context, request);
}

}  // namespace epochstore::coordinator
