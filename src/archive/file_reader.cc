#include "archive/file_reader.h"

#include <sys/stat.h>

#include <algorithm>
#include <tuple>

#include "common/error.h"

namespace epochstore::archive {

Result<FileTree> read_file_entries(const Snapshot& snapshot,
                                   const std::function<bool(const FileEntry&)>& is_selected) {
  const auto reader = snapshot.open_key_value(kFileIndexObject);
  if (reader.status().code() == ErrorCode::kNotFound) {
    return make_error(ErrorCode::kNotFound, "epoch {} has no files of `epochstore put-files`",
                      snapshot.get_epoch());
  }
  RETURN_IF_ERROR(reader);
  FileTree entries;
  for (std::optional<std::string> start_key = ""; start_key;) {
    auto page =
        reader->list_keys({.start_key = *start_key, .limit = 65536, .include_values = true});
    RETURN_IF_ERROR(page);
    for (const KeyValuePair& pair : page->entries) {
      auto entry = decode_file_entry(pair);
      RETURN_IF_ERROR(entry);
      if (!is_selected || is_selected(*entry)) entries.push_back(*std::move(entry));
    }
    start_key = std::move(page->next_start_key);
  }
  return entries;
}

Result<FileTree> merge_trees(FileTree entries) {
  std::ranges::sort(entries, {},
                    [](const FileEntry& entry) { return std::tie(entry.path, entry.tree_index); });
  FileTree tree;
  for (FileEntry& entry : entries) {
    if (tree.empty() || tree.back().path != entry.path) {
      tree.push_back(std::move(entry));
      continue;
    }
    const FileEntry& first = tree.back();
    if ((first.mode & S_IFMT) != (entry.mode & S_IFMT) || first.size != entry.size ||
        first.checksum != entry.checksum || first.link_target != entry.link_target) {
      return make_error(ErrorCode::kConflict,
                        "ranks {} and {} stored different files as {:?}: restore each rank to its "
                        "own directory, with --rank and --rank-count {}",
                        first.tree_index, entry.tree_index, entry.path, entry.tree_count);
    }
  }
  return tree;
}

// A tree without content has no block object, and no task that would open it.
Status read_blocks(const Snapshot& snapshot, const std::vector<FileBlock>& blocks,
                   const BlockVisitor& visit_block) {
  const auto reader = snapshot.open_key_value(kFileBlockObject);
  RETURN_IF_ERROR(reader);
  std::vector<std::string> keys(blocks.size());
  std::ranges::transform(blocks, keys.begin(), &FileBlock::get_key);
  const auto values = reader->get_many(keys);
  RETURN_IF_ERROR(values);
  for (size_t index = 0; index < blocks.size(); ++index) {
    const FileBlock& block = blocks[index];
    const std::optional<std::string>& value = (*values)[index];
    if (!value || value->size() != block.get_size()) {
      return make_error(ErrorCode::kCorruption, "block {} of file {:?} does not have {} bytes",
                        block.index, block.file->path, block.get_size());
    }
    RETURN_IF_ERROR(visit_block(block, *value));
  }
  return {};
}

}  // namespace epochstore::archive
