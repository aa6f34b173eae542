#include "cli/node_selection.h"

#include <set>

#include "config/spelling.h"
#include "runtime/network/address.h"

namespace epochstore::cli {

bool NodeSelection::covers_location(std::string_view host, std::string_view rack) const {
  const auto is_same_rack = [&](const std::string& name) {
    return !rack.empty() && normalize_failure_domain(name) == normalize_failure_domain(rack);
  };
  return std::ranges::any_of(racks, is_same_rack) ||
         std::ranges::any_of(hosts, [&](const auto& name) { return is_same_host(name, host); });
}

void add_location_options(CLI::App& parser, NodeSelection& selection) {
  parser.add_option("--host", selection.hosts, "Hosts, as in the nodes' addresses");
  parser.add_option("--rack", selection.racks, "Racks, which are failure domains");
}

void add_selection_options(CLI::App& parser, NodeSelection& selection) {
  add_number(parser, "servers", selection.server_ids, "Ids or names, such as 2 or server-2", 0,
             UINT32_MAX)
      ->transform(make_prefix_remover("server-"));
  add_location_options(parser, selection);
}

Status check_locations(const NodeSelection& selection,
                       const std::vector<cluster::NodeHealth>& nodes) {
  const auto check_location = [&](const NodeSelection& part, std::string_view kind,
                                  const std::string& name) -> Status {
    const auto is_covered = [&](const auto& node) {
      return part.covers_location(node.host, node.rack);
    };
    if (std::ranges::any_of(nodes, is_covered)) return {};
    return make_error(ErrorCode::kNotFound, "the cluster has no {} {:?}", kind, name);
  };
  for (const std::string& host : selection.hosts) {
    RETURN_IF_ERROR(check_location({.hosts = {host}}, "host", host));
  }
  for (const std::string& rack : selection.racks) {
    RETURN_IF_ERROR(check_location({.racks = {rack}}, "rack", rack));
  }
  return {};
}

Result<std::vector<uint32_t>> select_servers(const NodeSelection& selection,
                                             const wire::ClusterStatus& status,
                                             std::vector<cluster::NodeHealth> coordinators) {
  if (selection.is_empty()) {
    return Status(ErrorCode::kInvalidArgument, "expected server ids, --host or --rack");
  }
  std::set<uint32_t> ids(selection.server_ids.begin(), selection.server_ids.end());
  if (!ids.empty() && std::cmp_greater_equal(*ids.rbegin(), status.servers_size())) {
    return make_error(ErrorCode::kNotFound, "server {} does not exist: the highest id is {}",
                      *ids.rbegin(), status.servers_size() - 1);
  }
  std::vector<cluster::NodeHealth> nodes = std::move(coordinators);
  for (int id = 0; id < status.servers_size(); ++id) {
    const wire::ServerEntry& entry = status.servers(id).entry();
    const auto address = split_address(entry.address());
    nodes.push_back({.status = wire::NodeStatus(),
                     .host = address.is_ok() ? address->host : "",
                     .rack = entry.failure_domain()});
    if (selection.covers_location(nodes.back().host, nodes.back().rack)) ids.insert(id);
  }
  RETURN_IF_ERROR(check_locations(selection, nodes));
  return std::vector(ids.begin(), ids.end());
}

std::string format_subject(const std::vector<uint32_t>& server_ids) {
  return server_ids.size() == 1 ? fmt::format("server {} is", server_ids.front())
                                : fmt::format("{} servers are", server_ids.size());
}

}  // namespace epochstore::cli
