#include "client/files/directory_scan.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <ctime>
#include <map>
#include <queue>
#include <set>

#include "client/files/file_format.h"
#include "client/files/netcdf_size.h"
#include "client/files/temporary_files.h"
#include "client/files/writer_search.h"
#include "common/error.h"
#include "common/file_io.h"

namespace epochstore::files {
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

// Updates `status`, since NFS revalidates a file's size and times only when it is opened.
Result<LeaseResult> check_complete(const fs::path& path, struct stat& status, ClosedBy closed_by) {
  const bool assume_closed = closed_by != ClosedBy::kProof;
  const auto file = open_file(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  if (!file.is_ok() && status.st_size == 0 && assume_closed) return LeaseResult::kInconclusive;
  RETURN_IF_ERROR(file);
  if (::fstat(file->get(), &status) != 0) return make_system_error(errno, "stat " + path.native());
  if (!S_ISREG(status.st_mode)) return make_changed_error(path);
  auto lease = take_read_lease(file->get(), path);
  RETURN_IF_ERROR(lease);
  // The file of a killed writer is closed too.
  RETURN_IF_ERROR(check_no_hdf5_writer(file->get(), path));
  RETURN_IF_ERROR(check_netcdf_size(file->get(), static_cast<uint64_t>(status.st_size), path,
                                    closed_by == ClosedBy::kWriter));
  if (*lease >= LeaseResult::kNoWriter || assume_closed) return lease;
  return make_error(ErrorCode::kConflict,
                    "{} may still be open for writing, which only its owner can rule out, on ext4, "
                    "XFS, Btrfs or tmpfs: give --assume-closed once its writer has finished",
                    path.native());
}

class DirectoryScanner {
 public:
  DirectoryScanner(DirectoryScan& scan, const ScanCallback& report_entry)
      : scan_(scan), options_(scan.options), report_entry_(report_entry) {}

  Status add_includes() {
    for (const PathPattern& pattern : options_.filter.includes) {
      has_file_ = false;
      RETURN_IF_ERROR(add_matches(pattern));
      if (!has_file_) return make_empty_error(pattern);
    }
    RETURN_IF_ERROR(check_no_omitted_match());
    RETURN_IF_ERROR(check_no_path_below_link());
    RETURN_IF_ERROR(add_parents());
    return writer_search_.check_no_writer();
  }

 private:
  using FileId = std::pair<dev_t, ino_t>;

  // The caller expects these files, but following the link could store or move unrelated ones.
  Status check_no_omitted_match() const {
    for (const auto& [id, path] : linked_matches_) {
      if (selected_ids_.contains(id)) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "a pattern matches {} only through a symbolic link, which no wildcard "
                        "follows; also give a path that spells out the link, or narrow the pattern",
                        path.native());
    }
    return {};
  }

  // An include can lead through a link that another one has selected. No restore can create both.
  Status check_no_path_below_link() const {
    for (const FileEntry& entry : scan_.tree) {
      if (!S_ISLNK(entry.mode)) continue;
      const auto next = paths_.lower_bound(entry.path + '/');
      if (next == paths_.end() || !next->starts_with(entry.path + '/')) continue;
      return make_error(ErrorCode::kInvalidArgument,
                        "the paths select both the symbolic link {} and {:?} below it; select only "
                        "one of them",
                        (options_.directory / entry.path).native(), *next);
    }
    return {};
  }

  // Their modes can be what keeps the files private.
  Status add_parents() {
    for (const std::string& path : list_implicit_parents(scan_.tree)) {
      const fs::path location = options_.directory / path;
      struct stat status{};
      if (::stat(location.c_str(), &status) != 0) {
        return make_system_error(errno, "stat " + location.native());
      }
      FileTree& parents = options_.separates_parents ? scan_.parents : scan_.tree;
      parents.push_back({path, S_IFDIR | get_permission_bits(status.st_mode)});
      if (!options_.separates_parents) scan_.states.push_back({location});
    }
    return {};
  }

  // An unmounted or replaced drive can still show directories: lost+found, or a job's `mkdir -p`.
  Status make_empty_error(const PathPattern& pattern) const {
    if (!pattern.get_text().empty()) {
      return make_error(ErrorCode::kNotFound, "{:?} matches no file in directory {:?}",
                        pattern.get_text(), options_.directory.native());
    }
    return make_error(ErrorCode::kInvalidArgument, "directory {:?} is empty{}",
                      options_.directory.native(),
                      !options_.filter.excludes.empty() ? " except for excluded paths"
                      : paths_.empty()                  ? ""
                                                        : " except for directories");
  }

  Status add_matches(PathPattern pattern) {
    if (!pattern.is_literal_path() && does_path_exist(options_.directory / pattern.get_text())) {
      pattern.make_literal();
    }
    const std::string_view prefix = pattern.get_prefix();
    if (pattern.is_literal_path()) {
      RETURN_IF_ERROR(visit_path(pattern, pattern.get_text()));
    } else {
      pending_prefixes_.emplace(prefix.substr(0, prefix.rfind('/') + 1));
    }
    for (; !pending_prefixes_.empty(); pending_prefixes_.pop()) {
      const auto names = list_directory(options_.directory / pending_prefixes_.front());
      RETURN_IF_ERROR(names);
      for (const std::string& name : *names) {
        const std::string path = pending_prefixes_.front() + name;
        if (!path.starts_with(prefix) || name.starts_with(kStagingPrefix)) continue;
        RETURN_IF_ERROR(visit_path(pattern, path));
      }
    }
    return {};
  }

  Status visit_path(const PathPattern& pattern, const std::string& relative_path) {
    RETURN_IF_ERROR(report_entry_());
    if (options_.filter.is_excluded(relative_path)) return {};
    const fs::path path = options_.directory / relative_path;
    const bool is_selected = pattern.selects_path(relative_path);
    const bool is_named = relative_path == pattern.get_text();
    struct stat status{};
    if (::lstat(path.c_str(), &status) != 0) {
      if (errno == ENOENT && (!is_selected || is_named)) return {};
      return make_system_error(errno, "stat " + path.native());
    }
    if (S_ISDIR(status.st_mode)) pending_prefixes_.push(relative_path + '/');
    if (!is_selected) {
      const auto components = pattern.list_components_below(relative_path);
      if (!S_ISLNK(status.st_mode) || components.empty()) return {};
      return find_linked_matches(relative_path, components);
    }
    // The caller expects the target's contents, and would get a checkpoint without them.
    if (is_named && S_ISLNK(status.st_mode)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is a symbolic link: give its target, or a pattern or directory that "
                        "selects the link itself",
                        path.native());
    }
    has_file_ |= !S_ISDIR(status.st_mode);
    if (!paths_.insert(relative_path).second) return {};
    selected_ids_.emplace(status.st_dev, status.st_ino);
    if (S_ISDIR(status.st_mode) && options_.separates_parents) return {};
    return add_entry(relative_path, status);
  }

  // Collects what a shell finds for `components` below `relative_path`, which is or follows a link.
  Status find_linked_matches(const std::string& relative_path,
                             std::span<const std::string> components) {
    RETURN_IF_ERROR(report_entry_());
    if (options_.filter.is_excluded(relative_path)) return {};
    const fs::path path = options_.directory / relative_path;
    struct stat status{};
    if (components.empty()) {
      if (::lstat(path.c_str(), &status) != 0)
        return make_system_error(errno, "stat " + path.native());
      linked_matches_.emplace(FileId(status.st_dev, status.st_ino), path);
      return {};
    }
    if (::stat(path.c_str(), &status) != 0 && errno != ENOENT && errno != ENOTDIR &&
        errno != ELOOP) {
      return make_system_error(errno, "stat " + path.native());
    }
    if (!S_ISDIR(status.st_mode)) return {};
    const auto names = list_directory(path);
    RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      if (!matches_name(components.front(), name)) continue;
      RETURN_IF_ERROR(
          find_linked_matches(fmt::format("{}/{}", relative_path, name), components.subspan(1)));
    }
    return {};
  }

  Status add_entry(const std::string& relative_path, struct stat status) {
    FileEntry& entry = scan_.tree.emplace_back(FileEntry{.path = relative_path});
    FileState& state = scan_.states.emplace_back(FileState{options_.directory / relative_path});
    const fs::path& path = state.location;
    if (is_temporary_name(path.filename().native())) {
      return make_error(ErrorCode::kConflict,
                        "{} belongs to an unfinished get-files or restore_files(): repeat that, or "
                        "delete the file",
                        path.native());
    }
    if (S_ISREG(status.st_mode)) {
      const time_t scan_time = std::time(nullptr);
      const auto lease = check_complete(path, status, options_.closed_by);
      RETURN_IF_ERROR(lease);
      entry.size = static_cast<uint64_t>(status.st_size);
      state.has_other_links = status.st_nlink > 1;
      if (*lease == LeaseResult::kInconclusive && options_.closed_by != ClosedBy::kWriter) {
        writer_search_.add_file(path, status);
      }
      if (*lease >= LeaseResult::kNoWriter) state.local_device = status.st_dev;
      state.is_version_reliable = *lease == LeaseResult::kNoUnseenChange &&
                                  scan_time - status.st_ctim.tv_sec >= kMinReliableAgeSeconds;
    } else if (S_ISLNK(status.st_mode)) {
      std::error_code error;
      entry.link_target = fs::read_symlink(path, error);
      if (error) return make_system_error(error.value(), "read link " + path.native());
    } else if (!S_ISDIR(status.st_mode)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is not a regular file, a directory or a symbolic link", path.native());
    }
    entry.mode = (status.st_mode & S_IFMT) | get_permission_bits(status.st_mode);
    entry.modification_seconds = status.st_mtim.tv_sec;
    entry.modification_nanoseconds = static_cast<uint32_t>(status.st_mtim.tv_nsec);
    if (!S_ISDIR(entry.mode)) state.version = compute_file_version(status);
    if (relative_path.size() <= kMaxFilePathBytes && entry.size <= kMaxFileBytes) return {};
    return make_error(
        ErrorCode::kLimitExceeded,
        "{} has a relative path of {} bytes and a size of {}; the limits are {} and {}",
        path.native(), relative_path.size(), entry.size, kMaxFilePathBytes, kMaxFileBytes);
  }

  DirectoryScan& scan_;
  const ScanOptions& options_;
  const ScanCallback& report_entry_;
  WriterSearch writer_search_;
  std::set<std::string> paths_;  // Selected by any include.
  std::set<FileId> selected_ids_;
  std::map<FileId, fs::path> linked_matches_;
  std::queue<std::string> pending_prefixes_;  // Of the directories that are still to be listed.
  bool has_file_ = false;                     // The current include has selected a file or link.
};

}  // namespace

Result<DirectoryScan> scan_directory(ScanOptions options, const ScanCallback& report_entry) {
  DirectoryScan scan{std::move(options)};
  RETURN_IF_ERROR(DirectoryScanner(scan, report_entry).add_includes());
  return scan;
}

Status check_unchanged(const DirectoryScan& scan, const ScanCallback& report_entry) {
  const auto current = scan_directory(scan.options, report_entry);
  RETURN_IF_ERROR(current);
  const FileTree& longer_tree = current->tree.size() > scan.tree.size() ? current->tree : scan.tree;
  const size_t common_count = std::min(current->tree.size(), scan.tree.size());
  for (size_t index = 0; index < longer_tree.size(); ++index) {
    if (index == common_count || current->tree[index].path != scan.tree[index].path ||
        current->states[index].version != scan.states[index].version) {
      return make_changed_error(scan.options.directory / longer_tree[index].path);
    }
  }
  return {};
}

uint64_t compute_inode_fingerprint(const DirectoryScan& scan) {
  uint64_t fingerprint = compute_fingerprint(scan.tree);
  for (const FileState& state : scan.states) {
    fingerprint = compute_hash64(std::to_string(state.version), fingerprint);
  }
  return fingerprint;
}

Status make_changed_error(const fs::path& path) {
  return make_error(ErrorCode::kConflict, "{} changed during the upload", path.native());
}

}  // namespace epochstore::files
