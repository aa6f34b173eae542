#include "client/files/staged_files.h"

#include <sys/stat.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>

#include "client/files/temporary_files.h"
#include "common/error.h"
#include "common/file_io.h"
#include "common/hash.h"

namespace epochstore::files {
namespace {

namespace fs = std::filesystem;

fs::path make_staging_root(const fs::path& directory, uint64_t container_id) {
  return directory / fmt::format("{}{:x}", kStagingPrefix, container_id);
}

// Ignores errors, since other ranks may be deleting the same files.
void remove_lower_epochs(const fs::path& directory, EpochNumber epoch) {
  const auto names = list_directory(directory);
  if (!names.is_ok()) return;
  for (const std::string& name : *names) {
    std::error_code error;
    if (std::strtoull(name.c_str(), nullptr, 10) < epoch) fs::remove_all(directory / name, error);
  }
}

// A file can come from a private subdirectory, so only the owner may enter `directory`. Its parent
// grants no more than the directory of the files does.
std::error_code create_staging_directory(const fs::path& directory) {
  const auto create = [](const fs::path& path, mode_t mode) {
    return ::mkdir(path.c_str(), mode | S_IRWXU) == 0 || errno == EEXIST;
  };
  const fs::path root = directory.parent_path();
  struct stat status{};
  const bool is_created = ::stat(root.parent_path().c_str(), &status) == 0 &&
                          create(root, status.st_mode & ALLPERMS) && create(directory, 0);
  return {is_created ? 0 : errno, std::generic_category()};
}

}  // namespace

uint64_t hash_container(const client::ContainerIdentity& identity) {
  return compute_hash64(std::string(identity.cluster.begin(), identity.cluster.end()),
                        identity.container.value);
}

Result<std::shared_ptr<StagedFiles>> StagedFiles::create(DirectoryScan scan, uint64_t container_id,
                                                         EpochNumber epoch) {
  // The program may change its working directory during the upload.
  const fs::path root = make_staging_root(get_absolute_path(scan.options.directory), container_id);
  if (std::error_code error; fs::is_symlink(root, error)) {
    return make_error(ErrorCode::kConflict, "{} is a symbolic link", root.native());
  }
  remove_lower_epochs(root, epoch);
  auto files = std::make_shared<StagedFiles>(std::move(scan), root / std::to_string(epoch));
  for (FileState& state : files->scan_.states) {
    const Status status = files->stage_file(state);
    if (status.is_ok()) continue;
    for (size_t index = 0; const fs::path& path : std::exchange(files->original_paths_, {})) {
      std::ignore = ::rename(files->scan_.states[index++].location.c_str(), path.c_str());
    }
    return status;
  }
  return files;
}

Status StagedFiles::stage_file(FileState& state) {
  constexpr int kMaxAttemptCount = 16;
  const fs::path path = directory_ / generate_unique_name();
  // After an abort, a rank that has finished may remove the empty directories again.
  for (int attempt = 1; ::rename(state.location.c_str(), path.c_str()) != 0; ++attempt) {
    std::error_code error(errno, std::generic_category());
    if (error.value() == ENOENT && attempt < kMaxAttemptCount) {
      error = create_staging_directory(directory_);
      if (!error || error.value() == ENOENT) continue;
    }
    return make_system_error(
        error.value(), fmt::format("rename {} to {}", state.location.native(), path.native()));
  }
  original_paths_.push_back(std::exchange(state.location, path));
  state.version = 0;  // The rename of this or any other hard link changes the file's ctime.
  return {};
}

StagedFiles::~StagedFiles() {
  if (pid_ != ::getpid()) return;  // The files belong to the parent of this forked process.
  for (size_t index = 0; index < original_paths_.size(); ++index) {
    ::unlink(scan_.states[index].location.c_str());
  }
  // These succeed for the last rank.
  ::rmdir(directory_.c_str());
  ::rmdir(directory_.parent_path().c_str());
}

void remove_abandoned_staging(const fs::path& directory, uint64_t container_id, EpochNumber epoch) {
  for (fs::path path = get_absolute_path(directory); path.has_relative_path();
       path = path.parent_path()) {
    const fs::path root = make_staging_root(path, container_id);
    if (std::error_code error; !fs::is_directory(fs::symlink_status(root, error))) continue;
    remove_lower_epochs(root, epoch);
    ::rmdir(root.c_str());
  }
}

}  // namespace epochstore::files
