#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "archive/file_tree.h"

// How put_files() and get_files() represent a tree in two key-value objects.
namespace epochstore::archive {

inline constexpr std::string_view kFileIndexObject = "_epochstore/files";
inline constexpr std::string_view kFileBlockObject = "_epochstore/file_blocks";
inline constexpr uint64_t kFileBlockBytes = 1 << 20;
inline constexpr uint64_t kMaxFileBytes = uint64_t{1} << 48;
// Leaves room in a key for the tree index and the block index.
inline constexpr size_t kMaxFilePathBytes = 4000;

KeyValuePair encode_file_entry(const FileEntry& entry);
// Refuses a path that is not strictly below the tree's root.
Result<FileEntry> decode_file_entry(const KeyValuePair& pair);

struct FileBlock {
  std::string get_key() const;
  uint64_t get_offset() const { return index * kFileBlockBytes; }
  size_t get_size() const { return std::min(kFileBlockBytes, file->size - get_offset()); }

  FileEntry* file = nullptr;
  uint64_t index = 0;
};

// Groups the blocks of a tree into tasks, so that small files share a round trip.
class FileTasks {
 public:
  explicit FileTasks(FileTree& tree);

  uint64_t get_task_count() const { return tasks_.size(); }
  std::vector<FileBlock> list_blocks(uint64_t task_index) const;

 private:
  struct Task {
    FileBlock first_block;
    size_t block_count = 0;
  };
  std::vector<Task> tasks_;
};

}  // namespace epochstore::archive
