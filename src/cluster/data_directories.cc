#include "cluster/data_directories.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "common/error.h"
#include "common/file.h"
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

// `node add` formats for the owner of its own copy of the key, which can be root's.
bool is_unused_directory_of_root(const std::filesystem::path& directory) {
  struct stat attributes{};
  std::error_code error;
  return ::stat(directory.c_str(), &attributes) == 0 && attributes.st_uid == 0 &&
         std::ranges::all_of(
             std::filesystem::directory_iterator(directory, error),
             [](const auto& entry) {
               return entry.path().filename().native().starts_with(kIdentityFileName);
             }) &&
         !error;
}

bool has_default_data_directory(const Config& config, NodeId node) {
  const std::filesystem::path base = config.path.parent_path();
  // relative() resolves symbolic links, which may lead to another drive.
  std::error_code error;
  return std::filesystem::relative(get_node_config(config, node).data_directory, base, error) ==
         get_default_data_directory(config, node).lexically_relative(base);
}

std::filesystem::path get_drive_marker(const Config& config, NodeId node) {
  return config.path.parent_path() / (get_node_name(node) + ".drive");
}

// Judges a missing data directory by its parent.
bool is_on_separate_drive(const Config& config, NodeId node) {
  const std::filesystem::path& directory = get_node_config(config, node).data_directory;
  struct stat base{};
  struct stat data{};
  return ::stat(config.path.parent_path().c_str(), &base) == 0 &&
         (::stat(directory.c_str(), &data) == 0 ||
          ::stat(directory.parent_path().c_str(), &data) == 0) &&
         data.st_dev != base.st_dev;
}

// A node that cannot write beside the config has left no marker, so any existing directory may be
// an empty mount point.
bool may_be_unmounted(const Config& config, NodeId node) {
  if (is_on_separate_drive(config, node)) return false;
  return does_path_exist(get_drive_marker(config, node)) ||
         (does_path_exist(get_node_config(config, node).data_directory) &&
          ::access(config.path.parent_path().c_str(), W_OK) != 0);
}

}  // namespace

std::filesystem::path get_default_data_directory(const Config& config, NodeId node) {
  return config.path.parent_path() / "data" / get_node_name(node);
}

LockLocation get_identity_lock(const Config& config, NodeId node) {
  uint32_t cluster_bits = 0;
  std::memcpy(&cluster_bits, config.credentials.cluster_id.data(), sizeof cluster_bits);
  const off_t node_bits = off_t{node.index} * 2 + (node.role == Role::kServer ? 1 : 0);
  return {find_identity_file(get_node_config(config, node).data_directory),
          off_t{cluster_bits} << 24 | node_bits};
}

std::optional<pid_t> find_node_pid(const Config& config, NodeId node) {
  const auto pid = find_lock_holder({get_lock_file(config, node)});
  return pid ? pid : find_lock_holder(get_identity_lock(config, node));
}

bool is_formatted(const Config& config, NodeId node) {
  return does_path_exist(get_identity_file(config, node));
}

Status format_data_directory(const Config& config, NodeId node) {
  const std::filesystem::path& directory = get_node_config(config, node).data_directory;
  const bool was_formatted = is_formatted(config, node);
  if (was_formatted && !is_unused_directory_of_root(directory)) return {};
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
  if (!was_formatted) RETURN_IF_ERROR(open_node_directory(config, node));
  if (!is_formatted(config, node)) return {};  // A read-only disk has only the copy.
  if (const auto path = directory / kIdentityCopyFileName; does_path_exist(path)) {
    owned_paths.push_back(path);
  }
  record_separate_drive(config, node);
  return ::geteuid() == 0 ? copy_owner(config.key_file, owned_paths) : Status();
}

Status check_data_directory_identity(const Config& config, NodeId node) {
  return is_formatted(config, node) ? open_node_directory(config, node) : Status();
}

Status check_data_directory(const Config& config, NodeId node) {
  if (is_formatted(config, node)) return {};
  const std::filesystem::path& directory = get_node_config(config, node).data_directory;
  if (has_default_data_directory(config, node) && !may_be_unmounted(config, node)) return {};
  if (::access(get_identity_file(config, node).c_str(), F_OK) != 0 && errno == EACCES) {
    return make_error(ErrorCode::kNotFound,
                      "data directory {} is not accessible to uid {}: change its owner, or run "
                      "`epochstore node format {}` as root if it is unused",
                      directory.native(), ::geteuid(), get_node_name(node));
  }
  return make_error(ErrorCode::kNotFound,
                    "data directory {} is missing or not formatted: mount its drive, or run "
                    "`epochstore node format {}` if the drive is new",
                    directory.native(), get_node_name(node));
}

void record_separate_drive(const Config& config, NodeId node) {
  if (!has_default_data_directory(config, node) || !is_on_separate_drive(config, node)) return;
  std::ignore = open_file(get_drive_marker(config, node), O_WRONLY | O_CREAT | O_NOFOLLOW, 0644);
}

}  // namespace epochstore::cluster
