#include "mount/node_tree.h"

#include <algorithm>
#include <ctime>

#include "common/error.h"

namespace epochstore::mount {
namespace {

Node make_directory(std::string name) {
  return {
      .name = std::move(name), .mode = S_IFDIR | 0555, .modification_time = {std::time(nullptr)}};
}

}  // namespace

NodeTree::NodeTree() { nodes_.emplace_back(make_directory("")).parent_inode = kRootInode; }

uint64_t NodeTree::add_node(uint64_t parent_inode, Node node) {
  const uint64_t inode = kRootInode + nodes_.size();
  EPOCHSTORE_CHECK(inodes_.emplace(std::pair(parent_inode, node.name), inode).second);
  nodes_.at(parent_inode - kRootInode).child_inodes.push_back(inode);
  nodes_.emplace_back(std::move(node)).parent_inode = parent_inode;
  return inode;
}

uint64_t NodeTree::add_directory(uint64_t parent_inode, std::string name) {
  return add_node(parent_inode, make_directory(std::move(name)));
}

uint64_t NodeTree::find_child(uint64_t parent_inode, const std::string& name) const {
  const auto entry = inodes_.find({parent_inode, name});
  return entry == inodes_.end() ? 0 : entry->second;
}

std::string NodeTree::get_path(uint64_t inode) const {
  const Node& node = get_node(inode);
  return node.parent_inode == kRootInode ? node.name
                                         : get_path(node.parent_inode) + '/' + node.name;
}

Result<ReadBuffers> read_file(const Node& node, uint64_t offset, uint64_t size, ReadCache& cache) {
  ReadBuffers buffers;
  const uint64_t end_offset = std::min(node.size, offset + size);
  auto extent = std::ranges::upper_bound(node.extents, offset, {}, [](const Node::Extent& item) {
    return item.offset + item.source.size;
  });
  while (offset < end_offset) {
    if (extent != node.extents.end() && extent->offset <= offset) {
      const uint64_t count = std::min(end_offset, extent->offset + extent->source.size) - offset;
      RETURN_IF_ERROR(cache.read_range(extent->source, offset - extent->offset, count, buffers));
      offset += count;
      ++extent;
      continue;
    }
    const uint64_t gap_end = extent == node.extents.end() ? end_offset : extent->offset;
    const auto bytes = std::make_shared<std::string>(std::min(end_offset, gap_end) - offset, '\0');
    if (offset < node.header.size()) node.header.copy(bytes->data(), bytes->size(), offset);
    buffers.parts.emplace_back(*bytes);
    buffers.owners.push_back(bytes);
    offset += bytes->size();
  }
  return buffers;
}

}  // namespace epochstore::mount
