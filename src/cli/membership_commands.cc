#include "cli/node_selection.h"
#include "cli/output.h"
#include "cli/server_wait.h"
#include "config/host_list.h"

namespace epochstore::cli {
namespace {

using cluster::AdminClient;
using cluster::NodeId;
using cluster::Role;
using ServerIds = std::vector<uint32_t>;

struct AddOptions {
  NodeConfig server;
  std::string data_directory;
  std::vector<std::string> hosts;
  HostLayout layout;
  WaitOptions wait;
};

struct ServerOptions {
  NodeSelection selection;
  WaitOptions wait;
};

const wire::ClusterStatus::Server& get_server(const wire::ClusterStatus& status, uint32_t id) {
  return status.servers(static_cast<int>(id));
}

// Includes the servers of an interrupted removal, which the config does not mark as removed.
Result<ServerIds> find_servers(AdminClient& admin, const Config& config,
                               const NodeSelection& selection) {
  const auto status = admin.get_cluster_status(AdminClient::kCallTimeout);
  RETURN_IF_ERROR(status);
  auto ids = select_servers(selection, *status);
  RETURN_IF_ERROR(ids);
  std::erase_if(*ids, [&](uint32_t id) {
    return id < config.servers.size() && config.servers[id].is_removed &&
           get_server(*status, id).entry().state() == wire::ServerEntry::REMOVED &&
           std::ranges::count(selection.server_ids, id) == 0;
  });
  return ids;
}

Status set_server_state(AdminClient& admin, const ServerIds& ids, wire::ServerEntry::State state) {
  wire::Message request;
  request.mutable_set_server_state()->mutable_servers()->Add(ids.begin(), ids.end());
  request.mutable_set_server_state()->set_state(state);
  return admin.call_leader(std::move(request)).status();
}

// `id` is kept for the scripts that name one server.
Json describe_servers(const ServerIds& ids) {
  return {{"id", ids.size() == 1 ? Json(ids.front()) : Json()}, {"ids", ids}};
}

Status wait_for_rebalance(cluster::LocalCluster& cluster, const ServerIds& ids,
                          const WaitOptions& options) {
  const auto is_finished = [&](const wire::ClusterStatus& status, uint32_t id) -> Result<bool> {
    const NodeId node{Role::kServer, id};
    if (!cluster.get_pid(node)) {
      return make_error(ErrorCode::kUnavailable, "{0} exited: see logs/{0}.log in {1}",
                        get_node_name(node), cluster.get_config().path.parent_path().native());
    }
    const auto& server = get_server(status, id);
    if (server.entry().state() != wire::ServerEntry::ACTIVE) {
      return make_error(ErrorCode::kConflict, "server {} was added, but is now drained or removed",
                        id);
    }
    return server.is_up() && server.group_count() != 0 && server.incomplete_group_count() == 0 &&
           status.moving_group_count() == 0;
  };
  return wait_for_servers(cluster.get_admin_client(), ids, options, "rebalancing", is_finished)
      .status();
}

Result<std::vector<NodeConfig>> list_new_servers(const Config& config, const AddOptions& options) {
  if (options.hosts.empty()) {
    NodeConfig server = options.server;
    set_data_directory(options.data_directory, server);
    return std::vector{server};
  }
  HostLayout layout = options.layout;
  layout.listen_host = options.server.listen_address;
  if (!options.data_directory.empty()) layout.data_directory = options.data_directory;
  std::vector<Host> hosts;
  hosts.reserve(options.hosts.size());
  for (const auto& name : options.hosts) hosts.push_back({name, options.server.failure_domain});
  auto servers = make_host_servers(hosts, layout, config.servers.size());
  RETURN_IF_ERROR(servers);
  for (NodeConfig& server : *servers) set_data_directory(server.data_directory, server);
  return servers;
}

Status run_add(Session& session, const AddOptions& options) {
  const auto opened = session.open_local_cluster();
  RETURN_IF_ERROR(opened);
  cluster::LocalCluster& cluster = **opened;
  auto servers = list_new_servers(cluster.get_config(), options);
  RETURN_IF_ERROR(servers);
  const auto nodes = cluster.add_servers(*std::move(servers));
  RETURN_IF_ERROR(nodes);
  ServerIds ids;
  ServerIds started_ids;
  for (const NodeId node : *nodes) {
    ids.push_back(node.index);
    if (!cluster.should_start_node(node)) continue;
    RETURN_IF_ERROR(cluster.start_node(node));
    started_ids.push_back(node.index);
  }
  const bool is_started = started_ids == ids;
  if (is_started && !options.wait.skip_wait) {
    RETURN_IF_ERROR(wait_for_rebalance(cluster, ids, options.wait));
  }
  const std::string& address = get_node_config(cluster.get_config(), nodes->front()).address;
  const bool is_single = ids.size() == 1;
  std::string text = is_single ? fmt::format("added server {} at {}", ids.front(), address)
                               : fmt::format("added servers {} to {}", ids.front(), ids.back());
  if (!is_started) {
    text += fmt::format(
        "; install the config on {}, run `epochstore node format {}` with the installed config, "
        "and "
        "start {}",
        is_single ? "its host" : "their hosts", is_single ? get_node_name(nodes->front()) : "--all",
        is_single ? "it" : "them");
  }
  Json result = describe_servers(ids);
  result.update({{"address", is_single ? Json(address) : Json()}, {"is_started", is_started}});
  print_result(result, session.use_json(), text);
  return {};
}

void print_state(const Session& session, const ServerIds& ids, std::string_view state) {
  Json result = describe_servers(ids);
  result["state"] = state;
  print_result(result, session.use_json(), fmt::format("{} {}", format_subject(ids), state));
}

// Skips the removed servers of a host or rack.
Result<ServerIds> change_state(AdminClient& admin, const NodeSelection& selection,
                               wire::ServerEntry::State state) {
  const auto status = admin.get_cluster_status(AdminClient::kCallTimeout);
  RETURN_IF_ERROR(status);
  auto ids = select_servers(selection, *status);
  RETURN_IF_ERROR(ids);
  std::erase_if(*ids, [&](uint32_t id) {
    return get_server(*status, id).entry().state() == wire::ServerEntry::REMOVED &&
           std::ranges::count(selection.server_ids, id) == 0;
  });
  RETURN_IF_ERROR(set_server_state(admin, *ids, state));
  return ids;
}

Result<bool> is_drained(const wire::ClusterStatus& status, uint32_t id) {
  if (get_server(status, id).entry().state() != wire::ServerEntry::ACTIVE) {
    return get_server(status, id).group_count() == 0;
  }
  return make_error(ErrorCode::kConflict, "the drain of server {} was undone", id);
}

Status run_drain(Session& session, const ServerOptions& options) {
  const auto admin = session.get_admin_client();
  RETURN_IF_ERROR(admin);
  const auto ids = change_state(**admin, options.selection, wire::ServerEntry::DRAINING);
  RETURN_IF_ERROR(ids);
  if (!options.wait.skip_wait) {
    RETURN_IF_ERROR(wait_for_servers(**admin, *ids, options.wait, "draining", is_drained));
  }
  print_state(session, *ids, options.wait.skip_wait ? "draining" : "drained");
  return {};
}

Status run_undrain(Session& session, const ServerOptions& options) {
  const auto admin = session.get_admin_client();
  RETURN_IF_ERROR(admin);
  const auto ids = change_state(**admin, options.selection, wire::ServerEntry::ACTIVE);
  RETURN_IF_ERROR(ids);
  print_state(session, *ids, "active");
  return {};
}

// Servers that are up are drained first, so that no group drops below three replicas. One request
// covers all servers, so a selection that the cluster cannot do without changes nothing.
Status empty_servers(AdminClient& admin, const ServerIds& ids, const WaitOptions& options) {
  const auto status = wait_for_servers(admin, ids, options, "registration",
                                       [](const auto& current, uint32_t id) -> Result<bool> {
                                         return !get_server(current, id).may_be_registering();
                                       });
  RETURN_IF_ERROR(status);
  ServerIds remaining_ids;
  ServerIds down_ids;
  for (const uint32_t id : ids) {
    if (get_server(*status, id).entry().state() == wire::ServerEntry::REMOVED) continue;
    remaining_ids.push_back(id);
    if (!get_server(*status, id).is_up()) down_ids.push_back(id);
  }
  if (remaining_ids != down_ids) {
    RETURN_IF_ERROR(set_server_state(admin, remaining_ids, wire::ServerEntry::DRAINING));
  }
  if (!down_ids.empty()) {
    RETURN_IF_ERROR(set_server_state(admin, down_ids, wire::ServerEntry::REMOVED));
  }
  // Until its groups are rebuilt, a server may hold a needed copy and must remain startable.
  const auto is_unneeded = [](const wire::ClusterStatus& current, uint32_t id) -> Result<bool> {
    const Result<bool> is_empty = is_drained(current, id);
    RETURN_IF_ERROR(is_empty);
    return *is_empty && !get_server(current, id).is_witness();
  };
  return wait_for_servers(admin, ids, options,
                          remaining_ids != down_ids ? "draining" : "rebuilding", is_unneeded)
      .status();
}

std::string describe_remaining_coordinators(AdminClient& admin, const NodeSelection& selection) {
  std::string text;
  if (selection.hosts.empty() && selection.racks.empty()) return text;
  for (const cluster::NodeHealth& node : admin.get_health().nodes) {
    if (node.id.role != Role::kCoordinator || !selection.covers_location(node.host, node.rack))
      continue;
    text += fmt::format(
        "; {0} remains on {1}: keep its data directory until `epochstore coordinator replace {0} "
        "--address HOST:PORT` has moved it",
        get_node_name(node.id), node.host);
  }
  return text;
}

Status run_remove(Session& session, const ServerOptions& options) {
  const auto cluster = session.open_local_cluster();
  RETURN_IF_ERROR(cluster);
  AdminClient& admin = (*cluster)->get_admin_client();
  RETURN_IF_ERROR((*cluster)->check_config_is_writable());
  const auto ids = find_servers(admin, (*cluster)->get_config(), options.selection);
  RETURN_IF_ERROR(ids);
  const bool is_local = std::ranges::all_of(
      *ids, [&](uint32_t id) { return (*cluster)->has_local_address({Role::kServer, id}); });
  RETURN_IF_ERROR(empty_servers(admin, *ids, options.wait));
  RETURN_IF_ERROR(set_server_state(admin, *ids, wire::ServerEntry::REMOVED));
  RETURN_IF_ERROR((*cluster)->retire_servers(*ids));
  Json result = describe_servers(*ids);
  result.update({{"state", "removed"}, {"is_stopped", is_local}});
  print_result(result, session.use_json(),
               fmt::format("{} removed{}{}", format_subject(*ids),
                           is_local ? " and stopped; the servers' data directories can be deleted"
                                    : "; stop the servers before deleting their data directories",
                           describe_remaining_coordinators(admin, options.selection)));
  return {};
}

void add_addition_command(CommandTable& table, CLI::App& group, const std::string& timeout_text) {
  auto [parser, options] = table.add_json_command(
      group, "add", "Add a server or whole hosts, and start those of this host", run_add);
  table.add_directory_option(parser);
  CLI::Option* const address = parser.add_option(
      "--address", options.server.address, "host:port (default in a local cluster: a free port)");
  CLI::Option* const hosts =
      parser.add_option("--host", options.hosts, "New hosts, instead of one server")
          ->excludes(address);
  add_number(parser, "--servers-per-host", options.layout.servers_per_host, "One per drive", 1,
             kMaxServerCount)
      ->needs(hosts)
      ->capture_default_str();
  add_number(parser, "--base-port", options.layout.base_port, "Servers use the following ports", 1,
             UINT16_MAX)
      ->needs(hosts)
      ->capture_default_str();
  parser.add_option("--listen-address", options.server.listen_address,
                    "Without a port for --host. Default: all interfaces if the last server has "
                    "that, or else the address");
  parser.add_option("--rack,--failure-domain", options.server.failure_domain,
                    "Default: that of the host's other servers, or the host");
  parser.add_option("--data-directory", options.data_directory,
                    "Default: data/server-ID beside the config. For --host, as in `cluster init`");
  parser.add_flag("--no-wait", options.wait.skip_wait, "Do not wait for the rebalance");
  add_timeout_option(parser, options.wait, timeout_text);
}

}  // namespace

void add_membership_commands(CommandTable& table) {
  CLI::App& group =
      table.add_group("node", "Add, drain, maintain and remove servers, hosts and racks");
  const std::string timeout_text = "Limit on the wait; the data continues to move";
  add_addition_command(table, group, timeout_text);
  const auto add_command = [&](const std::string& name, const std::string& description,
                               Status (*run)(Session&, const ServerOptions&)) {
    const auto command = table.add_json_command(group, name, description, run);
    table.add_directory_option(command.parser);
    add_selection_options(command.parser, command.options.selection);
    return command;
  };
  const auto drain = add_command("drain", "Move all replicas off servers", run_drain);
  drain.parser.add_flag("--no-wait", drain.options.wait.skip_wait,
                        "Do not wait until they are empty");
  add_timeout_option(drain.parser, drain.options.wait, timeout_text);
  add_command("undrain", "Undo a drain, so that the servers get replicas again", run_undrain);
  const auto remove =
      add_command("remove", "Drain or rebuild servers' replicas, then retire them", run_remove);
  add_timeout_option(remove.parser, remove.options.wait, timeout_text);
  add_maintenance_commands(table, group);
}

}  // namespace epochstore::cli
