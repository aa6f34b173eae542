#pragma once

#include <filesystem>
#include <string_view>

#include "client/copy/work_share.h"
#include "client/files/file_format.h"
#include "client/files/path_filter.h"

// Restores the stored files that a filter selects. No file is replaced: a download fails with
// kConflict, before it changes anything, if one of its paths exists with other contents.
namespace epochstore::files {

// For the processes of one command. Restores the union of the stored trees; if `is_shared`, the
// processes divide its files. Otherwise, with as many processes as trees, each restores the tree of
// its rank. Returns the totals of this process's files.
Result<FileTotals> get_files(const Snapshot& snapshot, std::string_view container_name,
                             const std::filesystem::path& directory, const PathFilter& filter,
                             bool is_shared, const client::WorkShare& share);

// For processes that know nothing of each other, and may select the same files: one process per
// host fetches each. Returns the selected entries.
Result<FileTree> restore_files(const Snapshot& snapshot, const std::filesystem::path& directory,
                               const PathFilter& filter);

}  // namespace epochstore::files
