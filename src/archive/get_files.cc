#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <ranges>
#include <tuple>

#include "archive/file_format.h"
#include "archive/file_io.h"
#include "archive/file_reader.h"
#include "archive/temporary_files.h"
#include "archive/tree_writer.h"
#include "common/error.h"

namespace epochstore::archive {
namespace {

namespace fs = std::filesystem;

// With `is_shared`, it includes the files that other processes restore.
Result<FileTree> read_tree(const Snapshot& snapshot, bool is_shared,
                           const client::WorkShare& share) {
  auto entries = read_file_entries(snapshot, [&](const FileEntry& entry) {
    return is_shared || entry.tree_count != share.rank_count || entry.tree_index == share.rank;
  });
  RETURN_IF_ERROR(entries);
  return merge_trees(*std::move(entries));
}

class TreeDownload {
 public:
  TreeDownload(const Snapshot& snapshot, std::string_view container_name, FileTree tree,
               bool is_shared, const client::WorkShare& share)
      : snapshot_(snapshot),
        container_name_(container_name),
        share_(share),
        tree_(std::move(tree)) {
    uint64_t file_index = 0;
    for (const FileEntry& entry : tree_) {
      if (S_ISDIR(entry.mode)) {
        directories_.push_back(entry);
      } else if (!is_shared || file_index++ % share.rank_count == share.rank) {
        own_files_.push_back(entry);
      }
    }
  }

  FileTotals compute_own_totals() const { return compute_totals(own_files_); }

  // Fills a temporary directory and renames it, so that `directory` is complete once it exists.
  // Returns false if another process has created `directory` meanwhile.
  Result<bool> create_directory(const fs::path& directory) const {
    RETURN_IF_ERROR(ensure_directory(directory.parent_path()));
    const auto temporary_files =
        TemporaryFiles::create(directory.parent_path(), snapshot_.get_epoch(), share_);
    RETURN_IF_ERROR(temporary_files);
    const fs::path path = temporary_files->get_tree_path();
    RETURN_IF_ERROR(fill_directory(path));
    // Even without the flag, a rename replaces no directory that has entries.
    if (::renameat2(AT_FDCWD, path.c_str(), AT_FDCWD, directory.c_str(), RENAME_NOREPLACE) == 0 ||
        (errno == EINVAL && ::rename(path.c_str(), directory.c_str()) == 0)) {
      return true;
    }
    if (errno == EEXIST || errno == ENOTEMPTY) return false;
    return make_system_error(errno, "create " + directory.native());
  }

  Status fill_directory(const fs::path& directory) const {
    RETURN_IF_ERROR(ensure_directory(directory));
    auto root = open_file(directory, O_PATH | O_DIRECTORY);
    RETURN_IF_ERROR(root);
    const TreeWriter writer(directory, *std::move(root), share_.rank_count);
    // Each process checks all paths, or it could add its files to those of another checkpoint.
    const auto existing = check_existing_entries(writer, tree_);
    RETURN_IF_ERROR(existing);
    FileTree files;
    std::ranges::set_difference(own_files_, *existing, std::back_inserter(files), {},
                                &FileEntry::path, &FileEntry::path);
    const auto temporary_files = TemporaryFiles::create(directory, snapshot_.get_epoch(), share_);
    RETURN_IF_ERROR(temporary_files);
    for (const FileEntry& entry : directories_) {
      RETURN_IF_ERROR(writer.create_directory(entry));
      RETURN_IF_ERROR(writer.set_directory_mode(entry, /*added_bits=*/S_IRWXU));
    }
    RETURN_IF_ERROR(add_files(writer, files, *temporary_files,
                              directory / make_rename_marker_name(container_name_)));
    for (const FileEntry& entry : std::views::reverse(directories_)) {
      RETURN_IF_ERROR(writer.set_directory_mode(entry, /*added_bits=*/0));
    }
    return {};
  }

 private:
  Status visit_blocks(FileTree& files, const BlockVisitor& visit_block) const {
    const FileTasks tasks(files);
    const uint32_t thread_count = share_.thread_count;
    // Writes to one file wait for each other, so concurrent tasks are far apart in the tree.
    const uint64_t stride = (tasks.get_task_count() + thread_count - 1) / thread_count;
    return client::run_tasks(
        {.thread_count = thread_count, .report_progress = share_.report_progress},
        stride * thread_count, [&](uint32_t, uint64_t position) {
          const uint64_t index = position % thread_count * stride + position / thread_count;
          if (index >= tasks.get_task_count()) return Status();
          return read_blocks(snapshot_, tasks.list_blocks(index), visit_block);
        });
  }

  // Returns those of `entries` that exist, and fails unless they have the stored contents.
  Result<FileTree> check_existing_entries(const TreeWriter& writer,
                                          std::span<const FileEntry> entries) const {
    FileTree existing;
    for (const FileEntry& entry : entries) {
      const auto exists = writer.check_existing_entry(entry);
      RETURN_IF_ERROR(exists);
      if (*exists) existing.push_back(entry);
    }
    RETURN_IF_ERROR(visit_blocks(existing, [&](const FileBlock& block, std::string_view bytes) {
      return writer.check_existing_block(block, bytes);
    }));
    return existing;
  }

  // Writes all `files` under temporary names, and then gives them their own.
  Status add_files(const TreeWriter& writer, FileTree& files, const TemporaryFiles& temporary_files,
                   const fs::path& marker_path) const {
    const auto get_temporary_name = [&](const FileEntry& file) {
      return temporary_files.get_name(static_cast<size_t>(&file - files.data()));
    };
    const auto visit_files = [&](auto visit) {
      return client::run_tasks(
          {.thread_count = share_.thread_count}, files.size(), [&](uint32_t, uint64_t index) {
            return (writer.*visit)(files[index], get_temporary_name(files[index]));
          });
    };
    const absl::Cleanup remove_files = [&] {
      std::ignore = visit_files(&TreeWriter::remove_temporary_file);
    };
    RETURN_IF_ERROR(visit_files(&TreeWriter::create_temporary_file));
    RETURN_IF_ERROR(visit_blocks(files, [&](const FileBlock& block, std::string_view bytes) {
      return writer.write_block(block, get_temporary_name(*block.file), bytes);
    }));
    RETURN_IF_ERROR(visit_files(&TreeWriter::finish_temporary_file));
    // The marker can exist already. A lack of space for it does not fail the download.
    std::ignore = open_file(marker_path, O_WRONLY | O_CREAT | O_EXCL, 0666);
    // In the order of the paths, so that of two concurrent downloads of different epochs, the one
    // that loses the first differing file adds no later one.
    for (const FileEntry& file : files) {
      const auto is_published = writer.publish_file(file, get_temporary_name(file));
      RETURN_IF_ERROR(is_published);
      if (*is_published) continue;
      const auto existing = check_existing_entries(writer, {&file, 1});
      RETURN_IF_ERROR(existing);
      if (existing->empty()) return writer.make_existing_error(file);
    }
    ::unlink(marker_path.c_str());
    return {};
  }

  const Snapshot& snapshot_;
  const std::string_view container_name_;
  const client::WorkShare& share_;
  const FileTree tree_;
  FileTree directories_;
  FileTree own_files_;
};

}  // namespace

Result<FileTotals> get_files(const Snapshot& snapshot, std::string_view container_name,
                             const fs::path& directory, bool is_shared,
                             const client::WorkShare& share) {
  auto tree = read_tree(snapshot, is_shared, share);
  RETURN_IF_ERROR(tree);
  const TreeDownload download(snapshot, container_name, *std::move(tree), is_shared, share);
  fs::path path = "." / directory;
  while (path.has_relative_path() && (!path.has_filename() || path.filename() == ".")) {
    path = path.parent_path();
  }
  Result<bool> is_created = false;
  if ((!is_shared || share.rank_count == 1) && !path.empty() && !does_path_exist(path)) {
    is_created = download.create_directory(path);
    RETURN_IF_ERROR(is_created);
  }
  if (!*is_created) RETURN_IF_ERROR(download.fill_directory(directory));
  return download.compute_own_totals();
}

}  // namespace epochstore::archive
