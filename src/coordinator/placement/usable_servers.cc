#include "coordinator/placement/usable_servers.h"

#include <algorithm>
#include <set>

#include "common/error.h"

namespace epochstore::coordinator {
namespace {

using ServerPredicate = absl::FunctionRef<bool(ServerId)>;

// A server with replicas is expected back until it is lost. One without them has to be up.
bool is_usable(const Membership& membership, const ServerMonitor& monitor, ServerId server) {
  return monitor.is_up(server) ||
         (!membership.get_groups_of(server).empty() && !monitor.is_lost(server));
}

int count_active_domains(const Membership& membership, ServerPredicate is_counted) {
  std::set<uint32_t> domains;
  for (const ServerId server : membership.get_server_ids()) {
    if (membership.get_server(server).state() == wire::ServerEntry::ACTIVE && is_counted(server)) {
      domains.insert(membership.get_domain(server));
    }
  }
  return static_cast<int>(domains.size());
}

}  // namespace

Result<wire::ClusterMap> select_layout_servers(const Membership& membership,
                                               const ServerMonitor& monitor,
                                               const GroupLayout& layout) {
  const bool has_enough_domains = count_active_domains(membership, [&](ServerId server) {
                                    return is_usable(membership, monitor, server);
                                  }) >= layout.get_member_count();
  // A server that is not yet suspected may still be registering with this leader.
  const auto is_selected = [&](ServerId server) {
    return is_usable(membership, monitor, server) ||
           (!has_enough_domains && !monitor.is_suspected(server));
  };
  if (const int count = count_active_domains(membership, is_selected);
      count < layout.get_member_count()) {
    return make_error(ErrorCode::kConflict,
                      "the code {} needs {} failure domains, and only {} have a server that has "
                      "started and is not lost",
                      format_code(layout.data_count), layout.get_member_count(), count);
  }
  wire::ClusterMap map;
  for (const ServerId server : membership.get_server_ids()) {
    wire::ServerEntry& entry = *map.add_servers() = membership.get_server(server);
    if (!is_selected(server)) entry.set_state(wire::ServerEntry::REMOVED);
  }
  return map;
}

Status check_remaining_domains(const Membership& membership, const ServerMonitor& monitor,
                               const wire::SetServerStateRequest& request) {
  if (request.state() == wire::ServerEntry::ACTIVE || membership.get_layouts().empty()) return {};
  const std::set<uint32_t> leaving_servers(request.servers().begin(), request.servers().end());
  const auto stays_active = [&](ServerId server) {
    return !leaving_servers.contains(server.value);
  };
  // An operator may drain a rack before its successor has started.
  const auto is_expected = [&](ServerId server) {
    return is_usable(membership, monitor, server) || !monitor.is_suspected(server) ||
           (membership.get_process(server).incarnation() == 0 &&
            membership.get_groups_of(server).empty());
  };
  const int required_count =
      std::ranges::max(membership.get_layouts(), {}, &GroupLayout::data_count).get_member_count();
  const int remaining_count = count_active_domains(
      membership, [&](ServerId server) { return stays_active(server) && is_expected(server); });
  // The log refuses a request that leaves too few domains even with the lost ones.
  if (remaining_count >= std::min(required_count, count_active_domains(membership, is_expected)) ||
      count_active_domains(membership, stays_active) < required_count) {
    return {};
  }
  return make_error(ErrorCode::kConflict,
                    "{} failure domains would remain whose servers are not lost, and {} are "
                    "required: first start the lost servers, or add others",
                    remaining_count, required_count);
}

}  // namespace epochstore::coordinator
