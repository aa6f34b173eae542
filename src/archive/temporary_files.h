#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "client/copy/work_share.h"
#include "common/file.h"

namespace epochstore::archive {

// True for the names that TemporaryFiles uses.
bool is_temporary_name(std::string_view name);
// True for the target of a symbolic link that a TreeSwitch leaves at a file's path.
bool is_temporary_link_target(const std::filesystem::path& target);

// Names the temporary files of one get_files() process. While it exists, it locks a file in the
// output directory, whose name is their prefix. A lock file that is not locked thus identifies the
// files of a killed process.
class TemporaryFiles {
 public:
  // First removes the files of killed processes from `directory` and its subdirectories, and
  // replaces their links by the files to which those lead.
  static Result<TemporaryFiles> create(const std::filesystem::path& directory, EpochNumber epoch,
                                       const client::WorkShare& share);
  TemporaryFiles(TemporaryFiles&&) = default;
  ~TemporaryFiles();

  std::string get_prefix() const { return lock_path_.filename(); }

 private:
  TemporaryFiles(std::filesystem::path lock_path, ScopedDescriptor lock)
      : lock_path_(std::move(lock_path)), lock_(std::move(lock)) {}

  std::filesystem::path lock_path_;
  ScopedDescriptor lock_;
};

}  // namespace epochstore::archive
