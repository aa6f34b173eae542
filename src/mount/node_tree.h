#pragma once

#include <sys/stat.h>

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "mount/read_cache.h"

namespace epochstore::mount {

// Receives a message about something that the mount omits, or a read that failed. Thread-safe.
using WarningHandler = std::function<void(const std::string& message)>;

// A regular file, a directory or a symbolic link.
struct Node {
  struct Extent {
    uint64_t offset = 0;
    ByteSource source;
  };

  std::string name;
  uint32_t mode = 0;
  uint64_t size = 0;
  timespec modification_time{};
  std::string link_target;
  // Of a virtual file: its first bytes. Later ones outside of `extents` are zero.
  std::string header;
  std::vector<Extent> extents;  // In ascending order.

  uint64_t parent_inode = 0;
  std::vector<uint64_t> child_inodes;
};

// What a mount shows. It is complete before the first request, and then never changes.
class NodeTree {
 public:
  static constexpr uint64_t kRootInode = 1;

  NodeTree();

  // These return the new inode number. The parent is a directory without a child of that name.
  uint64_t add_node(uint64_t parent_inode, Node node);
  uint64_t add_directory(uint64_t parent_inode, std::string name);

  const Node& get_node(uint64_t inode) const { return nodes_.at(inode - kRootInode); }
  // Returns 0 if there is none.
  uint64_t find_child(uint64_t parent_inode, const std::string& name) const;
  std::string get_path(uint64_t inode) const;

 private:
  std::deque<Node> nodes_;
  std::map<std::pair<uint64_t, std::string>, uint64_t> inodes_;  // By parent and name.
};

// Returns the part of the range that lies within the regular file `node`.
Result<ReadBuffers> read_file(const Node& node, uint64_t offset, uint64_t size, ReadCache& cache);

}  // namespace epochstore::mount
