#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "client/files/file_format.h"
#include "client/files/path_filter.h"

// Lists the input of an upload, and detects changes to it.
namespace epochstore::files {

// Why the files count as closed. A read lease that reveals a writer refuses a file in any case.
enum class ClosedBy : uint8_t {
  kProof,       // A lease on a local file system excludes a writer.
  kAssumption,  // The user says so. Without a lease, the scan still searches /proc for writers.
  kWriter,      // The caller has written and closed them.
};

struct ScanOptions {
  std::filesystem::path directory;
  PathFilter filter;
  ClosedBy closed_by = ClosedBy::kProof;
  bool separates_parents = false;  // Puts no directory into the tree; see DirectoryScan::parents.
};

struct FileState {
  std::filesystem::path location;
  // compute_file_version(), or 0 for a directory, and for a file that was renamed after the scan.
  uint64_t version = 0;
  // Every later write changes `version`. Otherwise only a second read of the file detects one.
  bool is_version_reliable = false;
  bool has_other_links = false;
  uint64_t local_device = 0;  // st_dev, if the file system is known to be local.
};

struct DirectoryScan {
  ScanOptions options;
  FileTree tree;
  std::vector<FileState> states;  // One per entry of `tree`.
  FileTree parents;  // With `separates_parents`: the directories above the entries of `tree`.
};

// Runs before each entry of a scan, which its error ends.
using ScanCallback = std::function<Status()>;

// Lists only the directories that an include can match in, and follows no symbolic link that it
// finds there. Refuses a tree that may be incomplete: one in which an include selects no file or
// link, one with a file that is open for writing or that its format shows to be unfinished, and the
// output of an unfinished download. Also refuses a symbolic link together with paths below it.
Result<DirectoryScan> scan_directory(ScanOptions options, const ScanCallback& report_entry);
// Scans again, and fails unless the result equals `scan`.
Status check_unchanged(const DirectoryScan& scan, const ScanCallback& report_entry);
// Equal on two hosts only if their scans found the same inodes, and not just files with equal
// names, sizes and modification times. It omits the device, whose number differs between hosts.
uint64_t compute_inode_fingerprint(const DirectoryScan& scan);
Status make_changed_error(const std::filesystem::path& path);

}  // namespace epochstore::files
