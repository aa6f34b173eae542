#include "runtime/disk/data_directory.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cerrno>
#include <fstream>

#include "common/error.h"

namespace epochstore {
namespace {

constexpr uint32_t kDirectoryVersion = 1;

Status create_directories_durably(const std::filesystem::path& directory, bool is_ancestor) {
  std::error_code error;
  if (std::filesystem::exists(directory, error)) return {};
  RETURN_IF_ERROR(create_directories_durably(directory.parent_path(), /*is_ancestor=*/true));
  if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_system_error(errno, "create " + directory.string());
  }
  // Nodes on one disk would otherwise contend for one inode bitmap (journal/aggregation.md).
  if (is_ancestor) spread_subdirectories(directory);
  return sync_directory(directory.parent_path());
}

Status write_identity(const std::filesystem::path& path, const std::string& cluster_id,
                      const std::string& node_name) {
  const std::string contents =
      fmt::format("version {}\ncluster {}\nnode {}\n", kDirectoryVersion, cluster_id, node_name);
  RETURN_IF_ERROR(replace_file(path, contents, S_IRUSR | S_IWUSR));
  return sync_directory(path.parent_path() / "..");
}

Status check_identity(const std::filesystem::path& path, const std::string& cluster_id,
                      const std::string& node_name) {
  std::ifstream file(path);
  std::string label;
  uint32_t version = 0;
  std::string stored_cluster_id;
  std::string stored_node_name;
  if (!(file >> label >> version)) {
    return make_error(ErrorCode::kCorruption, "{} is unreadable", path.string());
  }
  if (version != kDirectoryVersion) {
    return make_error(ErrorCode::kVersionMismatch, "{} has format version {}; expected {}",
                      path.string(), version, kDirectoryVersion);
  }
  file >> label >> stored_cluster_id >> label >> stored_node_name;
  if (stored_cluster_id != cluster_id || stored_node_name != node_name) {
    return make_error(ErrorCode::kConflict,
                      "data directory {} belongs to {:?} of cluster id {:?}, not to {:?} of {:?}",
                      path.parent_path().string(), stored_node_name, stored_cluster_id, node_name,
                      cluster_id);
  }
  return {};
}

// A directory that was just copied or restored may exist only in the page cache, and the node is
// about to count as a durable copy of its contents.
Status sync_existing_files(const std::filesystem::path& directory) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (std::error_code type_error; !entry->is_regular_file(type_error)) continue;
    const Result<ScopedDescriptor> file = open_file(entry->path(), O_RDONLY);
    RETURN_IF_ERROR(file);
    if (fdatasync(file->get()) != 0)
      return make_system_error(errno, "sync " + entry->path().string());
  }
  if (error) return make_system_error(error.value(), "list " + directory.string());
  RETURN_IF_ERROR(sync_directory(directory));
  return sync_directory(directory / "..");
}

}  // namespace

Result<ScopedDescriptor> open_data_directory(const std::filesystem::path& directory,
                                             const ClusterId& cluster_id,
                                             const std::string& node_name) {
  std::error_code error;
  const std::filesystem::path path = std::filesystem::absolute(directory, error);
  if (error) return make_system_error(error.value(), "resolve " + directory.string());
  RETURN_IF_ERROR(create_directories_durably(path, /*is_ancestor=*/false));
  ScopedDescriptor descriptor(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!descriptor.is_open()) return make_system_error(errno, "open " + path.string());
  if (flock(descriptor.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_system_error(errno, "lock " + path.string());
    return make_error(ErrorCode::kConflict, "data directory {} is locked by another process",
                      path.string());
  }

  const std::filesystem::path identity_path = path / kIdentityFileName;
  const std::string cluster_text = fmt::format("{:02x}", fmt::join(cluster_id, ""));
  if (std::filesystem::exists(identity_path, error)) {
    RETURN_IF_ERROR(check_identity(identity_path, cluster_text, node_name));
    RETURN_IF_ERROR(sync_existing_files(path));
  } else {
    RETURN_IF_ERROR(write_identity(identity_path, cluster_text, node_name));
  }
  return descriptor;
}

}  // namespace epochstore
