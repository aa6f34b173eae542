#include "cluster/data_directories.h"

#include "common/error.h"
#include "runtime/disk/data_directory.h"

namespace epochstore::cluster {

std::filesystem::path get_default_data_directory(const Config& config, NodeId node) {
  return config.path.parent_path() / "data" / get_node_name(node);
}

bool is_formatted(const Config& config, NodeId node) {
  return does_path_exist(get_node_config(config, node).data_directory / kIdentityFileName);
}

Status format_data_directory(const Config& config, NodeId node) {
  if (is_formatted(config, node)) return {};
  const std::filesystem::path& directory = get_node_config(config, node).data_directory;
  if (directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} has no data_directory in {}",
                      get_node_name(node), config.path.native());
  }
  return open_data_directory(directory, config.credentials.cluster_id, get_node_name(node))
      .status();
}

Status check_data_directory(const Config& config, NodeId node) {
  if (is_formatted(config, node)) return {};
  const std::filesystem::path& directory = get_node_config(config, node).data_directory;
  const std::filesystem::path base = config.path.parent_path();
  // relative() resolves symbolic links, which may lead to another drive.
  std::error_code error;
  if (std::filesystem::relative(directory, base, error) ==
      get_default_data_directory(config, node).lexically_relative(base)) {
    return {};
  }
  return make_error(ErrorCode::kNotFound,
                    "data directory {} is missing or not formatted: mount its drive, or run "
                    "`epochstore node format {}` if the drive is new",
                    directory.native(), get_node_name(node));
}

}  // namespace epochstore::cluster
