#include "runtime/disk/data_directory.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cerrno>

#include "common/error.h"
#include "runtime/disk/identity_file.h"

namespace epochstore {
namespace {

Status create_directories_durably(const std::filesystem::path& directory, bool is_ancestor) {
  std::error_code error;
  if (std::filesystem::exists(directory, error)) return {};
  RETURN_IF_ERROR(create_directories_durably(directory.parent_path(), /*is_ancestor=*/true));
  if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_system_error(errno, "create " + directory.string());
  }
  // Nodes on one disk would otherwise contend for one inode bitmap (journal/design/aggregation.md).
  if (is_ancestor) spread_subdirectories(directory);
  return sync_directory(directory.parent_path());
}

// Omits the identity file; see sync_existing_files().
Status open_existing_files(const std::filesystem::path& directory, bool should_sync) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (std::error_code type_error; !entry->is_regular_file(type_error)) continue;
    if (entry->path().filename() == kIdentityFileName) continue;
    const Result<ScopedDescriptor> file = open_file(entry->path(), O_RDONLY);
    if (file.status().code() == ErrorCode::kNotFound) continue;
    RETURN_IF_ERROR(file);
    if (should_sync && fdatasync(file->get()) != 0)
      return make_system_error(errno, "sync " + entry->path().string());
  }
  return error ? make_system_error(error.value(), "list " + directory.string()) : Status();
}

}  // namespace

Status check_existing_files(const std::filesystem::path& directory) {
  return open_existing_files(directory, /*should_sync=*/false);
}

Status sync_existing_files(const std::filesystem::path& directory,
                           const ScopedDescriptor& identity_file) {
  if (fdatasync(identity_file.get()) != 0) {
    return make_system_error(errno, "sync " + (directory / kIdentityFileName).string());
  }
  RETURN_IF_ERROR(open_existing_files(directory, /*should_sync=*/true));
  RETURN_IF_ERROR(sync_directory(directory));
  return sync_directory(directory / "..");
}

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

  RETURN_IF_ERROR(
      check_or_write_identity(path, fmt::format("{:02x}", fmt::join(cluster_id, "")), node_name));
  return descriptor;
}

}  // namespace epochstore
