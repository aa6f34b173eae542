#include "cluster/data_directories.h"

#include <sys/stat.h>

#include <cerrno>
#include <cstring>

#include "common/error.h"
#include "runtime/disk/data_directory.h"

namespace epochstore::cluster {
namespace {

std::filesystem::path get_identity_file(const Config& config, NodeId node) {
  return get_node_config(config, node).data_directory / kIdentityFileName;
}

// Also formats a directory that is new.
Status open_node_directory(const Config& config, NodeId node) {
  return open_data_directory(get_node_config(config, node).data_directory,
                             config.credentials.cluster_id, get_node_name(node))
      .status();
}

Status copy_owner(const std::filesystem::path& source,
                  const std::vector<std::filesystem::path>& paths) {
  struct stat owner{};
  if (::stat(source.c_str(), &owner) != 0)
    return make_system_error(errno, "stat " + source.native());
  for (const std::filesystem::path& path : paths) {
    if (::lchown(path.c_str(), owner.st_uid, owner.st_gid) != 0) {
      return make_system_error(errno, "change the owner of " + path.native());
    }
  }
  return {};
}

}  // namespace

std::filesystem::path get_default_data_directory(const Config& config, NodeId node) {
  return config.path.parent_path() / "data" / get_node_name(node);
}

LockLocation get_identity_lock(const Config& config, NodeId node) {
  uint32_t cluster_bits = 0;
  std::memcpy(&cluster_bits, config.credentials.cluster_id.data(), sizeof cluster_bits);
  const off_t node_bits = off_t{node.index} * 2 + (node.role == Role::kServer ? 1 : 0);
  return {get_identity_file(config, node), off_t{cluster_bits} << 24 | node_bits};
}

std::optional<pid_t> find_node_pid(const Config& config, NodeId node) {
  const auto pid = find_lock_holder({get_lock_file(config, node)});
  return pid ? pid : find_lock_holder(get_identity_lock(config, node));
}

bool is_formatted(const Config& config, NodeId node) {
  return does_path_exist(get_identity_file(config, node));
}

Status format_data_directory(const Config& config, NodeId node) {
  if (is_formatted(config, node)) return {};
  const std::filesystem::path& directory = get_node_config(config, node).data_directory;
  if (directory.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{} has no data_directory in {}",
                      get_node_name(node), config.path.native());
  }
  // With its trailing separator, the path also follows a data directory that is a symbolic link.
  std::vector<std::filesystem::path> owned_paths{get_identity_file(config, node), directory / ""};
  for (auto path = directory.parent_path(); path.has_relative_path() && !does_path_exist(path);
       path = path.parent_path()) {
    owned_paths.push_back(path);
  }
  RETURN_IF_ERROR(open_node_directory(config, node));
  return ::geteuid() == 0 ? copy_owner(config.key_file, owned_paths) : Status();
}

Status check_data_directory_identity(const Config& config, NodeId node) {
  return is_formatted(config, node) ? open_node_directory(config, node) : Status();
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
