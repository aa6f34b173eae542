#include "archive/file_format.h"

#include <sys/stat.h>

#include "common/coding.h"
#include "common/error.h"
#include "common/hash.h"

namespace epochstore::archive {
namespace {

constexpr uint64_t kFormatVersion = 1;
constexpr uint64_t kTaskBytes = 4 * kFileBlockBytes;
constexpr size_t kMaxTaskBlockCount = 256;

// "//" occurs in no valid path.
std::string make_entry_key(const FileEntry& entry) {
  return entry.tree_count == 1 ? entry.path : fmt::format("{}//{}", entry.path, entry.tree_index);
}

bool is_valid_path(const std::string& path) {
  const std::string enclosed = '/' + path + '/';
  const auto contains = [&](auto part) { return enclosed.find(part) != std::string::npos; };
  return !contains("//") && !contains("/./") && !contains("/../") && !contains('\0');
}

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

uint64_t compute_fingerprint(const FileTree& tree) {
  uint64_t fingerprint = 1;
  for (const FileEntry& entry : tree) {
    const auto [key, value] = encode_file_entry(entry);
    fingerprint = compute_hash64(value, compute_hash64(key, fingerprint));
  }
  return fingerprint;
}

KeyValuePair encode_file_entry(const FileEntry& entry) {
  std::string value;
  for (const uint64_t field : std::initializer_list<uint64_t>{
           kFormatVersion, entry.mode, entry.size,
           static_cast<uint64_t>(entry.modification_seconds), entry.modification_nanoseconds,
           entry.tree_index, entry.tree_count, entry.checksum}) {
    append_varint(value, field);
  }
  return {make_entry_key(entry), value + entry.link_target};
}

Result<FileEntry> decode_file_entry(const KeyValuePair& pair) {
  ByteReader reader(pair.value);
  if (const uint64_t version = reader.read_varint(); version > kFormatVersion) {
    return make_error(ErrorCode::kVersionMismatch,
                      "file entry {:?} has format version {}, but this release reads {}", pair.key,
                      version, kFormatVersion);
  }
  FileEntry entry{.path = pair.key.substr(0, pair.key.find("//")),
                  .mode = reader.read_varint<uint32_t>(),
                  .size = reader.read_varint(),
                  .modification_seconds = static_cast<int64_t>(reader.read_varint()),
                  .modification_nanoseconds = reader.read_varint<uint32_t>(),
                  .tree_index = reader.read_varint<uint32_t>(),
                  .tree_count = reader.read_varint<uint32_t>(),
                  .checksum = reader.read_varint()};
  entry.link_target = reader.get_remaining();
  if (!is_valid_path(entry.path)) {
    return make_error(ErrorCode::kCorruption, "the stored path {:?} is not below the directory",
                      pair.key);
  }
  const bool has_valid_type = S_ISREG(entry.mode)
                                  ? entry.size <= kMaxFileBytes
                                  : entry.size == 0 && (S_ISDIR(entry.mode) || S_ISLNK(entry.mode));
  if (reader.has_failed() || !has_valid_type || make_entry_key(entry) != pair.key) {
    return make_error(ErrorCode::kCorruption, "file entry {:?} is malformed", pair.key);
  }
  return entry;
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

}  // namespace epochstore::archive
