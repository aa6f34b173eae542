#include "cluster/outages.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <functional>
#include <map>

#include "protocol/problem.h"
#include "runtime/network/refusal.h"

namespace epochstore::cluster {
namespace {

using Nodes = std::vector<const NodeHealth*>;

struct Outage {
  std::string cause;
  std::string selection;  // The arguments of a `node` command that select exactly these servers.
};

// `servers` are in one rack.
Outage describe_outage(const ClusterHealth& health, const Nodes& servers) {
  const NodeHealth& first = *servers.front();
  const std::string reason = first.status.is_ok() ? "its drive or its link to the leader has failed"
                                                  : std::string(first.status.status().message());
  std::map<std::string, size_t> down_counts;  // By host.
  std::vector<uint32_t> ids;
  for (const NodeHealth* server : servers) {
    ++down_counts[server->host];
    ids.push_back(server->id.index);
  }
  const std::string id_list = fmt::format("{}", fmt::join(ids, " "));
  if (servers.size() == 1) {
    return {fmt::format("{} is down: {}", get_node_name(first.id), reason), id_list};
  }
  const auto count_servers = [&](std::string NodeHealth::* field) -> size_t {
    return std::ranges::count_if(health.nodes, [&](const NodeHealth& node) {
      return node.id.role == Role::kServer && node.*field == first.*field;
    });
  };
  const size_t rack_size = count_servers(&NodeHealth::rack);
  const bool is_host = down_counts.size() == 1 && count_servers(&NodeHealth::host) <= rack_size;
  const std::string unit = is_host ? "host " + first.host : "rack " + first.rack;
  const size_t unit_size = is_host ? count_servers(&NodeHealth::host) : rack_size;
  constexpr size_t kMaxListedIdCount = 8;
  return {fmt::format("{} of {} servers of {} are down; {}: {}", servers.size(), unit_size, unit,
                      get_node_name(first.id), reason),
          servers.size() == unit_size           ? "--" + unit
          : servers.size() <= kMaxListedIdCount ? id_list
                                                : "ID..."};
}

template <typename Predicate>
std::vector<Outage> list_outages(const ClusterHealth& health, Predicate is_selected) {
  std::map<std::string_view, Nodes> racks;
  for (const NodeHealth& node : health.nodes) {
    if (is_part_of_outage(health, node) && is_selected(node)) racks[node.rack].push_back(&node);
  }
  std::vector<Outage> outages;
  outages.reserve(racks.size());
  for (const auto& [rack, servers] : racks) outages.push_back(describe_outage(health, servers));
  return outages;
}

}  // namespace

bool is_part_of_outage(const ClusterHealth& health, const NodeHealth& node) {
  if (node.id.role != Role::kServer) return false;
  if (!node.status.is_ok()) return !is_handshake_refusal(node.status.status());
  return node.is_vacated && node.has_failed_disk() &&
         !health.cluster_status->servers(static_cast<int>(node.id.index)).is_up();
}

std::vector<wire::Problem> find_outages(const ClusterHealth& health) {
  std::vector<wire::Problem> problems;
  for (const bool is_planned : {false, true}) {
    const auto is_selected = [&](const NodeHealth& node) {
      return !node.is_vacated && node.is_in_maintenance() == is_planned;
    };
    for (auto& [cause, selection] : list_outages(health, is_selected)) {
      problems.push_back(
          is_planned
              ? make_problem("maintenance", "in maintenance, " + cause,
                             fmt::format("start the servers, and run `epochstore node "
                                         "end-maintenance {}`",
                                         selection))
              : make_problem("node_down", std::move(cause),
                             fmt::format("start the servers, or retire them with `epochstore node "
                                         "remove {}`",
                                         selection)));
    }
  }
  return problems;
}

std::vector<wire::Problem> find_notices(const ClusterHealth& health) {
  std::vector<wire::Problem> notices;
  for (const auto& [cause, selection] :
       list_outages(health, std::mem_fn(&NodeHealth::is_vacated))) {
    notices.push_back(make_problem(
        "node_vacated", "without replicas, " + cause,
        fmt::format("repair and start the servers, or retire them with `epochstore node remove {}`",
                    selection)));
  }
  return notices;
}

}  // namespace epochstore::cluster
