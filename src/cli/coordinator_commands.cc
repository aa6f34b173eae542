#include <algorithm>
#include <thread>

#include "cli/command.h"
#include "cli/output.h"
#include "cluster/coordinator_replacement.h"
#include "cluster/data_directories.h"
#include "protocol/rpc/target_index.h"

namespace epochstore::cli {
namespace {

using cluster::LocalCluster;
using cluster::NodeId;

struct ReplaceOptions {
  uint32_t id = 0;
  NodeConfig replacement;
  std::string data_directory;
  bool are_lost_hosts_off = false;
};

struct ResizeOptions {
  uint32_t count = 0;
  std::vector<std::string> addresses;
  std::vector<std::string> data_directories;
  std::vector<std::string> racks;
};

Status wait_until_recovered(LocalCluster& cluster, NodeId node) {
  const Config& config = cluster.get_config();
  wire::Message request;
  request.mutable_get_node_status();
  const auto deadline = std::chrono::steady_clock::now() + LocalCluster::kStartTimeout;
  while (cluster.get_pid(node)) {
    const auto response =
        cluster.get_admin_client().call_node(get_node_config(config, node).address, request);
    if (response.is_ok() && response->node_status().is_ready()) return {};
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(
          ErrorCode::kTimeout, "{} is started, but not ready: {}", get_node_name(node),
          response.is_ok() ? response->node_status().detail() : response.status().message());
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
  return make_error(ErrorCode::kUnavailable, "{0} exited: see logs/{0}.log in {1}",
                    get_node_name(node), config.path.parent_path().native());
}

Status start_new_coordinator(LocalCluster& cluster, NodeId node) {
  RETURN_IF_ERROR(cluster.stop_node(node));
  RETURN_IF_ERROR(format_data_directory(cluster.get_config(), node));
  return cluster.start_node(node);
}

std::string describe_manual_start(NodeId node) {
  return fmt::format(
      "; copy the config and the key to the host of {0}, run `epochstore node format {0}` there, "
      "and start it",
      get_node_name(node));
}

Status run_replace(Session& session, const ReplaceOptions& options) {
  const auto old_config = load_config(session.get_config_path());
  RETURN_IF_ERROR(old_config);
  NodeConfig replacement = options.replacement;
  set_data_directory(options.data_directory, replacement);
  const auto result = cluster::replace_coordinator(old_config->path, options.id, replacement,
                                                   options.are_lost_hosts_off);
  RETURN_IF_ERROR(result);

  const NodeId node{cluster::Role::kCoordinator, options.id};
  const auto cluster = session.open_local_cluster();
  RETURN_IF_ERROR(cluster);
  const bool is_started = (*cluster)->should_start_node(node);
  const NodeConfig& location = get_node_config(result->config, node);
  std::string text = fmt::format("{} is now at {}", get_node_name(node), location.address);
  if (is_started) {
    RETURN_IF_ERROR(start_new_coordinator(**cluster, node));
    if (result->can_recover) RETURN_IF_ERROR(wait_until_recovered(**cluster, node));
  } else {
    text += describe_manual_start(node);
  }
  if (!result->can_recover)
    text += "; it recovers once the other missing coordinators are started or replaced";
  print_result({{"id", options.id},
                {"address", location.address},
                {"generation", location.generation},
                {"is_started", is_started}},
               session.use_json(), text);
  return {};
}

// A maintenance was judged safe only for the current majority. A resize that has to end without a
// leader cannot ask.
Status check_no_maintenance(Session& session) {
  const auto admin = session.get_admin_client();
  RETURN_IF_ERROR(admin);
  const Result<wire::ClusterStatus> status = (*admin)->get_cluster_status();
  for (int index = 0; status.is_ok() && index < status->remaining_coordinator_maintenance_ms_size();
       ++index) {
    if (status->remaining_coordinator_maintenance_ms(index) == 0) continue;
    return make_error(ErrorCode::kConflict,
                      "coordinator-{} is in maintenance: first run `epochstore node "
                      "end-maintenance` for its host or rack",
                      index);
  }
  return {};
}

Status run_resize(Session& session, const ResizeOptions& options) {
  const auto old_config = load_config(session.get_config_path());
  RETURN_IF_ERROR(old_config);
  for (const size_t count : {options.data_directories.size(), options.racks.size()}) {
    if (count == 0 || count == options.addresses.size()) continue;
    return {ErrorCode::kInvalidArgument,
            "--data-directory and --rack must be given once for each --address, or never"};
  }
  std::vector<NodeConfig> added_nodes(options.addresses.size());
  for (size_t index = 0; index < added_nodes.size(); ++index) {
    added_nodes[index].address = options.addresses[index];
    if (!options.racks.empty()) added_nodes[index].failure_domain = options.racks[index];
    if (!options.data_directories.empty())
      set_data_directory(options.data_directories[index], added_nodes[index]);
  }
  RETURN_IF_ERROR(check_no_maintenance(session));
  RETURN_IF_ERROR(cluster::resize_coordinators(old_config->path, options.count, added_nodes));

  const auto cluster = session.open_local_cluster();
  RETURN_IF_ERROR(cluster);
  std::string text = fmt::format("the config now has {} coordinators", options.count);
  std::vector<NodeId> started_nodes;
  for (uint32_t index = options.count - added_nodes.size(); index < options.count; ++index) {
    const NodeId node{cluster::Role::kCoordinator, index};
    if ((*cluster)->should_start_node(node)) {
      RETURN_IF_ERROR(start_new_coordinator(**cluster, started_nodes.emplace_back(node)));
    } else {
      text += describe_manual_start(node);
    }
  }
  const bool is_complete = started_nodes.size() == added_nodes.size();
  if (is_complete) {
    for (const NodeId node : started_nodes) RETURN_IF_ERROR(wait_until_recovered(**cluster, node));
  }
  print_result({{"coordinator_count", options.count}, {"is_complete", is_complete}},
               session.use_json(), text);
  return {};
}

void add_resize_command(CommandTable& table, CLI::App& parent) {
  auto [parser, options] = table.add_json_command(
      parent, "resize", "Add two coordinators, or remove the last two", run_resize);
  add_number(parser, "count", options.count, "The new number: 3, 5 or 7", 1, kMaxCoordinatorCount)
      ->required();
  parser.add_option("--address", options.addresses, "host:port; once for each added coordinator")
      ->allow_extra_args(false);
  parser
      .add_option("--data-directory", options.data_directories,
                  "Likewise (default: beside that of the last coordinator)")
      ->allow_extra_args(false);
  parser.add_option("--rack", options.racks, "Likewise, for hosts without servers")
      ->allow_extra_args(false);
  table.add_directory_option(parser);
}

void add_replace_command(CommandTable& table, CLI::App& parent) {
  auto [parser, options] = table.add_json_command(
      parent, "replace", "Move a lost or running coordinator to a new host", run_replace);
  add_node_argument(parser, "coordinator", options.id);
  parser.add_option("--address", options.replacement.address, "host:port (default: unchanged)");
  parser.add_option("--listen-address", options.replacement.listen_address,
                    "Default: --address, or the previous wildcard address");
  parser.add_option("--rack", options.replacement.failure_domain, "Of a host without servers");
  parser.add_option("--data-directory", options.data_directory, "Default: unchanged");
  parser.add_flag("--lost-hosts-are-off", options.are_lost_hosts_off,
                  "State that no coordinator which does not answer can still run; needed if a "
                  "majority is lost");
  table.add_directory_option(parser);
}

}  // namespace

void add_coordinator_commands(CommandTable& table, CLI::App& parent) {
  add_replace_command(table, parent);
  add_resize_command(table, parent);
}

}  // namespace epochstore::cli
