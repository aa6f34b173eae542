#include "client/files/file_format.h"

#include <sys/stat.h>

#include "common/error.h"
#include "common/hash.h"

namespace epochstore::files {
namespace {

constexpr uint64_t kTaskBytes = 4 * kFileBlockBytes;
constexpr size_t kMaxTaskBlockCount = 256;

}  // namespace

uint32_t get_permission_bits(uint32_t mode) {
  return mode & (S_ISDIR(mode) ? S_ISGID | S_ISVTX | 0777 : 0777);
}

FileTotals compute_totals(const FileTree& tree) {
  FileTotals totals;
  for (const FileEntry& entry : tree) {
    totals.file_count += S_ISDIR(entry.mode) ? 0 : 1;
    totals.file_bytes += entry.size;
  }
  return totals;
}

std::set<std::string> list_implicit_parents(const FileTree& tree) {
  std::set<std::string> parents;
  for (const FileEntry& entry : tree) {
    for (size_t end = entry.path.rfind('/');
         end != std::string::npos && parents.insert(entry.path.substr(0, end)).second;) {
      end = entry.path.rfind('/', end - 1);
    }
  }
  for (const FileEntry& entry : tree) parents.erase(entry.path);
  return parents;
}

uint64_t compute_fingerprint(const FileTree& tree) {
  uint64_t fingerprint = 1;
  for (const FileEntry& entry : tree) {
    const auto [key, value] = encode_file_entry(entry);
    fingerprint = compute_hash64(value, compute_hash64(key, fingerprint));
  }
  return fingerprint;
}

std::string FileBlock::get_key() const {
  return fmt::format("{}//{}/{}", file->path, file->tree_index, index);
}

FileTasks::FileTasks(FileTree& tree) {
  uint64_t task_bytes = kTaskBytes;
  for (FileEntry& file : tree) {
    for (FileBlock block{&file}; block.get_offset() < file.size; ++block.index) {
      if (task_bytes >= kTaskBytes || tasks_.back().block_count == kMaxTaskBlockCount) {
        tasks_.push_back({block});
        task_bytes = 0;
      }
      ++tasks_.back().block_count;
      task_bytes += block.get_size();
    }
  }
}

std::vector<FileBlock> FileTasks::list_blocks(uint64_t task_index) const {
  auto [block, block_count] = tasks_[task_index];
  std::vector<FileBlock> blocks;
  for (; blocks.size() < block_count; ++block.index) {
    while (block.get_offset() >= block.file->size) block = {block.file + 1};
    blocks.push_back(block);
  }
  return blocks;
}

}  // namespace epochstore::files
