#include <algorithm>
#include <thread>

#include "cli/command.h"
#include "cli/output.h"
#include "cluster/coordinator_replacement.h"
#include "cluster/data_directories.h"

namespace epochstore::cli {
namespace {

using cluster::LocalCluster;
using cluster::NodeId;

struct ReplaceOptions {
  uint32_t id = 0;
  NodeConfig replacement;
  std::string data_directory;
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

Status run_replace(Session& session, const ReplaceOptions& options) {
  const auto old_config = load_config(session.get_config_path());
  RETURN_IF_ERROR(old_config);
  NodeConfig replacement = options.replacement;
  set_data_directory(options.data_directory, replacement);
  const auto config = cluster::replace_coordinator(old_config->path, options.id, replacement);
  RETURN_IF_ERROR(config);

  const NodeId node{cluster::Role::kCoordinator, options.id};
  const auto cluster = session.open_local_cluster();
  RETURN_IF_ERROR(cluster);
  const bool is_started = (*cluster)->should_start_node(node);
  const NodeConfig& location = get_node_config(*config, node);
  std::string text = fmt::format("{} is now at {}", get_node_name(node), location.address);
  if (is_started) {
    RETURN_IF_ERROR((*cluster)->stop_node(node));
    RETURN_IF_ERROR(format_data_directory(*config, node));
    RETURN_IF_ERROR((*cluster)->start_node(node));
    RETURN_IF_ERROR(wait_until_recovered(**cluster, node));
  } else {
    text += fmt::format(
        "; copy the config and the key to its host, run `epochstore node format {}` there, and "
        "start it",
        get_node_name(node));
  }
  print_result({{"id", options.id},
                {"address", location.address},
                {"generation", location.generation},
                {"is_started", is_started}},
               session.use_json(), text);
  return {};
}

}  // namespace

void add_replace_coordinator_command(CommandTable& table, CLI::App& parent) {
  auto [parser, options] = table.add_json_command(
      parent, "replace", "Move a lost or running coordinator to a new host", run_replace);
  add_node_argument(parser, "coordinator", options.id);
  parser.add_option("--address", options.replacement.address, "host:port (default: unchanged)");
  parser.add_option("--listen-address", options.replacement.listen_address,
                    "Default: --address, or the previous wildcard address");
  parser.add_option("--data-directory", options.data_directory, "Default: unchanged");
  table.add_directory_option(parser);
}

}  // namespace epochstore::cli
