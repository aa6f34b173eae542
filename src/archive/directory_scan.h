#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "archive/file_tree.h"

// Lists the input of put_files(), and detects changes to it.
namespace epochstore::archive {

struct FileState {
  uint64_t version = 0;  // compute_file_version(), or 0 for a directory.
  // Every later write changes `version`. Otherwise only a second read of the file detects one.
  bool is_version_reliable = false;
};

struct DirectoryScan {
  FileTree tree;
  std::vector<FileState> states;  // One per entry of `tree`.
  bool assume_closed = false;
};

// Runs before each entry of a scan, which its error ends.
using ScanCallback = std::function<Status()>;

// Does not follow the symbolic links below `directory`. Refuses a tree that may be incomplete: one
// without files or links, one with a file that is open for writing or that its format shows to be
// unfinished, and the output of an unfinished get_files(). Without `assume_closed`, it also refuses
// a file for which no lease on a local file system excludes a writer.
Result<DirectoryScan> scan_directory(const std::filesystem::path& directory, bool assume_closed,
                                     const ScanCallback& report_entry);
// Scans again, and fails unless the result equals `scan`.
Status check_unchanged(const std::filesystem::path& directory, const DirectoryScan& scan,
                       const ScanCallback& report_entry);
Status make_changed_error(const std::filesystem::path& path);

}  // namespace epochstore::archive
