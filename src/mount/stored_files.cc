#include "mount/stored_files.h"

#include <algorithm>
#include <climits>
#include <filesystem>

#include "client/files/file_reader.h"
#include "common/error.h"

namespace epochstore::mount {
namespace {

// A ".." after another component could follow a second link. Leading ones pass only through the
// link's own parents, so a chain of links that each pass this check stays within the tree.
bool is_contained_link(const FileEntry& link) {
  const std::string& target = link.link_target;
  if (target.empty() || target.size() >= PATH_MAX || target.starts_with('/') ||
      target.find('\0') != std::string::npos) {
    return false;
  }
  auto parent_count = std::ranges::count(link.path, '/');
  for (const std::filesystem::path& component : std::filesystem::path(target)) {
    if (component == ".") continue;
    parent_count = component == ".." ? parent_count - 1 : 0;
    if (parent_count < 0) return false;
  }
  return true;
}

ByteSource create_file_source(const Snapshot& snapshot, const FileEntry& entry) {
  const auto fetch_range = [snapshot, entry](uint64_t offset, std::span<char> output) {
    FileEntry file = entry;
    std::vector<files::FileBlock> blocks;
    for (files::FileBlock block{&file, offset / files::kFileBlockBytes};
         block.get_offset() < offset + output.size(); ++block.index) {
      blocks.push_back(block);
    }
    return files::read_blocks(snapshot, blocks,
                              [&](const files::FileBlock& block, std::string_view bytes) {
                                std::ranges::copy(bytes, &output[block.get_offset() - offset]);
                                return Status();
                              });
  };
  return {entry.size, files::kFileBlockBytes, fetch_range};
}

// `entries` is in ascending order of its paths.
void add_entries(const Snapshot& snapshot, const files::FileTree& entries, NodeTree& tree,
                 uint64_t root_inode, const WarningHandler& warn) {
  std::map<std::string, uint64_t> directory_inodes{{"", root_inode}};
  for (const FileEntry& entry : entries) {
    const std::filesystem::path path = entry.path;
    const auto parent = directory_inodes.find(path.parent_path());
    const char* problem = nullptr;
    if (parent == directory_inodes.end()) problem = "its parent is not a directory";
    if (path.filename().native().size() > NAME_MAX) problem = "its name exceeds 255 bytes";
    if (S_ISLNK(entry.mode) && !is_contained_link(entry)) {
      problem = "it is a symbolic link that can lead out of the stored tree";
    }
    if (problem != nullptr) {
      warn(fmt::format("omitting the file {:?}: {}", entry.path, problem));
      continue;
    }
    // Whoever can mount the container can read all of it.
    const uint32_t owner_bits = S_ISDIR(entry.mode) ? 0500 : 0400;
    Node node{.name = path.filename(),
              .mode = (entry.mode & (S_IFMT | 0555)) | owner_bits,
              .size = S_ISLNK(entry.mode) ? entry.link_target.size() : entry.size,
              .modification_time = {entry.modification_seconds, entry.modification_nanoseconds},
              .link_target = entry.link_target};
    if (entry.size > 0) node.extents.push_back({0, create_file_source(snapshot, entry)});
    const uint64_t inode = tree.add_node(parent->second, std::move(node));
    if (S_ISDIR(entry.mode)) directory_inodes.emplace(entry.path, inode);
  }
}

}  // namespace

Status add_stored_files(const Snapshot& snapshot, NodeTree& tree, uint64_t directory_inode,
                        bool allow_earlier_epoch, const WarningHandler& warn) {
  const auto entries = files::read_file_entries(snapshot);
  if (entries.status().code() == ErrorCode::kNotFound) return {};
  RETURN_IF_ERROR(entries);
  if (!allow_earlier_epoch) {
    const Status status = files::check_checkpoint_files(snapshot, "--allow-earlier-epoch");
    if (status.code() == ErrorCode::kNotFound) {
      warn("omitting the stored files: " + status.message());
      return {};
    }
    RETURN_IF_ERROR(status);
  }
  if (const auto merged = files::merge_trees(*entries); merged.is_ok()) {
    add_entries(snapshot, *merged, tree, tree.add_directory(directory_inode, "files"), warn);
    return {};
  }
  std::map<uint32_t, files::FileTree> rank_entries;
  for (const FileEntry& entry : *entries) rank_entries[entry.tree_index].push_back(entry);
  const uint64_t ranks_inode = tree.add_directory(directory_inode, "ranks");
  for (const auto& [rank, own_entries] : rank_entries) {
    const auto sorted = files::merge_trees(own_entries);
    RETURN_IF_ERROR(sorted);
    add_entries(snapshot, *sorted, tree, tree.add_directory(ranks_inode, std::to_string(rank)),
                warn);
  }
  return {};
}

}  // namespace epochstore::mount
