#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "client/copy/work_share.h"
#include "client/library/library_thread.h"
#include "common/file.h"

namespace epochstore::files {

// Starts the name of a directory of StagedFiles, which every scan skips.
inline constexpr std::string_view kStagingPrefix = ".epochstore-staging-";

// True for the names that TemporaryFiles uses.
bool is_temporary_name(std::string_view name);

// Names the file that exists while get_files() renames the files of a container. It is a temporary
// name, so put_files() refuses the directory, but it belongs to no lock file, so no cleanup removes
// it.
std::string make_rename_marker_name(std::string_view container_name);

// Identifies a process among those that write to one directory.
struct DownloadId {
  // For a rank that fills the directory itself.
  static DownloadId make_for_rank(EpochNumber epoch, const client::WorkShare& share);
  // For one that prepares the new subdirectory `name`. Unrelated commands share the directory.
  static DownloadId make_for_subdirectory(std::string_view name, const client::WorkShare& share);
  // For a call of restore_files(), which counts as another rank of every call that restores
  // `epoch`.
  static DownloadId make_for_restore(EpochNumber epoch,
                                     const std::optional<client::Launch>& launch);

  uint64_t launch = 0;
  std::optional<uint64_t> rank;  // Random if unset.
  // A hash of the container in the upper half, and the owner generation in the lower one.
  std::optional<uint64_t> takeover;
};

// Names the temporary files of one get_files() process. While it exists, it locks a file in the
// output directory, whose name is their prefix. A lock file that is not locked thus identifies the
// files of a killed process.
class TemporaryFiles {
 public:
  // With `removes_abandoned`, first removes the files of killed processes from `directory` and its
  // subdirectories.
  static Result<TemporaryFiles> create(const std::filesystem::path& directory, const DownloadId& id,
                                       bool removes_abandoned = true);
  TemporaryFiles(TemporaryFiles&&) = default;
  ~TemporaryFiles();

  std::string get_name(size_t file_index) const;
  // Names a temporary directory beside the lock file. The destructor removes it with its contents.
  std::filesystem::path get_tree_path() const;

 private:
  TemporaryFiles(std::filesystem::path lock_path, ScopedDescriptor lock)
      : lock_path_(std::move(lock_path)), lock_(std::move(lock)) {}

  std::filesystem::path lock_path_;
  ScopedDescriptor lock_;
};

}  // namespace epochstore::files
