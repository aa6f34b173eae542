#pragma once

#include "epochstore/reader.h"
#include "mount/node_tree.h"

namespace epochstore::mount {

// Adds the snapshot's stored file trees to a directory: their union as `files`, or, if ranks stored
// different files under one path, each as `ranks/RANK`. It omits, with a warning, every entry that
// could lead out of its tree, and without `allow_earlier_epoch`, the files of an earlier
// checkpoint.
Status add_stored_files(const Snapshot& snapshot, NodeTree& tree, uint64_t directory_inode,
                        bool allow_earlier_epoch, const WarningHandler& warn);

}  // namespace epochstore::mount
