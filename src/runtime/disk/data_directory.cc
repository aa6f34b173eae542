#include "runtime/disk/data_directory.h"

#include <absl/functional/function_ref.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cerrno>

#include "common/error.h"
#include "runtime/disk/identity_file.h"

namespace epochstore {
namespace {

// Makes the name of `directory` durable.
Status sync_parent_directory(const std::filesystem::path& directory) {
  const Result<ScopedDescriptor> descriptor = open_file(directory, O_RDONLY | O_DIRECTORY);
  RETURN_IF_ERROR(descriptor);
  struct stat attributes{};
  struct stat parent_attributes{};
  if (fstat(descriptor->get(), &attributes) != 0 ||
      fstatat(descriptor->get(), "..", &parent_attributes, 0) != 0) {
    return make_system_error(errno, "stat the parent of " + directory.string());
  }
  // A mount point's name is not on the drive, and its file system may not support fsync().
  if (attributes.st_dev != parent_attributes.st_dev) return {};
  const ScopedDescriptor parent(openat(descriptor->get(), "..", O_RDONLY | O_CLOEXEC));
  // Without read permission on the parent, only a sync of the whole file system covers it.
  if ((parent.is_open() ? fsync(parent.get()) : syncfs(descriptor->get())) == 0) return {};
  return make_system_error(errno, "sync the parent of " + directory.string());
}

Status create_directories_durably(const std::filesystem::path& directory, bool is_ancestor) {
  std::error_code error;
  if (std::filesystem::exists(directory, error)) return {};
  RETURN_IF_ERROR(create_directories_durably(directory.parent_path(), /*is_ancestor=*/true));
  if (mkdir(directory.c_str(), S_IRWXU) != 0 && errno != EEXIST) {
    return make_system_error(errno, "create " + directory.string());
  }
  // Nodes on one disk would otherwise contend for one inode bitmap (journal/design/aggregation.md).
  if (is_ancestor) spread_subdirectories(directory);
  return sync_parent_directory(directory);
}

// Omits the identity file; see sync_existing_files().
Status visit_existing_files(
    const std::filesystem::path& directory,
    absl::FunctionRef<Status(const std::filesystem::path&, int descriptor)> visit_file) {
  const std::filesystem::path identity_name = find_identity_file(directory).filename();
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (std::error_code type_error; !entry->is_regular_file(type_error)) continue;
    if (entry->path().filename() == identity_name) continue;
    const Result<ScopedDescriptor> file = open_file(entry->path(), O_RDONLY);
    if (file.status().code() == ErrorCode::kNotFound) continue;
    RETURN_IF_ERROR(file);
    RETURN_IF_ERROR(visit_file(entry->path(), file->get()));
  }
  return error ? make_system_error(error.value(), "list " + directory.string()) : Status();
}

Status sync_file(const std::filesystem::path& path, int descriptor) {
  return fdatasync(descriptor) == 0 ? Status() : make_system_error(errno, "sync " + path.string());
}

}  // namespace

void lock_for_pending_writes(int descriptor) { flock(descriptor, LOCK_SH | LOCK_NB); }

Status check_existing_files(const std::filesystem::path& directory, Runtime& runtime) {
  return visit_existing_files(directory, [&](const std::filesystem::path& path, int descriptor) {
    if (flock(descriptor, LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return Status();
    runtime.log(LogLevel::kInfo, "waiting for the pending writes of an earlier process to {}",
                path.string());
    while (flock(descriptor, LOCK_EX) != 0) {
      if (errno != EINTR) return make_system_error(errno, "lock " + path.string());
    }
    return Status();
  });
}

Status sync_existing_files(const std::filesystem::path& directory,
                           const ScopedDescriptor& identity_file) {
  RETURN_IF_ERROR(sync_file(find_identity_file(directory), identity_file.get()));
  RETURN_IF_ERROR(visit_existing_files(directory, sync_file));
  RETURN_IF_ERROR(sync_directory(directory));
  return sync_parent_directory(directory);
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
