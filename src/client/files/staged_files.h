#pragma once

#include <unistd.h>

#include <filesystem>
#include <memory>
#include <vector>

#include "client/files/directory_scan.h"
#include "client/session/container_identity.h"

namespace epochstore::files {

// The `container_id` of the functions below. Clusters can share a directory, and each numbers its
// containers from 1.
uint64_t hash_container(const client::ContainerIdentity& identity);

// The files that a checkpoint has taken over. They wait for their upload in
// DIRECTORY/.epochstore-staging-CONTAINER/EPOCH/, and the destructor deletes them.
class StagedFiles {
 public:
  // Renames the files of `scan`, or none. All lower epochs of the container must be decided, since
  // this also deletes what killed processes have staged for them.
  static Result<std::shared_ptr<StagedFiles>> create(DirectoryScan scan, uint64_t container_id,
                                                     EpochNumber epoch);
  StagedFiles(DirectoryScan scan, std::filesystem::path directory)
      : scan_(std::move(scan)), directory_(std::move(directory)) {}
  StagedFiles(const StagedFiles&) = delete;
  StagedFiles& operator=(const StagedFiles&) = delete;
  ~StagedFiles();

  // Has the new locations.
  DirectoryScan& get_scan() { return scan_; }

 private:
  Status stage_file(FileState& state);

  DirectoryScan scan_;
  const std::filesystem::path directory_;
  std::vector<std::filesystem::path> original_paths_;  // Of the files that are staged.
  const pid_t pid_ = ::getpid();
};

// Deletes what killed processes have staged in `directory` and its ancestors for the epochs below
// `epoch`, which must be decided. Those files could otherwise fill the drive for every later
// launch.
void remove_abandoned_staging(const std::filesystem::path& directory, uint64_t container_id,
                              EpochNumber epoch);

}  // namespace epochstore::files
