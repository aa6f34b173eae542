#include "client/files/tree_writer.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstdio>

#include "common/error.h"
#include "common/file_io.h"

namespace epochstore::files {
namespace {

namespace fs = std::filesystem;

// Leaves a hole for each page of zeros. The file must be new, and have its final size.
Status write_sparse(int descriptor, uint64_t offset, std::string_view bytes, const fs::path& path) {
  static constexpr std::array<char, 4096> kZeroPage{};
  const auto is_hole = [&](size_t start) {
    const std::string_view page = bytes.substr(start, kZeroPage.size());
    return page == std::string_view(kZeroPage.data(), page.size());
  };
  for (size_t start = 0, end = 0; start < bytes.size(); start = end + kZeroPage.size()) {
    for (end = start; end < bytes.size() && !is_hole(end);) end += kZeroPage.size();
    if (end == start) continue;
    RETURN_IF_ERROR(write_at(descriptor, offset + start, bytes.substr(start, end - start), path));
  }
  return {};
}

ScopedDescriptor open_directory(int parent, const char* name) {
  return ScopedDescriptor(::openat(parent, name, O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
}

// Returns false with errno set.
bool try_sync_directory(int parent, const char* name) {
  const ScopedDescriptor directory(
      ::openat(parent, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  return (directory.is_open() && ::fsync(directory.get()) == 0) || errno == EACCES ||
         errno == EINVAL;
}

bool has_link_target(int parent, const char* name, const std::string& expected) {
  std::string target(expected.size() + 1, '\0');
  return ::readlinkat(parent, name, target.data(), target.size()) == std::ssize(expected) &&
         target.starts_with(expected);
}

}  // namespace

Result<bool> TreeWriter::check_existing_entry(const FileEntry& entry) const {
  bool is_equal = false;
  const auto compare = [&](int parent, const char* name) {
    struct stat status{};
    if (::fstatat(parent, name, &status, AT_SYMLINK_NOFOLLOW) != 0) return false;
    is_equal = (status.st_mode & S_IFMT) == (entry.mode & S_IFMT) &&
               (!S_ISREG(entry.mode) || static_cast<uint64_t>(status.st_size) == entry.size) &&
               (!S_ISLNK(entry.mode) || has_link_target(parent, name, entry.link_target));
    return true;
  };
  int error_number = 0;
  const Status status = run_in_parent(entry, "stat", compare, &error_number);
  if (error_number == ENOENT) return false;
  RETURN_IF_ERROR(status);
  if (!is_equal) return make_existing_error(entry);
  return true;
}

Result<std::string> TreeWriter::read_existing_block(const FileBlock& block) const {
  const auto file = open_entry(*block.file, "", O_RDONLY | O_NONBLOCK);
  RETURN_IF_ERROR(file);
  std::string bytes(block.get_size(), '\0');
  const auto size = read_at(file->get(), block.get_offset(), bytes, directory_ / block.file->path);
  RETURN_IF_ERROR(size);
  bytes.resize(*size);
  return bytes;
}

Status TreeWriter::make_existing_error(const FileEntry& entry) const {
  return make_error(ErrorCode::kConflict,
                    "{} exists with another type or other contents, and is never replaced: restore "
                    "into a new directory, or delete the old files first",
                    (directory_ / entry.path).native());
}

Status TreeWriter::create_directory(const FileEntry& entry) const {
  bool is_new = false;
  const auto create = [&](int parent, const char* name) {
    is_new = ::mkdirat(parent, name, get_permission_bits(entry.mode) | S_IRWXU) == 0;
    return (is_new || errno == EEXIST) && open_directory(parent, name).is_open();
  };
  RETURN_IF_ERROR(
      run_in_parent(entry, "create, without following a symbolic link, directory", create));
  if (is_new) return set_directory_mode(entry, /*added_bits=*/S_IRWXU);
  return change_directory_mode(
      entry, [&](uint32_t mode) { return mode & (entry.mode | ~uint32_t{S_IRWXG | S_IRWXO}); });
}

Status TreeWriter::set_directory_mode(const FileEntry& entry, uint32_t added_bits) const {
  struct stat root_status{};
  if (::fstat(root_.get(), &root_status) != 0)
    return make_system_error(errno, "stat " + directory_.native());
  return change_directory_mode(entry, [&](uint32_t mode) {
    return get_permission_bits(entry.mode) | added_bits | (mode & root_status.st_mode & S_ISGID);
  });
}

Status TreeWriter::change_directory_mode(
    const FileEntry& entry, const std::function<uint32_t(uint32_t)>& compute_mode) const {
  if (entry.is_implicit) return {};
  return run_in_parent(entry, "set the mode of", [&](int parent, const char* name) {
    const ScopedDescriptor directory = open_directory(parent, name);
    struct stat status{};
    if (!directory.is_open() || ::fstat(directory.get(), &status) != 0) return false;
    const uint32_t mode = compute_mode(get_permission_bits(status.st_mode));
    // Linux clears setgid in every chmod by a user outside the directory's group.
    if (mode == get_permission_bits(status.st_mode) || set_mode(directory.get(), mode)) return true;
    // Another user's directory keeps its mode, unless that would expose the files.
    constexpr uint32_t kReadBits = S_IRGRP | S_IXGRP | S_IROTH | S_IXOTH;
    return errno == EPERM && (status.st_mode & ~mode & kReadBits) == 0;
  });
}

Status TreeWriter::sync_directory(const FileEntry& entry) const {
  return run_in_parent(entry, "sync", try_sync_directory);
}

Status TreeWriter::sync_root() const {
  if (try_sync_directory(root_.get(), ".")) return {};
  return make_system_error(errno, "sync " + directory_.native());
}

Result<ScopedDescriptor> TreeWriter::open_entry(const FileEntry& entry,
                                                const std::string& temporary_name,
                                                int flags) const {
  ScopedDescriptor file;
  RETURN_IF_ERROR(run_in_parent(entry, "open", [&](int parent, const char* name) {
    file = ScopedDescriptor(::openat(parent, temporary_name.empty() ? name : temporary_name.c_str(),
                                     flags | O_NOFOLLOW | O_CLOEXEC, 0600));
    return file.is_open();
  }));
  return file;
}

Status TreeWriter::create_temporary_file(const FileEntry& entry,
                                         const std::string& temporary_name) const {
  if (!S_ISREG(entry.mode)) return {};
  const auto file = open_entry(entry, temporary_name, O_WRONLY | O_CREAT | O_EXCL);
  RETURN_IF_ERROR(file);
  return set_file_size(file->get(), entry.size, directory_ / entry.path);
}

Status TreeWriter::write_block(const FileBlock& block, const std::string& temporary_name,
                               std::string_view bytes) const {
  const fs::path path = directory_ / block.file->path;
  auto file = open_entry(*block.file, temporary_name, O_WRONLY);
  RETURN_IF_ERROR(file);
  RETURN_IF_ERROR(write_sparse(file->get(), block.get_offset(), bytes, path));
  // The disk then works during the download, instead of in sync_temporary_file().
  ::sync_file_range(file->get(), static_cast<off_t>(block.get_offset()), std::ssize(bytes),
                    SYNC_FILE_RANGE_WRITE);
  return close_written_file(*std::move(file), path);
}

Status TreeWriter::finish_temporary_file(const FileEntry& entry,
                                         const std::string& temporary_name) const {
  const std::array<timespec, 2> times{
      {{0, UTIME_OMIT}, {entry.modification_seconds, entry.modification_nanoseconds}}};
  const char* const temporary = temporary_name.c_str();
  return run_in_parent(entry, "create", [&](int parent, const char* /*name*/) {
    const int result =
        S_ISLNK(entry.mode)
            ? ::symlinkat(entry.link_target.c_str(), parent, temporary)
            : ::fchmodat(parent, temporary, get_permission_bits(entry.mode) | S_IRUSR, 0);
    return result == 0 && ::utimensat(parent, temporary, times.data(), AT_SYMLINK_NOFOLLOW) == 0;
  });
}

Status TreeWriter::sync_temporary_file(const FileEntry& entry,
                                       const std::string& temporary_name) const {
  if (!S_ISREG(entry.mode)) return {};
  const fs::path path = directory_ / entry.path;
  const auto file = open_entry(entry, temporary_name, O_RDONLY);
  RETURN_IF_ERROR(file);
  if ((entry.mode & S_IRUSR) == 0 && ::fchmod(file->get(), get_permission_bits(entry.mode)) != 0) {
    return make_system_error(errno, "set the mode of " + path.native());
  }
  return sync_file(file->get(), path);
}

Result<bool> TreeWriter::publish_file(const FileEntry& entry,
                                      const std::string& temporary_name) const {
  const auto publish = [temporary = temporary_name.c_str()](int parent, const char* name) {
    // NFS and Lustre lack the flag, but a hard link replaces nothing either.
    return ::renameat2(parent, temporary, parent, name, RENAME_NOREPLACE) == 0 ||
           (errno == EINVAL && ::linkat(parent, temporary, parent, name, 0) == 0);
  };
  int error_number = 0;
  const Status status = run_in_parent(entry, "create", publish, &error_number);
  if (error_number == EEXIST) return false;
  RETURN_IF_ERROR(status);
  return true;
}

Status TreeWriter::remove_temporary_file(const FileEntry& entry,
                                         const std::string& temporary_name) const {
  std::ignore = run_in_parent(entry, "remove", [&](int parent, const char* /*name*/) {
    return ::unlinkat(parent, temporary_name.c_str(), 0) == 0;
  });
  return {};
}

// A directory can deny its owner access, after an earlier get_files(), and again whenever another
// process finishes.
Status TreeWriter::run_in_parent(const FileEntry& entry, std::string_view verb,
                                 const Operation& operation, int* error_number) const {
  for (uint32_t attempt = 0;; ++attempt) {
    int last_error = 0;
    Status status =
        try_in_parent(entry, verb, operation, /*should_grant_access=*/attempt > 0, last_error);
    if (error_number != nullptr) *error_number = last_error;
    if (last_error != EACCES || attempt == process_count_) return status;
  }
}

Status TreeWriter::try_in_parent(const FileEntry& entry, std::string_view verb,
                                 const Operation& operation, bool should_grant_access,
                                 int& error_number) const {
  ScopedDescriptor subdirectory;
  int parent = root_.get();
  size_t start = 0;
  for (size_t end = entry.path.find('/'); end != std::string::npos;
       end = entry.path.find('/', start)) {
    const std::string name = entry.path.substr(start, end - start);
    ScopedDescriptor child = open_directory(parent, name.c_str());
    if (!child.is_open()) {
      error_number = errno;
      return make_system_error(error_number,
                               fmt::format("open directory {} without following a symbolic link",
                                           (directory_ / entry.path.substr(0, end)).native()));
    }
    subdirectory = std::move(child);
    parent = subdirectory.get();
    if (should_grant_access) grant_owner_access(parent);
    start = end + 1;
  }
  if (operation(parent, &entry.path[start])) return {};
  error_number = errno;
  return make_system_error(error_number,
                           fmt::format("{} {}", verb, (directory_ / entry.path).native()));
}

}  // namespace epochstore::files
