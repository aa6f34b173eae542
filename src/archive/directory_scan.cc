#include "archive/directory_scan.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <ctime>

#include "archive/file_format.h"
#include "archive/file_io.h"
#include "archive/netcdf_size.h"
#include "archive/temporary_files.h"
#include "archive/writer_search.h"
#include "common/error.h"

namespace epochstore::archive {
namespace {

namespace fs = std::filesystem;

// NFS, CIFS and SMB2 refuse a lease whenever the server has not delegated the file, so a refusal
// does not show a writer.
constexpr std::array<uint32_t, 3> kDelegatingFileSystems{NFS_SUPER_MAGIC, 0xff534d42, 0xfe534d42};
// ext4, Btrfs and XFS have only local writers, and the first write through each new mapping updates
// the file's times. That does not hold for tmpfs.
constexpr std::array<uint32_t, 3> kLocalFileSystems{EXT4_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                                    0x58465342};
// A write can leave more recent times as they are, since their resolution is up to 1 s.
constexpr time_t kMinReliableAgeSeconds = 2;

enum class LeaseResult : uint8_t {
  kInconclusive,
  kNoLocalWriter,
  kNoWriter,        // The file system is local, so the file is proven closed.
  kNoUnseenChange,  // It is also in kLocalFileSystems, so a later write changes the file's times.
};

// Linux refuses a read lease while any process of this host has the file open or mapped for
// writing.
Result<LeaseResult> take_read_lease(int descriptor, const fs::path& path) {
  using enum LeaseResult;
  struct statfs file_system{};
  if (::fstatfs(descriptor, &file_system) != 0) return kInconclusive;
  const auto type = static_cast<uint32_t>(file_system.f_type);
  const bool is_local = std::ranges::count(kLocalFileSystems, type) > 0;
  if (!is_local) RETURN_IF_ERROR(check_no_record_lock(descriptor, path));
  if (std::ranges::count(kDelegatingFileSystems, type) > 0) return kInconclusive;
  // The lease ends when the file closes. A writer that opens the file before then raises a signal;
  // SIGIO would end this process, whereas SIGURG is ignored by default.
  if (::fcntl(descriptor, F_SETSIG, SIGURG) != 0) return kInconclusive;
  if (::fcntl(descriptor, F_SETLEASE, F_RDLCK) == 0) {
    // On overlayfs, a mapping refers to the file of the upper layer, which has no lease.
    if (type == OVERLAYFS_SUPER_MAGIC) return kInconclusive;
    if (type == TMPFS_MAGIC) return kNoWriter;
    return is_local ? kNoUnseenChange : kNoLocalWriter;
  }
  if (errno != EAGAIN) return kInconclusive;  // Only the file's owner may take a lease.
  return make_open_file_error(path);
}

Result<LeaseResult> check_complete(const fs::path& path, uint64_t size, bool assume_closed) {
  const auto file = open_file(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  if (!file.is_ok() && size == 0 && assume_closed) return LeaseResult::kInconclusive;
  RETURN_IF_ERROR(file);
  auto lease = take_read_lease(file->get(), path);
  RETURN_IF_ERROR(lease);
  // The file of a killed writer is closed too.
  RETURN_IF_ERROR(check_no_hdf5_writer(file->get(), path));
  RETURN_IF_ERROR(check_netcdf_size(file->get(), size, path));
  if (*lease >= LeaseResult::kNoWriter || assume_closed) return lease;
  return make_error(ErrorCode::kConflict,
                    "{} may still be open for writing, which only its owner can rule out, on ext4, "
                    "XFS, Btrfs or tmpfs: give --assume-closed once its writer has finished",
                    path.native());
}

Status add_entry(const fs::path& directory, const std::string& relative_path, DirectoryScan& scan,
                 WriterSearch& writer_search) {
  const fs::path path = directory / relative_path;
  if (is_temporary_name(path.filename().native())) {
    return make_error(ErrorCode::kConflict,
                      "{} belongs to an unfinished get-files: repeat that, or delete the file",
                      path.native());
  }
  const time_t scan_time = std::time(nullptr);
  struct stat status{};
  if (::lstat(path.c_str(), &status) != 0) return make_system_error(errno, "stat " + path.native());
  FileEntry& entry = scan.tree.emplace_back(
      FileEntry{.path = relative_path,
                .mode = (status.st_mode & S_IFMT) | get_permission_bits(status.st_mode),
                .modification_seconds = status.st_mtim.tv_sec,
                .modification_nanoseconds = static_cast<uint32_t>(status.st_mtim.tv_nsec)});
  FileState& state = scan.states.emplace_back();
  if (!S_ISDIR(entry.mode)) state.version = compute_file_version(status);
  if (S_ISREG(entry.mode)) {
    entry.size = static_cast<uint64_t>(status.st_size);
    const auto lease = check_complete(path, entry.size, scan.assume_closed);
    RETURN_IF_ERROR(lease);
    if (*lease == LeaseResult::kInconclusive) writer_search.add_file(path, status);
    state.is_version_reliable = *lease == LeaseResult::kNoUnseenChange &&
                                scan_time - status.st_ctim.tv_sec >= kMinReliableAgeSeconds;
  } else if (S_ISLNK(entry.mode)) {
    std::error_code error;
    entry.link_target = fs::read_symlink(path, error);
    if (error) return make_system_error(error.value(), "read link " + path.native());
  } else if (!S_ISDIR(entry.mode)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not a regular file, a directory or a symbolic link", path.native());
  }
  if (relative_path.size() <= kMaxFilePathBytes && entry.size <= kMaxFileBytes) return {};
  return make_error(ErrorCode::kLimitExceeded,
                    "{} has a relative path of {} bytes and a size of {}; the limits are {} and {}",
                    path.native(), relative_path.size(), entry.size, kMaxFilePathBytes,
                    kMaxFileBytes);
}

}  // namespace

Result<DirectoryScan> scan_directory(const fs::path& directory, bool assume_closed,
                                     const ScanCallback& report_entry) {
  DirectoryScan scan{.assume_closed = assume_closed};
  WriterSearch writer_search;
  const auto add_entries = [&](const std::string& prefix) -> Status {
    const auto names = list_directory(directory / prefix);
    RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      RETURN_IF_ERROR(report_entry());
      RETURN_IF_ERROR(add_entry(directory, prefix + name, scan, writer_search));
    }
    return {};
  };
  RETURN_IF_ERROR(add_entries(""));
  // NOLINTNEXTLINE(modernize-loop-convert): the loop appends to the tree.
  for (size_t index = 0; index < scan.tree.size(); ++index) {
    if (S_ISDIR(scan.tree[index].mode)) RETURN_IF_ERROR(add_entries(scan.tree[index].path + '/'));
  }
  RETURN_IF_ERROR(writer_search.check_no_writer());
  if (compute_totals(scan.tree).file_count > 0) return scan;
  // An unmounted or replaced drive can still show directories: lost+found, or a job's `mkdir -p`.
  return make_error(ErrorCode::kInvalidArgument, "directory {:?} is empty{}", directory.native(),
                    scan.tree.empty() ? "" : " except for directories");
}

Status check_unchanged(const fs::path& directory, const DirectoryScan& scan,
                       const ScanCallback& report_entry) {
  const auto current = scan_directory(directory, scan.assume_closed, report_entry);
  RETURN_IF_ERROR(current);
  const FileTree& longer_tree = current->tree.size() > scan.tree.size() ? current->tree : scan.tree;
  const size_t common_count = std::min(current->tree.size(), scan.tree.size());
  for (size_t index = 0; index < longer_tree.size(); ++index) {
    if (index == common_count || current->tree[index].path != scan.tree[index].path ||
        current->states[index].version != scan.states[index].version) {
      return make_changed_error(directory / longer_tree[index].path);
    }
  }
  return {};
}

Status make_changed_error(const fs::path& path) {
  return make_error(ErrorCode::kConflict, "{} changed during the upload", path.native());
}

}  // namespace epochstore::archive
