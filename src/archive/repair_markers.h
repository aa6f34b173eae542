#pragma once

#include <filesystem>
#include <vector>

#include "epochstore/status.h"

// An empty file marks each task that a process has found damaged, until its files are written
// again. Damage can keep a file's version, so nothing else would keep the other processes of the
// export from completing the archive. A later export reads all files, so the markers need not be
// durable.
namespace epochstore::archive {

// `directory` is that of the archive.
Status create_repair_marker(const std::filesystem::path& directory, uint64_t task_index);
Status remove_repair_marker(const std::filesystem::path& directory, uint64_t task_index);
// Returns the marked task indexes below `task_count`.
Result<std::vector<uint64_t>> list_repair_markers(const std::filesystem::path& directory,
                                                  uint64_t task_count);

}  // namespace epochstore::archive
