#pragma once

#include "epochstore/reader.h"
#include "mount/node_tree.h"

namespace epochstore::mount {

// Adds the snapshot's arrays and attributes to a directory as `arrays.nc`, if it has any.
Status add_netcdf_file(const Snapshot& snapshot, NodeTree& tree, uint64_t directory_inode,
                       const WarningHandler& warn);

// Returns boxes whose elements concatenate to `count` elements of an array, from the row-major
// index `start` on. There are at most two for each dimension.
std::vector<Hyperslab> split_element_range(const Shape& shape, uint64_t start, uint64_t count);

}  // namespace epochstore::mount
