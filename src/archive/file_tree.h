#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "client/copy/work_share.h"

// A directory tree as the contents of an epoch.
namespace epochstore::archive {

// A regular file, a directory or a symbolic link.
struct FileEntry {
  std::string path;   // Relative to the tree's root.
  uint32_t mode = 0;  // The type and get_permission_bits() of st_mode.
  uint64_t size = 0;  // Of a regular file.
  int64_t modification_seconds = 0;
  uint32_t modification_nanoseconds = 0;
  std::string link_target;
  // Each of `tree_count` processes stored a tree of its own. Only with several trees can a path
  // occur twice, and only then is `checksum` computed.
  uint32_t tree_index = 0;
  uint32_t tree_count = 1;
  uint64_t checksum = 0;
};

// Only a directory keeps setgid and the sticky bit. The owner is not restored, so setuid or setgid
// on a file would grant the privileges of whoever restores it.
uint32_t get_permission_bits(uint32_t mode);

// A directory precedes its entries.
using FileTree = std::vector<FileEntry>;

struct FileTotals {
  uint64_t file_count = 0;  // Regular files and symbolic links.
  uint64_t file_bytes = 0;
};

FileTotals compute_totals(const FileTree& tree);
uint64_t compute_fingerprint(const FileTree& tree);

// Restores the union of the stored trees; if `is_shared`, the processes divide its files.
// Otherwise, with as many processes as trees, each restores the tree of its rank. Returns the
// totals of this process's files. It replaces no file: it fails with kConflict, before it changes
// anything, if a stored path exists with other contents.
Result<FileTotals> get_files(const Snapshot& snapshot, std::string_view container_name,
                             const std::filesystem::path& directory, bool is_shared,
                             const client::WorkShare& share);

struct DirectoryScan;

// Replaces the container's files. If `is_shared`, all processes pass the same tree and divide its
// blocks; otherwise each stores its own. `ranks` is the result of open_thread_ranks(). Fails with
// kConflict if `directory` has changed since `scan`.
Status put_files(std::span<Epoch> ranks, const std::filesystem::path& directory,
                 const DirectoryScan& scan, bool is_shared, const client::WorkShare& share);

}  // namespace epochstore::archive
