#include "client/files/get_files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <deque>
#include <ranges>
#include <tuple>

#include "client/files/fetch_locks.h"
#include "client/files/file_reader.h"
#include "client/files/staged_files.h"
#include "client/files/temporary_files.h"
#include "client/files/tree_writer.h"
#include "client/library/library_thread.h"
#include "common/error.h"
#include "common/file_io.h"

namespace epochstore::files {
namespace {

namespace fs = std::filesystem;

class TreeDownload {
 public:
  // With `is_shared`, `tree` includes the files that other processes restore.
  TreeDownload(const Snapshot& snapshot, const FileTree& tree, bool is_shared,
               const client::WorkShare& share)
      : snapshot_(snapshot), share_(share), tree_(tree) {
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
    const auto temporary_files = TemporaryFiles::create(
        directory.parent_path(),
        DownloadId::make_for_subdirectory(directory.filename().native(), share_));
    RETURN_IF_ERROR(temporary_files);
    const fs::path path = temporary_files->get_tree_path();
    RETURN_IF_ERROR(fill_directory(path, /*marker_path=*/std::nullopt));
    // Even without the flag, a rename replaces no directory that has entries.
    if (::renameat2(AT_FDCWD, path.c_str(), AT_FDCWD, directory.c_str(), RENAME_NOREPLACE) == 0 ||
        (errno == EINVAL && ::rename(path.c_str(), directory.c_str()) == 0)) {
      return true;
    }
    if (errno == EEXIST || errno == ENOTEMPTY) return false;
    return make_system_error(errno, "create " + directory.native());
  }

  Status fill_directory(const fs::path& directory,
                        const std::optional<fs::path>& marker_path) const {
    RETURN_IF_ERROR(ensure_directory(directory));
    auto root = open_file(directory, O_PATH | O_DIRECTORY);
    RETURN_IF_ERROR(root);
    const TreeWriter writer(directory, *std::move(root), share_.rank_count);
    auto files = list_absent_files(writer);
    RETURN_IF_ERROR(files);
    const auto temporary_files =
        TemporaryFiles::create(directory, DownloadId::make_for_rank(snapshot_.get_epoch(), share_));
    RETURN_IF_ERROR(temporary_files);
    for (const FileEntry& entry : directories_) {
      RETURN_IF_ERROR(writer.create_directory(entry));
      if (!entry.is_unselected)
        RETURN_IF_ERROR(writer.set_directory_mode(entry, /*added_bits=*/S_IRWXU));
    }
    RETURN_IF_ERROR(fetch_files(writer, *files, *temporary_files, marker_path));
    RETURN_IF_ERROR(sync_directories(writer));
    if (marker_path && ::unlink(marker_path->c_str()) == 0) RETURN_IF_ERROR(writer.sync_root());
    for (const FileEntry& entry : std::views::reverse(directories_)) {
      if (!entry.is_unselected) RETURN_IF_ERROR(writer.set_directory_mode(entry, /*added_bits=*/0));
    }
    return {};
  }

  // Fetches the files that no other process of this host is fetching, and waits for the others.
  Status share_directory(const fs::path& directory) const {
    constexpr size_t kMaxLockCount = 256;
    const std::optional<client::Launch>& launch = snapshot_.get_state().launch;
    const Client::State& client = *snapshot_.get_state().client;
    if (launch) remove_abandoned_staging(directory, launch->container_id, launch->first_epoch);
    RETURN_IF_ERROR(ensure_directory(directory));
    auto root = open_file(directory, O_PATH | O_DIRECTORY);
    RETURN_IF_ERROR(root);
    FetchLocks locks(root->get(), launch ? launch->owner_generation : 0);
    const TreeWriter writer(directory, *std::move(root), /*process_count=*/1);
    const auto absent_files = list_absent_files(writer);
    RETURN_IF_ERROR(absent_files);
    // The search for abandoned files lists the directory, so one process at a time makes it.
    const auto temporary_files = TemporaryFiles::create(
        directory, DownloadId::make_for_restore(snapshot_.get_epoch(), launch),
        /*removes_abandoned=*/locks.try_lock("."));
    RETURN_IF_ERROR(temporary_files);
    for (const FileEntry& entry : directories_) RETURN_IF_ERROR(writer.create_directory(entry));

    FileTree files_of_others;
    for (std::deque pending(absent_files->begin(), absent_files->end()); !pending.empty();) {
      FileTree locked_files;
      for (size_t count = pending.size(); count > 0 && locked_files.size() < kMaxLockCount;
           --count) {
        FileEntry file = std::move(pending.front());
        pending.pop_front();
        if (!locks.try_lock(file.path)) {
          pending.push_back(std::move(file));
          continue;
        }
        const auto exists = writer.check_existing_entry(file);
        RETURN_IF_ERROR(exists);
        if (*exists) locks.unlock(file.path);
        (*exists ? files_of_others : locked_files).push_back(std::move(file));
      }
      if (!locked_files.empty()) {
        const std::shared_ptr<void> heartbeats = locks.start_heartbeats(client);
        RETURN_IF_ERROR(fetch_files(writer, locked_files, *temporary_files, std::nullopt));
        for (const FileEntry& file : locked_files) locks.unlock(file.path);
      } else if (!pending.empty()) {
        locks.wait_for_holders();
      }
      RETURN_IF_ERROR(client.check_interrupt());
    }
    if (files_of_others.size() < absent_files->size()) RETURN_IF_ERROR(sync_directories(writer));
    return check_contents(writer, files_of_others);
  }

 private:
  Status visit_tasks(FileTree& files,
                     const std::function<Status(const std::vector<FileBlock>&)>& visit_task) const {
    const FileTasks tasks(files);
    const auto thread_count =
        static_cast<uint32_t>(std::clamp<uint64_t>(tasks.count_tasks(), 1, share_.thread_count));
    // Writes to one file wait for each other, so concurrent tasks are far apart in the tree.
    const uint64_t stride = (tasks.count_tasks() + thread_count - 1) / thread_count;
    return client::run_tasks(
        {.thread_count = thread_count, .report_progress = share_.report_progress},
        stride * thread_count,
        [&](uint32_t, uint64_t position) {
          const uint64_t index = position % thread_count * stride + position / thread_count;
          return index < tasks.count_tasks() ? visit_task(tasks.list_blocks(index)) : Status();
        },
        snapshot_.get_state().client.get());
  }

  Status fetch_blocks(FileTree& files, const BlockVisitor& visit_block) const {
    return visit_tasks(
        files, [&](const auto& blocks) { return read_blocks(snapshot_, blocks, visit_block); });
  }

  // Fails unless the existing `entries` have the stored contents. It fetches only those of which no
  // checksum is stored.
  Status check_contents(const TreeWriter& writer, std::span<const FileEntry> entries) const {
    FileTree summed_files;
    FileTree other_files;
    for (const FileEntry& entry : entries) {
      (entry.checksum != 0 ? summed_files : other_files).push_back(entry);
    }
    RETURN_IF_ERROR(visit_tasks(summed_files, [&](const auto& blocks) -> Status {
      for (const FileBlock& block : blocks) {
        const auto bytes = writer.read_existing_block(block);
        RETURN_IF_ERROR(bytes);
        std::atomic_ref(block.file->checksum) -= block.compute_hash(*bytes);
      }
      return {};
    }));
    for (const FileEntry& file : summed_files) {
      if (file.checksum != 0) return writer.make_existing_error(file);
    }
    return fetch_blocks(
        other_files, [&](const FileBlock& block, std::string_view stored) -> Status {
          const auto bytes = writer.read_existing_block(block);
          RETURN_IF_ERROR(bytes);
          return *bytes == stored ? Status() : writer.make_existing_error(*block.file);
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
    RETURN_IF_ERROR(check_contents(writer, existing));
    return existing;
  }

  // Each process checks all paths, or it could add its files to those of another checkpoint.
  Result<FileTree> list_absent_files(const TreeWriter& writer) const {
    const auto existing = check_existing_entries(writer, tree_);
    RETURN_IF_ERROR(existing);
    FileTree files;
    std::ranges::set_difference(own_files_, *existing, std::back_inserter(files), {},
                                &FileEntry::path, &FileEntry::path);
    return files;
  }

  // Writes all `files` under temporary names, and gives them their own once they are durable. A
  // file system can commit a rename before the data, so a power loss would otherwise leave zeros.
  Status fetch_files(const TreeWriter& writer, FileTree& files,
                     const TemporaryFiles& temporary_files,
                     const std::optional<fs::path>& marker_path) const {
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
    RETURN_IF_ERROR(fetch_blocks(files, [&](const FileBlock& block, std::string_view bytes) {
      return writer.write_block(block, get_temporary_name(*block.file), bytes);
    }));
    RETURN_IF_ERROR(visit_files(&TreeWriter::finish_temporary_file));
    // In a pass of its own, so that one commit of the file system's journal serves many files.
    RETURN_IF_ERROR(visit_files(&TreeWriter::sync_temporary_file));
    // The marker can exist already. A lack of space for it does not fail the download.
    if (marker_path && open_file(*marker_path, O_WRONLY | O_CREAT | O_EXCL, 0666).is_ok()) {
      RETURN_IF_ERROR(writer.sync_root());
    }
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
    return {};
  }

  Status sync_directories(const TreeWriter& writer) const {
    RETURN_IF_ERROR(client::run_tasks(
        {.thread_count = share_.thread_count}, directories_.size(),
        [&](uint32_t, uint64_t index) { return writer.sync_directory(directories_[index]); }));
    return writer.sync_root();
  }

  const Snapshot& snapshot_;
  const client::WorkShare& share_;
  const FileTree& tree_;
  FileTree directories_;
  FileTree own_files_;
};

}  // namespace

Result<FileTotals> get_files(const Snapshot& snapshot, std::string_view container_name,
                             const fs::path& directory, const PathFilter& filter, bool is_shared,
                             const client::WorkShare& share) {
  auto entries = read_file_entries(snapshot, filter, is_shared ? nullptr : &share);
  RETURN_IF_ERROR(entries);
  const auto tree = merge_trees(*std::move(entries));
  RETURN_IF_ERROR(tree);
  const TreeDownload download(snapshot, *tree, is_shared, share);
  fs::path path = "." / directory;
  while (path.has_relative_path() && (!path.has_filename() || path.filename() == ".")) {
    path = path.parent_path();
  }
  Result<bool> is_created = false;
  if ((!is_shared || share.rank_count == 1) && !path.empty() && !does_path_exist(path)) {
    is_created = download.create_directory(path);
    RETURN_IF_ERROR(is_created);
  }
  if (!*is_created) {
    RETURN_IF_ERROR(
        download.fill_directory(directory, directory / make_rename_marker_name(container_name)));
  }
  // Some file systems cannot sync a directory. A power loss then leaves this one absent at worst.
  std::ignore = sync_ancestors(directory);
  return download.compute_own_totals();
}

Result<FileTree> restore_files(const Snapshot& snapshot, const fs::path& directory,
                               const PathFilter& filter) {
  auto entries = read_file_entries(snapshot, filter);
  RETURN_IF_ERROR(entries);
  auto tree = merge_trees(*std::move(entries));
  RETURN_IF_ERROR(tree);
  const client::WorkShare share;
  RETURN_IF_ERROR(
      TreeDownload(snapshot, *tree, /*is_shared=*/false, share).share_directory(directory));
  return tree;
}

}  // namespace epochstore::files
