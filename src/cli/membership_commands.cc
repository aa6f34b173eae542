#include <thread>

#include "cli/cluster_report.h"
#include "cli/command.h"

namespace epochstore::cli {
namespace {

using cluster::AdminClient;
using ServerStatus = wire::ClusterStatus::Server;

struct WaitOptions {
  bool skip_wait = false;
  std::optional<uint64_t> timeout_seconds;
};

struct AddOptions {
  NodeConfig server;
  std::string data_directory;
  WaitOptions wait;
};

struct ServerOptions {
  uint32_t id = 0;
  WaitOptions wait;
};

Result<ServerStatus> find_server(const wire::ClusterStatus& status, uint32_t id) {
  if (id < static_cast<uint32_t>(status.servers_size())) {
    return status.servers(static_cast<int>(id));
  }
  return make_error(ErrorCode::kNotFound, "server {} does not exist: the highest id is {}", id,
                    status.servers_size() - 1);
}

using Predicate = std::function<Result<bool>(const wire::ClusterStatus&, const ServerStatus&)>;

// Polls through leader changes, since moving a server's data can take hours.
Status wait_for_server(AdminClient& admin, uint32_t id, const WaitOptions& options,
                       const std::string& label, const Predicate& is_done) {
  const auto start_time = std::chrono::steady_clock::now();
  ProgressBar progress(label);
  uint32_t peak_moving_count = 0;
  std::string detail;
  while (true) {
    if (const auto status = admin.get_cluster_status(); status.is_ok()) {
      const auto server = find_server(*status, id);
      RETURN_IF_ERROR(server);
      const auto outcome = is_done(*status, *server);
      if (!outcome.is_ok() || *outcome) return outcome.status();
      peak_moving_count = std::max(peak_moving_count, status->moving_group_count());
      detail = fmt::format("server {} is {} with {} groups; rebuild: {}", id,
                           server->is_up() ? "up" : "down", server->group_count(),
                           format_rebuild_progress(*status));
      progress.show_progress(peak_moving_count - status->moving_group_count(), peak_moving_count,
                             format_rebuild_progress(*status));
    } else if (status.status().code() == ErrorCode::kTimeout) {
      detail = status.status().message();
    } else {
      return status.status();
    }
    if (options.timeout_seconds && std::chrono::steady_clock::now() - start_time >
                                       std::chrono::seconds(*options.timeout_seconds)) {
      return make_error(ErrorCode::kTimeout, "{} continues after {} s: {}", label,
                        *options.timeout_seconds, detail);
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

Status set_server_state(AdminClient& admin, uint32_t id, wire::ServerEntry::State state) {
  wire::Message request;
  request.mutable_set_server_state()->add_servers(id);
  request.mutable_set_server_state()->set_state(state);
  return admin.call_leader(std::move(request)).status();
}

Result<bool> is_server_empty(const wire::ClusterStatus& /*status*/, const ServerStatus& server) {
  return server.group_count() == 0;
}

Status wait_for_rebalance(cluster::LocalCluster& cluster, cluster::NodeId node,
                          const WaitOptions& options) {
  const auto is_done = [&](const wire::ClusterStatus& status,
                           const ServerStatus& server) -> Result<bool> {
    if (!cluster.get_pid(node)) {
      return make_error(ErrorCode::kUnavailable, "{0} exited: see logs/{0}.log in {1}",
                        get_node_name(node), cluster.get_config().path.parent_path().native());
    }
    return server.is_up() && server.group_count() != 0 && server.incomplete_group_count() == 0 &&
           status.moving_group_count() == 0;
  };
  return wait_for_server(cluster.get_admin_client(), node.index, options, "rebalancing", is_done);
}

Status run_add(Session& session, const AddOptions& options) {
  const auto cluster = session.open_local_cluster();
  RETURN_IF_ERROR(cluster);
  NodeConfig server = options.server;
  set_data_directory(options.data_directory, server);
  const auto node = (*cluster)->add_server(std::move(server));
  RETURN_IF_ERROR(node);
  const bool is_started = (*cluster)->should_start_node(*node);
  if (is_started) RETURN_IF_ERROR((*cluster)->start_node(*node));
  if (is_started && !options.wait.skip_wait) {
    RETURN_IF_ERROR(wait_for_rebalance(**cluster, *node, options.wait));
  }
  const std::string& address = get_node_config((*cluster)->get_config(), *node).address;
  std::string text = fmt::format("added server {} at {}", node->index, address);
  if (!is_started) {
    text += fmt::format(
        "; install the config on its host, run `epochstore node format {}` with the installed "
        "config, and start it",
        get_node_name(*node));
  }
  print_result({{"id", node->index}, {"address", address}, {"is_started", is_started}},
               session.use_json(), text);
  return {};
}

Status run_drain(Session& session, const ServerOptions& options) {
  const auto admin = session.get_admin_client();
  RETURN_IF_ERROR(admin);
  RETURN_IF_ERROR(set_server_state(**admin, options.id, wire::ServerEntry::DRAINING));
  if (!options.wait.skip_wait) {
    RETURN_IF_ERROR(
        wait_for_server(**admin, options.id, options.wait, "draining", is_server_empty));
  }
  const std::string_view state = options.wait.skip_wait ? "draining" : "drained";
  print_result({{"id", options.id}, {"state", state}}, session.use_json(),
               fmt::format("server {} is {}", options.id, state));
  return {};
}

// A server that is up is drained first, so that no group drops below three replicas.
Status drain_if_up(AdminClient& admin, const ServerOptions& options) {
  const auto status = admin.get_cluster_status(AdminClient::kCallTimeout);
  RETURN_IF_ERROR(status);
  auto server = find_server(*status, options.id);
  RETURN_IF_ERROR(server);
  if (server->may_be_registering()) {
    RETURN_IF_ERROR(wait_for_server(admin, options.id, options.wait, "registration",
                                    [&](const auto& /*cluster*/, const ServerStatus& current) {
                                      *server = current;
                                      return !current.may_be_registering();
                                    }));
  }
  if (!server->is_up() || server->entry().state() == wire::ServerEntry::REMOVED) return {};
  RETURN_IF_ERROR(set_server_state(admin, options.id, wire::ServerEntry::DRAINING));
  return wait_for_server(admin, options.id, options.wait, "draining", is_server_empty);
}

Status run_remove(Session& session, const ServerOptions& options) {
  const auto cluster = session.open_local_cluster();
  RETURN_IF_ERROR(cluster);
  AdminClient& admin = (*cluster)->get_admin_client();
  RETURN_IF_ERROR((*cluster)->check_config_is_writable());
  const bool is_local = (*cluster)->has_local_address({cluster::Role::kServer, options.id});
  RETURN_IF_ERROR(drain_if_up(admin, options));
  RETURN_IF_ERROR(set_server_state(admin, options.id, wire::ServerEntry::REMOVED));
  // Until its groups are rebuilt, the server may hold a needed copy and must remain startable.
  RETURN_IF_ERROR(wait_for_server(admin, options.id, options.wait, "rebuilding", is_server_empty));
  RETURN_IF_ERROR((*cluster)->retire_server(options.id));
  print_result({{"id", options.id}, {"state", "removed"}, {"is_stopped", is_local}},
               session.use_json(),
               fmt::format("server {} is removed{}", options.id,
                           is_local ? " and stopped; its data directory can be deleted"
                                    : "; stop it on its host before deleting its data directory"));
  return {};
}

void add_wait_options(CommandTable& table, CLI::App& parser, WaitOptions& options) {
  table.add_directory_option(parser);
  add_number(parser, "--timeout-seconds", options.timeout_seconds,
             "Limit on the wait; the data continues to move", 1, kMaxTimeoutValue);
}

void add_server_options(CommandTable& table, CLI::App& parser, ServerOptions& options) {
  add_node_argument(parser, "server", options.id);
  add_wait_options(table, parser, options.wait);
}

}  // namespace

void add_membership_commands(CommandTable& table) {
  CLI::App& group = table.add_group("node", "Add, drain and remove storage servers");
  auto [parser, options] = table.add_json_command(
      group, "add", "Add a server, and start it if it belongs to this host", run_add);
  parser.add_option("--address", options.server.address,
                    "host:port (default in a local cluster: a free port)");
  parser.add_option("--listen-address", options.server.listen_address,
                    "Default: all interfaces if the last server has that, or else --address");
  parser.add_option("--failure-domain", options.server.failure_domain,
                    "Default: that of the host's other servers, or the host");
  parser.add_option("--data-directory", options.data_directory,
                    "Default: data/server-ID beside the config");
  parser.add_flag("--no-wait", options.wait.skip_wait, "Do not wait for the rebalance");
  add_wait_options(table, parser, options.wait);

  const auto drain =
      table.add_json_command(group, "drain", "Move all replicas off a server", run_drain);
  add_server_options(table, drain.parser, drain.options);
  drain.parser.add_flag("--no-wait", drain.options.wait.skip_wait, "Do not wait until it is empty");

  const auto remove = table.add_json_command(
      group, "remove", "Drain or rebuild a server's replicas, then retire it", run_remove);
  add_server_options(table, remove.parser, remove.options);
}

}  // namespace epochstore::cli
