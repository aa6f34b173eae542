#pragma once

#include <algorithm>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/hash.h"
#include "protocol/data/file_entry.h"

// A directory tree as two key-value objects: kFileIndexObject and kFileBlockObject.
namespace epochstore::files {

inline constexpr std::string_view kFileBlockObject = "_epochstore/file_blocks";
// An attribute of the index. It exists if the tree is from Epoch::add_files().
inline constexpr std::string_view kCheckpointAttribute = "is_checkpoint";
inline constexpr uint64_t kFileBlockBytes = 1 << 20;
// Leaves room in a key for the tree index and the block index.
inline constexpr size_t kMaxFilePathBytes = 4000;

// Only a directory keeps setgid and the sticky bit. The owner is not restored, so setuid or setgid
// on a file would grant the privileges of whoever restores it.
uint32_t get_permission_bits(uint32_t mode);

using FileTree = std::vector<FileEntry>;

struct FileTotals {
  uint64_t file_count = 0;  // Regular files and symbolic links.
  uint64_t file_bytes = 0;
};

FileTotals compute_totals(const FileTree& tree);
// Returns the directories above the entries of `tree` that have no entry in it.
std::set<std::string> list_implicit_parents(const FileTree& tree);
uint64_t compute_fingerprint(const FileTree& tree);

struct FileBlock {
  std::string get_key() const;
  uint64_t get_offset() const { return index * kFileBlockBytes; }
  size_t get_size() const { return std::min(kFileBlockBytes, file->size - get_offset()); }
  // The block's term of FileEntry::checksum.
  uint64_t compute_hash(std::string_view bytes) const { return compute_hash64(bytes, index); }

  FileEntry* file = nullptr;
  uint64_t index = 0;
};

// Groups the blocks of a tree into tasks, so that small files share a round trip.
class FileTasks {
 public:
  explicit FileTasks(FileTree& tree);

  uint64_t count_tasks() const { return tasks_.size(); }
  std::vector<FileBlock> list_blocks(uint64_t task_index) const;

 private:
  struct Task {
    FileBlock first_block;
    size_t block_count = 0;
  };
  std::vector<Task> tasks_;
};

}  // namespace epochstore::files
