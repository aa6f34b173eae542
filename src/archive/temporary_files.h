#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "client/copy/work_share.h"
#include "common/file.h"

namespace epochstore::archive {

// True for the names that TemporaryFiles uses.
bool is_temporary_name(std::string_view name);

// Names the temporary files of one get_files() process. While it exists, it locks a file in the
// output directory, whose name is their prefix. A lock file that is not locked thus identifies the
// files of a killed process.
class TemporaryFiles {
 public:
  // First removes the downloaded files of killed processes from `directory` and its subdirectories.
  static Result<TemporaryFiles> create(const std::filesystem::path& directory, EpochNumber epoch,
                                       const client::WorkShare& share);
  TemporaryFiles(TemporaryFiles&&) = default;
  ~TemporaryFiles();

  std::string get_name(size_t file_index) const;
  // Of the subdirectory that holds a directory's previous files while they are being replaced.
  std::string get_backup_directory_name() const;
  // Leaves the lock file, so that a later process finds this one's backup directories.
  void abandon_files() { lock_ = ScopedDescriptor(); }
  // Moves the previous files of killed processes back, or removes them if their paths exist. Before
  // this process has replaced its own files, that could mix two checkpoints.
  void restore_abandoned_backups() const;

 private:
  TemporaryFiles(std::filesystem::path lock_path, ScopedDescriptor lock,
                 std::vector<std::string> abandoned_locks)
      : lock_path_(std::move(lock_path)),
        lock_(std::move(lock)),
        abandoned_locks_(std::move(abandoned_locks)) {}

  std::filesystem::path lock_path_;
  ScopedDescriptor lock_;
  std::vector<std::string> abandoned_locks_;  // The sorted names of those with backup directories.
};

}  // namespace epochstore::archive
