#include "runtime/disk/identity_file.h"

#include <sys/stat.h>

#include <algorithm>
#include <sstream>

#include "common/error.h"
#include "common/file.h"
#include "common/hash.h"

namespace epochstore {
namespace {

constexpr uint32_t kDirectoryVersion = 1;
constexpr size_t kMaxIdentityBytes = 4096;
constexpr std::string_view kChecksumLabel = "checksum ";
constexpr int kFieldCount = 3;
// Root may create the copy in the directory of another user, whose mode protects it.
constexpr mode_t kCopyMode = S_IRUSR | S_IWUSR | S_IRGRP | S_IROTH;

std::string append_checksum(const std::string& fields) {
  return fmt::format("{}{}{:016x}\n", fields, kChecksumLabel, compute_hash64(fields));
}

// Releases before 0.5.0 wrote no checksum.
bool is_intact(const std::string& contents) {
  const size_t offset = contents.rfind(kChecksumLabel);
  if (offset != std::string::npos) return contents == append_checksum(contents.substr(0, offset));
  return contents.starts_with("version ") && contents.ends_with('\n') &&
         std::ranges::count(contents, '\n') <= kFieldCount;
}

Result<std::string> read_identity(const std::filesystem::path& path) {
  Result<std::string> contents = read_whole_file(path, kMaxIdentityBytes);
  if (!contents.is_ok() || is_intact(*contents)) return contents;
  return make_error(ErrorCode::kCorruption, "{} is damaged", path.string());
}

Status check_fields(const std::filesystem::path& directory, const std::string& contents,
                    const std::string& cluster_id, const std::string& node_name) {
  std::istringstream fields(contents);
  std::string label;
  uint32_t version = 0;
  std::string stored_cluster_id;
  std::string stored_node_name;
  fields >> label >> version >> label >> stored_cluster_id >> label >> stored_node_name;
  if (version != kDirectoryVersion) {
    return make_error(ErrorCode::kVersionMismatch, "{} has format version {}; expected {}",
                      (directory / kIdentityFileName).string(), version, kDirectoryVersion);
  }
  if (stored_cluster_id == cluster_id && stored_node_name == node_name) return {};
  return make_error(ErrorCode::kConflict,
                    "data directory {} belongs to {:?} of cluster id {:?}, not to {:?} of {:?}",
                    directory.string(), stored_node_name, stored_cluster_id, node_name, cluster_id);
}

}  // namespace

std::filesystem::path find_identity_file(const std::filesystem::path& directory) {
  const bool has_only_copy = !does_path_exist(directory / kIdentityFileName) &&
                             does_path_exist(directory / kIdentityCopyFileName);
  return directory / (has_only_copy ? kIdentityCopyFileName : kIdentityFileName);
}

Status check_or_write_identity(const std::filesystem::path& directory,
                               const std::string& cluster_id, const std::string& node_name) {
  const std::filesystem::path path = directory / kIdentityFileName;
  const std::filesystem::path copy_path = directory / kIdentityCopyFileName;
  const Result<std::string> stored = read_identity(path);
  const Result<std::string> copy = read_identity(copy_path);
  const bool is_missing = stored.status().code() == ErrorCode::kNotFound;
  if (stored.is_ok() || copy.is_ok()) {
    RETURN_IF_ERROR(
        check_fields(directory, stored.is_ok() ? *stored : *copy, cluster_id, node_name));
  } else if (!is_missing || copy.status().code() != ErrorCode::kNotFound) {
    return make_error(
        stored.status().code(),
        "{}, and {} is missing or damaged; if the directory belongs to {}, delete both files",
        stored.status().message(), kIdentityCopyFileName, node_name);
  }

  const std::string expected = append_checksum(
      fmt::format("version {}\ncluster {}\nnode {}\n", kDirectoryVersion, cluster_id, node_name));
  // A full or read-only disk must not prevent a start. The next one repeats these repairs.
  if (!stored.is_ok() || *stored != expected) {
    const Status status = replace_file(path, expected, S_IRUSR | S_IWUSR);
    if (is_missing && !copy.is_ok()) RETURN_IF_ERROR(status);
  }
  if (!copy.is_ok() || *copy != expected)
    std::ignore = replace_file(copy_path, expected, kCopyMode);
  return {};
}

}  // namespace epochstore
