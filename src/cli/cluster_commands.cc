#include <unistd.h>

#include <iostream>
#include <thread>

#include "cli/cluster_report.h"
#include "cli/command.h"
#include "cli/layout_options.h"
#include "client/session/container_settings.h"
#include "cluster/outages.h"
#include "common/file.h"
#include "config/host_list.h"
#include "config/setting_table.h"

namespace epochstore::cli {
namespace {

using cluster::ClusterHealth;
using cluster::LocalCluster;
using cluster::NodeId;
using cluster::Role;

constexpr size_t kMaxHostListBytes = size_t{16} << 20;

// What is fixed when a cluster is created.
struct FormatOptions {
  uint32_t group_count = 0;
  std::vector<std::string> assignments;
};

struct UpOptions {
  std::optional<uint32_t> server_count;
  std::optional<uint32_t> coordinator_count;
  FormatOptions format;
  uint64_t timeout_seconds = 300;
  bool skip_wait = false;
};

struct InitOptions {
  std::string host_file;
  std::string coordinator_host_file;
  HostLayout layout;
  FormatOptions format;
};

struct StatusOptions {
  bool watch = false;
  NodeTableOptions table;
  bool require_healthy = false;
};

struct RestartOptions {
  uint64_t timeout_seconds = 600;
};

struct PlacementOptions {
  std::string placement;
};

struct NoOptions {};

Status apply_assignments(const FormatOptions& options, Settings& settings) {
  for (const std::string& assignment : options.assignments) {
    RETURN_IF_ERROR(apply_setting_assignment(settings, assignment));
  }
  return {};
}

Result<std::unique_ptr<LocalCluster>> create_cluster(const Session& session,
                                                     const UpOptions& options) {
  cluster::ClusterShape shape{.group_count = options.format.group_count};
  shape.server_count = options.server_count.value_or(shape.server_count);
  shape.coordinator_count = options.coordinator_count.value_or(shape.coordinator_count);
  RETURN_IF_ERROR(apply_assignments(options.format, shape.settings));
  return LocalCluster::create(
      {.directory = session.get_directory(), .executable = get_own_executable()}, shape);
}

// Options that describe another cluster are refused instead of ignored. A server count below the
// current one is accepted, so that the original command still works after `node add`.
Status check_existing_cluster(const Config& config, const UpOptions& options) {
  if (options.server_count > config.servers.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--servers is {}, but {} has {}: use `epochstore node add`",
                      *options.server_count, config.path.native(), config.servers.size());
  }
  if (options.coordinator_count.value_or(config.coordinators.size()) !=
          config.coordinators.size() ||
      (options.format.group_count != 0 && options.format.group_count != config.group_count)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} has {} coordinators, which `epochstore coordinator resize` changes, "
                      "and {} groups, which cannot change",
                      config.path.native(), config.coordinators.size(), config.group_count);
  }
  Settings settings = config.settings;
  RETURN_IF_ERROR(apply_assignments(options.format, settings));
  if (list_settings(settings) == list_settings(config.settings)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "--set differs from {}: edit its [settings], then run `epochstore cluster "
                    "restart`",
                    config.path.native());
}

Status start_cluster(LocalCluster& cluster, const UpOptions& options) {
  if (options.skip_wait) return cluster.start_missing_nodes();
  ProgressBar progress("starting");
  return cluster.start(
      std::chrono::seconds(options.timeout_seconds), [&](const ClusterHealth& health) {
        const auto ready_count = std::ranges::count_if(health.nodes, [](const auto& node) {
          return node.status.is_ok() && node.status->is_ready();
        });
        progress.show_progress(static_cast<double>(ready_count),
                               static_cast<double>(health.nodes.size()),
                               summarize_problems(health));
      });
}

Status run_up(Session& session, const UpOptions& options) {
  bool is_new = !session.get_directory().empty() && !does_path_exist(session.get_config_path());
  auto cluster = is_new ? create_cluster(session, options) : session.open_local_cluster();
  if (cluster.status().code() == ErrorCode::kAlreadyExists &&
      does_path_exist(session.get_config_path())) {
    is_new = false;  // A concurrent command created it.
    cluster = session.open_local_cluster();
  }
  RETURN_IF_ERROR(cluster);
  const Config& config = (*cluster)->get_config();
  if (!is_new) RETURN_IF_ERROR(check_existing_cluster(config, options));
  if (Status status = start_cluster(**cluster, options); !status.is_ok()) {
    if (is_new) std::ignore = (*cluster)->stop();
    return status;
  }
  const size_t node_count = (*cluster)->list_nodes().size();
  print_result(
      {{"config", config.path.native()}, {"local_node_count", node_count}}, session.use_json(),
      fmt::format("{} nodes run on this host{}; config: {}", node_count,
                  options.skip_wait ? "" : " and the cluster is healthy", config.path.native()));
  return {};
}

Status run_down(Session& session, const NoOptions& /*options*/) {
  const auto cluster = session.open_local_cluster();
  RETURN_IF_ERROR(cluster);
  const size_t running_count = (*cluster)->list_running_nodes().size();
  RETURN_IF_ERROR((*cluster)->stop());
  print_result({{"stopped_node_count", running_count}}, session.use_json(),
               fmt::format("stopped {} nodes", running_count));
  return {};
}

Result<std::vector<Host>> read_host_list(const std::string& path) {
  const auto text = read_whole_file(path, kMaxHostListBytes);
  RETURN_IF_ERROR(text);
  auto hosts = parse_host_list(*text);
  if (hosts.is_ok()) return hosts;
  return make_error(hosts.status().code(), "{}: {}", path, hosts.status().message());
}

Status run_init(Session& session, const InitOptions& options) {
  const auto hosts = read_host_list(options.host_file);
  RETURN_IF_ERROR(hosts);
  HostLayout layout = options.layout;
  if (!options.coordinator_host_file.empty()) {
    auto coordinator_hosts = read_host_list(options.coordinator_host_file);
    RETURN_IF_ERROR(coordinator_hosts);
    layout.coordinator_hosts = *std::move(coordinator_hosts);
  }
  Config config = generate_config(session.get_directory());
  RETURN_IF_ERROR(assign_nodes_to_hosts(*hosts, layout, config));
  RETURN_IF_ERROR(apply_assignments(options.format, config.settings));
  config.group_count = options.format.group_count != 0
                           ? options.format.group_count
                           : get_default_group_count(config.servers.size());
  RETURN_IF_ERROR(save_new_config(config));
  print_result(
      {{"config", config.path.native()},
       {"key_file", config.key_file.native()},
       {"coordinator_count", config.coordinators.size()},
       {"server_count", config.servers.size()},
       {"group_count", config.group_count}},
      session.use_json(),
      fmt::format("wrote {} with {} coordinators and {} servers; copy its directory to "
                  "every host, run `epochstore node format --all` there, and start the nodes",
                  config.path.native(), config.coordinators.size(), config.servers.size()));
  return {};
}

Status run_status(Session& session, const StatusOptions& options) {
  const auto admin = session.get_admin_client();
  RETURN_IF_ERROR(admin);
  const bool redraws_screen = options.watch && ::isatty(STDOUT_FILENO) != 0;
  while (std::cout) {
    const ClusterHealth health = (*admin)->get_health();
    if (health.cluster_status.status().code() == ErrorCode::kPermissionDenied) {
      return health.cluster_status.status();
    }
    RETURN_IF_ERROR(check_locations(options.table.selection, health.nodes));
    const Json report = describe_cluster((*admin)->get_config(), health);
    if (session.use_json()) {
      std::cout << format_json(report, options.watch ? -1 : 2) << '\n';
    } else {
      std::cout << (redraws_screen ? "\x1b[H\x1b[2J" : "")
                << format_cluster_report(report, options.table);
    }
    if (options.require_healthy && !health.has_all_copies()) {
      return {ErrorCode::kUnavailable, summarize_problems(health)};
    }
    if (!options.watch) break;
    std::cout.flush();
    std::this_thread::sleep_for(std::chrono::seconds(1));
  }
  return {};
}

// Servers first and the leader last, so that servers reconnect as rarely as possible.
Result<std::vector<NodeId>> plan_restart(LocalCluster& cluster) {
  const ClusterHealth health = cluster.get_admin_client().get_health();
  if (!health.is_redundant()) {
    return make_error(ErrorCode::kUnavailable, "a rolling restart needs a healthy cluster: {}",
                      summarize_problems(health));
  }
  if (const auto node = cluster.find_externally_started_node()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "`cluster up` did not start {}: restart it through its service manager",
                      get_node_name(*node));
  }
  auto nodes = cluster.list_nodes();
  for (const cluster::NodeHealth& node : health.nodes) {
    if (cluster::is_part_of_outage(health, node)) std::erase(nodes, node.id);
  }
  std::ranges::sort(nodes, {}, [leader = health.find_leader()](NodeId node) {
    return std::tuple(node == leader, node.role == Role::kCoordinator, node.index);
  });
  return nodes;
}

Status restart_nodes(LocalCluster& cluster, const std::vector<NodeId>& nodes, Duration timeout) {
  ProgressBar progress("restarting");
  for (size_t index = 0; index < nodes.size(); ++index) {
    progress.show_progress(static_cast<double>(index), static_cast<double>(nodes.size()),
                           get_node_name(nodes[index]));
    RETURN_IF_ERROR(cluster.stop_node(nodes[index]));
    RETURN_IF_ERROR(cluster.start(timeout));
  }
  return {};
}

Status run_restart(Session& session, const RestartOptions& options) {
  const auto cluster = session.open_local_cluster();
  RETURN_IF_ERROR(cluster);
  const auto nodes = plan_restart(**cluster);
  RETURN_IF_ERROR(nodes);
  RETURN_IF_ERROR(restart_nodes(**cluster, *nodes, std::chrono::seconds(options.timeout_seconds)));
  print_result({{"restarted_node_count", nodes->size()}}, session.use_json(),
               fmt::format("restarted {} nodes", nodes->size()));
  return {};
}

Status run_set_placement(Session& session, const PlacementOptions& options) {
  wire::Message request;
  request.mutable_set_placement()->set_placement(
      options.placement == "equal" ? wire::EQUAL : wire::BY_DRIVE_SIZE);
  RETURN_IF_ERROR(session.call_leader(std::move(request)));
  print_result(
      {{"placement", options.placement}}, session.use_json(),
      fmt::format("placement is {}; `epochstore cluster status` shows the groups that move",
                  options.placement));
  return {};
}

Status run_add_layout(Session& session, const ContainerOptions& options) {
  const Result<uint32_t> data_count = client::parse_code(options.code.value_or(format_code(1)));
  RETURN_IF_ERROR(data_count);
  wire::Message request;
  request.mutable_add_layout()->set_data_count(*data_count);
  request.mutable_add_layout()->set_group_count(options.group_count.value_or(0));
  const auto response = session.call_leader(std::move(request));
  RETURN_IF_ERROR(response);
  const wire::GroupLayout& layout = response->group_layout();
  print_result(describe_layout(layout), session.use_json(),
               fmt::format("new containers with code {} use a layout of {} groups",
                           format_code(layout.data_count()), layout.group_count()));
  return {};
}

void add_format_options(CLI::App& parser, FormatOptions& options) {
  add_number(parser, "--group-count", options.group_count,
             "Replica groups (default: 10 per server, at least 256)", 1, kMaxGroupCount);
  parser.add_option("--set", options.assignments, "A setting as name=value; repeatable")
      ->allow_extra_args(false);
}

void add_up_command(CommandTable& table, CLI::App& group) {
  auto [parser, options] = table.add_json_command(
      group, "up", "Create a local cluster, or start this host's missing nodes", run_up);
  table.add_directory_option(parser);
  add_number(parser, "--servers", options.server_count, "Servers of a new cluster (default 3)", 3,
             kMaxServerCount);
  add_number(parser, "--coordinators", options.coordinator_count,
             "Coordinators of a new cluster (default 3)", 1, 7);
  add_format_options(parser, options.format);
  add_number(parser, "--timeout-seconds", options.timeout_seconds, "Limit on the wait for health",
             1, kMaxTimeoutValue)
      ->capture_default_str();
  parser.add_flag("--no-wait", options.skip_wait, "Return once the processes exist");
}

void add_init_command(CommandTable& table, CLI::App& group) {
  auto [parser, options] =
      table.add_json_command(group, "init", "Write the config and key for many hosts", run_init);
  table.add_directory_option(parser);
  parser.get_option("--directory")->required();
  parser.add_option("--hosts", options.host_file, "File of lines \"HOST [FAILURE_DOMAIN]\"")
      ->required();
  parser.add_option("--coordinator-hosts", options.coordinator_host_file,
                    "Likewise, the hosts for coordinators (default: those of --hosts)");
  HostLayout& layout = options.layout;
  add_number(parser, "--servers-per-host", layout.servers_per_host, "One per drive", 1,
             kMaxServerCount)
      ->capture_default_str();
  add_number(parser, "--coordinators", layout.coordinator_count,
             "Default: 5, or 3 with fewer than five hosts", 1, 7);
  add_number(parser, "--base-port", layout.base_port,
             "Coordinator port; servers use the following ones", 1, UINT16_MAX)
      ->capture_default_str();
  parser
      .add_option("--data-directory", layout.data_directory,
                  "Parent of the data directories; {drive} is the server's index on its host")
      ->capture_default_str();
  parser.add_option("--listen-address", layout.listen_host,
                    "Address to listen on, such as 0.0.0.0 (default: the host's name)");
  add_format_options(parser, options.format);
}

}  // namespace

void add_cluster_commands(CommandTable& table) {
  CLI::App& group = table.add_group("cluster", "Create, start, stop and inspect a cluster");
  add_up_command(table, group);
  table.add_directory_option(
      table.add_json_command(group, "down", "Stop this host's nodes", run_down).parser);
  add_init_command(table, group);

  const auto status = table.add_json_command(group, "status", "Show health and nodes", run_status);
  table.add_directory_option(status.parser);
  status.parser.add_flag("--watch", status.options.watch, "Refresh every second");
  status.parser.add_flag("--all", status.options.table.include_all_nodes, "List every server");
  add_location_options(status.parser, status.options.table.selection);
  status.parser.add_flag("--check", status.options.require_healthy,
                         "Exit with 4 unless healthy, and no copy is outstanding");

  const auto placement = table.add_json_command(
      group, "set-placement", "Give servers replicas by the size of their drives, or equally",
      run_set_placement);
  table.add_directory_option(placement.parser);
  placement.parser.add_option("placement", placement.options.placement)
      ->check(CLI::IsMember({"drive-size", "equal"}))
      ->required();

  const auto layout = table.add_json_command(
      group, "add-layout", "Add groups for new containers, such as after the cluster has grown",
      run_add_layout);
  table.add_directory_option(layout.parser);
  add_layout_options(layout.parser, layout.options,
                     "Groups of the layout (default: about 30 replicas per server)");

  const auto restart = table.add_json_command(
      group, "restart", "Restart this host's nodes one at a time", run_restart);
  table.add_directory_option(restart.parser);
  add_number(restart.parser, "--timeout-seconds", restart.options.timeout_seconds,
             "Limit on the wait for health after each node", 1, kMaxTimeoutValue)
      ->capture_default_str();
}

}  // namespace epochstore::cli
