#pragma once

#include <functional>
#include <vector>

#include "client/copy/work_share.h"
#include "client/files/file_format.h"
#include "client/files/path_filter.h"
#include "epochstore/reader.h"

// Reads the file trees of a snapshot.
namespace epochstore::files {

// Returns the entries of all trees that `filter` selects, and their parents. Fails with kNotFound
// if there is no tree, or if an include matches nothing. The path of a file takes one lookup, and
// any other include a listing of the keys with its prefix. If `own_share` has as many ranks as
// there are trees, only its rank's tree counts.
Result<FileTree> read_file_entries(const Snapshot& snapshot,
                                   const PathFilter& filter = {.includes = {PathPattern()}},
                                   const client::WorkShare* own_share = nullptr);

// Returns the entries and their implicit parents in ascending order of their paths, each path once.
// Fails with kConflict if two trees have different files under one path. Other users get only the
// access that all trees grant.
Result<FileTree> merge_trees(FileTree entries);

// Fails with kNotFound unless the snapshot's own epoch stored its files. `option` names the
// caller's way to accept others.
Status check_current_files(const Snapshot& snapshot, std::string_view option);
// The same for the files of add_files(), which belong to one checkpoint. Those of put-files last
// until they are replaced.
Status check_checkpoint_files(const Snapshot& snapshot, std::string_view option);

using BlockVisitor = std::function<Status(const FileBlock&, std::string_view /*bytes*/)>;

Status read_blocks(const Snapshot& snapshot, const std::vector<FileBlock>& blocks,
                   const BlockVisitor& visit_block);

}  // namespace epochstore::files
