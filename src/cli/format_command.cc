#include <sys/stat.h>

#include "cli/command.h"
#include "cli/output.h"
#include "cluster/data_directories.h"

namespace epochstore::cli {
namespace {

using cluster::NodeId;

struct FormatOptions {
  std::vector<std::string> node_names;
  bool include_all_nodes = false;
};

// Shown so that the operator notices a drive that is not mounted.
std::filesystem::path find_mount_point(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::canonical(directory, error);
  struct stat child{};
  struct stat parent{};
  while (path.has_relative_path() && ::stat(path.c_str(), &child) == 0 &&
         ::stat(path.parent_path().c_str(), &parent) == 0 && child.st_dev == parent.st_dev) {
    path = path.parent_path();
  }
  return path;
}

Result<std::vector<NodeId>> select_nodes(const cluster::LocalCluster& cluster,
                                         const FormatOptions& options) {
  if (options.include_all_nodes != options.node_names.empty()) {
    return Status(ErrorCode::kInvalidArgument,
                  "expected either node names, such as server-3, or --all");
  }
  const Config& config = cluster.get_config();
  if (options.include_all_nodes) {
    if (auto nodes = cluster.list_nodes(); !nodes.empty()) return nodes;
    return make_error(ErrorCode::kNotFound, "no node in {} has an address of this host",
                      config.path.native());
  }
  const std::vector<NodeId> configured_nodes = cluster::list_configured_nodes(config);
  std::vector<NodeId> nodes;
  for (const std::string& name : options.node_names) {
    const auto node = std::ranges::find(configured_nodes, name, cluster::get_node_name);
    if (node == configured_nodes.end()) {
      return make_error(ErrorCode::kNotFound, "{} has no node {:?}; expected a name such as {}",
                        config.path.native(), name, get_node_name(configured_nodes.back()));
    }
    nodes.push_back(*node);
  }
  return nodes;
}

Status run_format(Session& session, const FormatOptions& options) {
  const auto cluster = session.open_local_cluster();
  RETURN_IF_ERROR(cluster);
  const auto nodes = select_nodes(**cluster, options);
  RETURN_IF_ERROR(nodes);
  const Config& config = (*cluster)->get_config();
  ListPrinter printer({"name", "state", "data_directory", "mount_point"}, session.use_json());
  for (const NodeId node : *nodes) {
    const bool was_formatted = is_formatted(config, node);
    RETURN_IF_ERROR(format_data_directory(config, node));
    const std::filesystem::path& directory = get_node_config(config, node).data_directory;
    printer.add_record({{"name", get_node_name(node)},
                        {"state", was_formatted ? "unchanged" : "created"},
                        {"data_directory", directory.native()},
                        {"mount_point", find_mount_point(directory).native()}});
  }
  printer.finish_list();
  return {};
}

}  // namespace

void add_format_command(CommandTable& table) {
  auto [parser, options] = table.add_json_command(
      *table.get_root().get_subcommand("node"), "format",
      "Create data directories on this host's new drives; erases nothing", run_format);
  table.add_directory_option(parser);
  parser.add_option("nodes", options.node_names, "Node names, such as server-3 or coordinator-0");
  parser.add_flag("--all", options.include_all_nodes, "Every node of this host");
}

}  // namespace epochstore::cli
