#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdio>
#include <tuple>

#include "archive/file_format.h"
#include "archive/file_io.h"
#include "archive/temporary_files.h"
#include "common/error.h"

namespace epochstore::archive {
namespace {

namespace fs = std::filesystem;

// Returns the entries in ascending order of their paths, each path once.
Result<FileTree> merge_trees(FileTree entries) {
  std::ranges::sort(entries, {},
                    [](const FileEntry& entry) { return std::tie(entry.path, entry.tree_index); });
  FileTree tree;
  for (FileEntry& entry : entries) {
    if (tree.empty() || tree.back().path != entry.path) {
      tree.push_back(std::move(entry));
      continue;
    }
    const FileEntry& first = tree.back();
    if ((first.mode & S_IFMT) != (entry.mode & S_IFMT) || first.size != entry.size ||
        first.checksum != entry.checksum || first.link_target != entry.link_target) {
      return make_error(ErrorCode::kConflict,
                        "ranks {} and {} stored different files as {:?}: restore each rank to its "
                        "own directory, with --rank and --rank-count {}",
                        first.tree_index, entry.tree_index, entry.path, entry.tree_count);
    }
  }
  return tree;
}

Result<FileTree> read_own_entries(const Snapshot& snapshot, bool is_shared,
                                  const client::WorkShare& share) {
  const auto reader = snapshot.open_key_value(kFileIndexObject);
  if (reader.status().code() == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kNotFound, "epoch {} has no files of `epochstore put-files`",
                      snapshot.get_epoch());
  }
  RETURN_IF_ERROR(reader);
  FileTree entries;
  for (std::optional<std::string> start_key = ""; start_key;) {
    auto page =
        reader->list_keys({.start_key = *start_key, .limit = 65536, .include_values = true});
    RETURN_IF_ERROR(page);
    for (const KeyValuePair& pair : page->entries) {
      auto entry = decode_file_entry(pair);
      RETURN_IF_ERROR(entry);
      if (is_shared || entry->tree_count != share.rank_count || entry->tree_index == share.rank) {
        entries.push_back(*std::move(entry));
      }
    }
    start_key = std::move(page->next_start_key);
  }
  auto tree = merge_trees(std::move(entries));
  if (!tree.is_ok() || !is_shared) return tree;
  FileTree own_entries;
  uint64_t file_index = 0;
  for (FileEntry& entry : *tree) {
    if (S_ISDIR(entry.mode) || file_index++ % share.rank_count == share.rank) {
      own_entries.push_back(std::move(entry));
    }
  }
  return own_entries;
}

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

// It is a temporary name too, so the cleanup after a killed process covers it.
std::string make_backup_name(std::string_view temporary) { return fmt::format("{}-0", temporary); }

// Returns false with errno set, which is ENOENT if `name` does not exist.
bool link_backup(int parent, const char* name, const char* temporary) {
  struct stat status{};
  struct stat parent_status{};
  if (::fstatat(parent, name, &status, AT_SYMLINK_NOFOLLOW) != 0 ||
      ::fstat(parent, &parent_status) != 0) {
    return false;
  }
  // A link to another user's file could not be removed from a sticky directory.
  errno = EPERM;
  if ((parent_status.st_mode & S_ISVTX) != 0 && status.st_uid != ::geteuid()) return false;
  return ::linkat(parent, name, parent, make_backup_name(temporary).c_str(), 0) == 0;
}

// Writes the files under temporary names, and then renames them. It follows no symbolic link below
// the output directory, so neither a stored link nor one that was there before leads out of it.
class TreeWriter {
 public:
  TreeWriter(fs::path directory, ScopedDescriptor root, const FileTree& tree,
             const TemporaryFiles& temporary_files, uint32_t process_count)
      : directory_(std::move(directory)),
        root_(std::move(root)),
        tree_(tree),
        temporary_files_(temporary_files),
        process_count_(process_count),
        renamings_(tree.size()) {}

  Status create_directory(const FileEntry& entry) const {
    const auto create = [&](int parent, const char* name, auto /*temporary*/) {
      const uint32_t mode = get_permission_bits(entry.mode) | S_IRWXU;
      return (::mkdirat(parent, name, mode) == 0 || errno == EEXIST) &&
             open_directory(parent, name).is_open();
    };
    return run_in_parent(entry, "create, without following a symbolic link, directory", create);
  }

  // An inherited setgid bit stays, so that files get the group of the output directory.
  Status set_directory_mode(const FileEntry& entry, uint32_t added_bits) const {
    return run_in_parent(entry, "set the mode of", [&](int parent, const char* name, auto) {
      const ScopedDescriptor directory = open_directory(parent, name);
      struct stat status{};
      struct stat root_status{};
      if (!directory.is_open() || ::fstat(directory.get(), &status) != 0 ||
          ::fstat(root_.get(), &root_status) != 0) {
        return false;
      }
      const uint32_t mode = get_permission_bits(entry.mode) | added_bits |
                            (status.st_mode & root_status.st_mode & S_ISGID);
      // Linux clears setgid in every chmod by a user outside the directory's group.
      if (mode == get_permission_bits(status.st_mode) || set_mode(directory.get(), mode))
        return true;
      // Another user's directory keeps its mode, unless that would expose the files.
      constexpr uint32_t kReadBits = S_IRGRP | S_IXGRP | S_IROTH | S_IXOTH;
      return errno == EPERM && (status.st_mode & ~mode & kReadBits) == 0;
    });
  }

  Result<ScopedDescriptor> open_temporary_file(const FileEntry& entry, int flags) const {
    ScopedDescriptor file;
    RETURN_IF_ERROR(run_in_parent(entry, "write", [&](int parent, auto, const char* temporary) {
      file = ScopedDescriptor(
          ::openat(parent, temporary, flags | O_WRONLY | O_NOFOLLOW | O_CLOEXEC, 0600));
      return file.is_open();
    }));
    return file;
  }

  // No later step creates the file: if it is deleted meanwhile, its blocks must not become holes.
  Status create_temporary_file(const FileEntry& entry) const {
    if (!S_ISREG(entry.mode)) return {};
    const auto file = open_temporary_file(entry, O_CREAT | O_EXCL);
    RETURN_IF_ERROR(file);
    return set_file_size(file->get(), entry.size, directory_ / entry.path);
  }

  Status write_block(const FileBlock& block, std::string_view bytes) const {
    const fs::path path = directory_ / block.file->path;
    auto file = open_temporary_file(*block.file, 0);
    RETURN_IF_ERROR(file);
    RETURN_IF_ERROR(write_sparse(file->get(), block.get_offset(), bytes, path));
    return close_written_file(*std::move(file), path);
  }

  // Does everything that can fail, so that the renames follow each other without an error.
  Status finish_temporary_file(const FileEntry& entry) const {
    const std::array<timespec, 2> times{
        {{0, UTIME_OMIT}, {entry.modification_seconds, entry.modification_nanoseconds}}};
    return run_in_parent(entry, "create", [&](int parent, const char* name, const char* temporary) {
      struct stat previous{};
      if (::fstatat(parent, name, &previous, AT_SYMLINK_NOFOLLOW) == 0 &&
          S_ISDIR(previous.st_mode)) {
        errno = EISDIR;
        return false;
      }
      const int result = S_ISLNK(entry.mode)
                             ? ::symlinkat(entry.link_target.c_str(), parent, temporary)
                             : ::fchmodat(parent, temporary, get_permission_bits(entry.mode), 0);
      return result == 0 && ::utimensat(parent, temporary, times.data(), AT_SYMLINK_NOFOLLOW) == 0;
    });
  }

  // A replaced file gets the temporary name, if the file system can exchange names, and otherwise
  // the backup name. Its own name exists throughout.
  Status rename_temporary_file(const FileEntry& entry) const {
    Renaming& renaming = renamings_[get_file_index(entry)];
    const auto replace = [&](int parent, const char* name, const char* temporary) {
      if (::renameat2(parent, temporary, parent, name, RENAME_EXCHANGE) == 0) {
        renaming = Renaming::kExchanged;
        return true;
      }
      const bool has_backup = errno != ENOENT && link_backup(parent, name, temporary);
      const bool is_new_name = !has_backup && errno == ENOENT;
      if (::renameat(parent, temporary, parent, name) != 0) return false;
      renaming = is_new_name ? Renaming::kCreated : Renaming::kIrreversible;
      if (has_backup) renaming = Renaming::kLinked;
      return true;
    };
    return run_in_parent(entry, "replace", replace);
  }

  Status undo_rename(const FileEntry& entry) const {
    Renaming& renaming = renamings_[get_file_index(entry)];
    if (renaming == Renaming::kNothingToUndo || renaming == Renaming::kIrreversible) return {};
    const Status status =
        run_in_parent(entry, "restore", [&](int parent, const char* name, const char* temporary) {
          if (renaming == Renaming::kCreated) return ::unlinkat(parent, name, 0) == 0;
          const std::string previous =
              renaming == Renaming::kLinked ? make_backup_name(temporary) : temporary;
          return ::renameat(parent, previous.c_str(), parent, name) == 0;
        });
    if (status.is_ok()) renaming = Renaming::kNothingToUndo;
    return {};
  }

  bool has_renamed_file() const {
    return std::ranges::any_of(
        renamings_, [](Renaming renaming) { return renaming != Renaming::kNothingToUndo; });
  }

  Status remove_temporary_file(const FileEntry& entry) const {
    std::ignore = run_in_parent(entry, "remove", [](int parent, auto, const char* temporary) {
      ::unlinkat(parent, make_backup_name(temporary).c_str(), 0);
      return ::unlinkat(parent, temporary, 0) == 0;
    });
    return {};
  }

 private:
  using Operation = std::function<bool(int, const char*, const char*)>;

  enum class Renaming : uint8_t { kNothingToUndo, kCreated, kExchanged, kLinked, kIrreversible };

  size_t get_file_index(const FileEntry& entry) const {
    return static_cast<size_t>(&entry - tree_.data());
  }

  // `operation` gets the entry's parent directory, its name and its temporary name. It returns
  // false with errno set. A directory can deny its owner access, after an earlier get_files(), and
  // again whenever another process finishes.
  Status run_in_parent(const FileEntry& entry, std::string_view verb,
                       const Operation& operation) const {
    for (uint32_t attempt = 0;; ++attempt) {
      int error_number = 0;
      Status status =
          try_in_parent(entry, verb, operation, /*should_grant_access=*/attempt > 0, error_number);
      if (error_number != EACCES || attempt == process_count_) return status;
    }
  }

  Status try_in_parent(const FileEntry& entry, std::string_view verb, const Operation& operation,
                       bool should_grant_access, int& error_number) const {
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
    const std::string temporary =
        S_ISDIR(entry.mode) ? "" : temporary_files_.get_name(get_file_index(entry));
    if (operation(parent, &entry.path[start], temporary.c_str())) return {};
    error_number = errno;
    return make_system_error(error_number,
                             fmt::format("{} {}", verb, (directory_ / entry.path).native()));
  }

  const fs::path directory_;
  const ScopedDescriptor root_;
  const FileTree& tree_;
  const TemporaryFiles& temporary_files_;
  const uint32_t process_count_;
  mutable std::vector<Renaming> renamings_;  // By file index; each has one thread at a time.
};

// A tree without content has no block object, and no task that would open it.
Status copy_blocks(const Snapshot& snapshot, const std::vector<FileBlock>& blocks,
                   const TreeWriter& writer) {
  const auto reader = snapshot.open_key_value(kFileBlockObject);
  RETURN_IF_ERROR(reader);
  std::vector<std::string> keys(blocks.size());
  std::ranges::transform(blocks, keys.begin(), &FileBlock::get_key);
  const auto values = reader->get_many(keys);
  RETURN_IF_ERROR(values);
  for (size_t index = 0; index < blocks.size(); ++index) {
    const FileBlock& block = blocks[index];
    const std::optional<std::string>& value = (*values)[index];
    if (!value || value->size() != block.get_size()) {
      return make_error(ErrorCode::kCorruption, "block {} of file {:?} does not have {} bytes",
                        block.index, block.file->path, block.get_size());
    }
    RETURN_IF_ERROR(writer.write_block(block, *value));
  }
  return {};
}

}  // namespace

Result<FileTotals> get_files(const Snapshot& snapshot, std::string_view container_name,
                             const fs::path& directory, bool is_shared,
                             const client::WorkShare& share) {
  auto tree = read_own_entries(snapshot, is_shared, share);
  RETURN_IF_ERROR(tree);
  RETURN_IF_ERROR(ensure_directory(directory));
  auto root = open_file(directory, O_PATH | O_DIRECTORY);
  RETURN_IF_ERROR(root);
  const auto temporary_files = TemporaryFiles::create(directory, snapshot.get_epoch(), share);
  RETURN_IF_ERROR(temporary_files);
  const TreeWriter writer(directory, *std::move(root), *tree, *temporary_files, share.rank_count);
  FileTree directories;
  for (const FileEntry& entry : *tree) {
    if (!S_ISDIR(entry.mode)) continue;
    RETURN_IF_ERROR(writer.create_directory(entry));
    RETURN_IF_ERROR(writer.set_directory_mode(entry, /*added_bits=*/S_IRWXU));
    directories.push_back(entry);
  }
  std::erase_if(*tree, [](const FileEntry& entry) { return S_ISDIR(entry.mode); });

  const auto visit_files = [&](Status (TreeWriter::*visit)(const FileEntry&) const) {
    return client::run_tasks(
        {.thread_count = share.thread_count}, tree->size(),
        [&](uint32_t, uint64_t index) { return (writer.*visit)((*tree)[index]); });
  };
  absl::Cleanup remove_files = [&] {
    std::ignore = visit_files(&TreeWriter::remove_temporary_file);
  };
  RETURN_IF_ERROR(visit_files(&TreeWriter::create_temporary_file));
  const FileTasks tasks(*tree);
  // Writes to one file wait for each other, so concurrent tasks are far apart in the tree.
  const uint64_t stride = (tasks.get_task_count() + share.thread_count - 1) / share.thread_count;
  RETURN_IF_ERROR(client::run_tasks(
      {.thread_count = share.thread_count, .report_progress = share.report_progress},
      stride * share.thread_count, [&](uint32_t, uint64_t position) {
        const uint64_t index =
            position % share.thread_count * stride + position / share.thread_count;
        if (index >= tasks.get_task_count()) return Status();
        return copy_blocks(snapshot, tasks.list_blocks(index), writer);
      }));
  RETURN_IF_ERROR(visit_files(&TreeWriter::finish_temporary_file));
  // The marker can exist already. A lack of space for it does not fail the download.
  const fs::path marker_path = directory / make_rename_marker_name(container_name);
  const bool is_marker_new = open_file(marker_path, O_WRONLY | O_CREAT | O_EXCL, 0666).is_ok();
  if (Status status = visit_files(&TreeWriter::rename_temporary_file); !status.is_ok()) {
    std::ignore = visit_files(&TreeWriter::undo_rename);
    if (is_marker_new && !writer.has_renamed_file()) ::unlink(marker_path.c_str());
    return status;
  }
  ::unlink(marker_path.c_str());
  std::move(remove_files).Invoke();
  for (auto entry = directories.rbegin(); entry != directories.rend(); ++entry) {
    RETURN_IF_ERROR(writer.set_directory_mode(*entry, /*added_bits=*/0));
  }
  return compute_totals(*tree);
}

}  // namespace epochstore::archive
