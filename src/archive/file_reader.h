#pragma once

#include <functional>
#include <vector>

#include "archive/file_format.h"

// Reads the file trees of a snapshot.
namespace epochstore::archive {

// Returns the entries of all trees, or the selected ones. Fails with kNotFound if there is no tree.
Result<FileTree> read_file_entries(const Snapshot& snapshot,
                                   const std::function<bool(const FileEntry&)>& is_selected = {});

// Returns the entries in ascending order of their paths, each path once. Fails with kConflict if
// two trees have different files under one path.
Result<FileTree> merge_trees(FileTree entries);

using BlockVisitor = std::function<Status(const FileBlock&, std::string_view /*bytes*/)>;

Status read_blocks(const Snapshot& snapshot, const std::vector<FileBlock>& blocks,
                   const BlockVisitor& visit_block);

}  // namespace epochstore::archive
