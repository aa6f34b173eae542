#include "client/files/file_reader.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "common/error.h"

namespace epochstore::files {
namespace {

Status make_missing_tree_error(const Snapshot& snapshot) {
  return make_error(ErrorCode::kNotFound,
                    "epoch {} has no files of add_files() or `epochstore put-files`",
                    snapshot.get_epoch());
}

Status list_matches(const KeyValueReader& index, const PathPattern& pattern, FileTree& entries) {
  // The keys of a path in several trees start with the path and "//".
  ListOptions options{
      .prefix = std::string(pattern.get_prefix()) + (pattern.is_literal_path() ? "/" : ""),
      .limit = 65536,
      .include_values = true};
  while (true) {
    auto page = index.list_keys(options);
    RETURN_IF_ERROR(page);
    for (const KeyValuePair& pair : page->entries) {
      auto entry = decode_file_entry(pair);
      RETURN_IF_ERROR(entry);
      if (pattern.selects_path(entry->path)) entries.push_back(*std::move(entry));
    }
    if (!page->next_start_key) return {};
    options.start_key = *std::move(page->next_start_key);
  }
}

// Their modes can be what keeps the selected files private.
Status add_parent_entries(const KeyValueReader& index, FileTree& entries) {
  std::map<std::pair<uint32_t, uint32_t>, FileTree> trees;
  for (const FileEntry& entry : entries) {
    trees[{entry.tree_index, entry.tree_count}].push_back({.path = entry.path});
  }
  std::vector<std::string> keys;
  for (const auto& [id, tree] : trees) {
    for (const std::string& path : list_implicit_parents(tree)) {
      keys.push_back(
          encode_file_entry({.path = path, .tree_index = id.first, .tree_count = id.second}).key);
    }
  }
  const auto values = index.get_many(keys);
  RETURN_IF_ERROR(values);
  for (auto key = keys.begin(); const std::optional<std::string>& value : *values) {
    const std::string& parent_key = *key++;
    if (!value) continue;
    auto parent = decode_file_entry({parent_key, *value});
    RETURN_IF_ERROR(parent);
    parent->is_unselected = true;
    if (S_ISDIR(parent->mode)) entries.push_back(*std::move(parent));
  }
  return {};
}

}  // namespace

Result<FileTree> read_file_entries(const Snapshot& snapshot, const PathFilter& filter,
                                   const client::WorkShare* own_share) {
  const auto index = snapshot.open_key_value(kFileIndexObject);
  if (index.status().code() == ErrorCode::kNotFound) return make_missing_tree_error(snapshot);
  RETURN_IF_ERROR(index);
  std::vector<std::string> keys;
  for (const PathPattern& pattern : filter.includes) {
    if (!pattern.get_text().empty()) keys.push_back(pattern.get_text());
  }
  const auto values = index->get_many(keys);
  RETURN_IF_ERROR(values);
  const auto is_omitted = [&](const FileEntry& entry) {
    return filter.is_excluded(entry.path) ||
           (own_share != nullptr && entry.tree_count == own_share->rank_count &&
            entry.tree_index != own_share->rank);
  };
  FileTree entries;
  for (auto value = values->begin(); PathPattern pattern : filter.includes) {
    const size_t previous_count = entries.size();
    const std::optional<std::string> found = pattern.get_text().empty() ? std::nullopt : *value++;
    if (found) {
      pattern.make_literal();
      auto entry = decode_file_entry({pattern.get_text(), *found});
      RETURN_IF_ERROR(entry);
      entries.push_back(*std::move(entry));
    }
    if (!found || S_ISDIR(entries.back().mode)) {
      RETURN_IF_ERROR(list_matches(*index, pattern, entries));
    }
    const size_t match_count = entries.size() - previous_count;
    entries.erase(std::remove_if(entries.begin() + static_cast<ptrdiff_t>(previous_count),
                                 entries.end(), is_omitted),
                  entries.end());
    if (entries.size() == previous_count && !pattern.get_text().empty()) {
      return make_error(
          ErrorCode::kNotFound, "{:?} matches no file of epoch {}{}", pattern.get_text(),
          snapshot.get_epoch(),
          match_count == 0 ? "" : ", except for excluded ones or those of other ranks");
    }
  }
  RETURN_IF_ERROR(add_parent_entries(*index, entries));
  return entries;
}

Status check_current_files(const Snapshot& snapshot, std::string_view option) {
  const Result<EpochNumber> write_epoch = snapshot.get_write_epoch(kFileIndexObject);
  if (write_epoch.status().code() == ErrorCode::kNotFound) return make_missing_tree_error(snapshot);
  RETURN_IF_ERROR(write_epoch);
  if (*write_epoch == snapshot.get_epoch()) return {};
  std::string origin = fmt::format("epoch {}", *write_epoch);
  if (*write_epoch == 0) origin = "an unknown epoch, such as one of a release before 0.9.0";
  if (static_cast<int64_t>(*write_epoch) < 0) origin = "an earlier epoch of the copy's source";
  return make_error(ErrorCode::kNotFound,
                    "epoch {} has no files of its own, but those of {}; {} accepts them",
                    snapshot.get_epoch(), origin, option);
}

Status check_checkpoint_files(const Snapshot& snapshot, std::string_view option) {
  Status status = check_current_files(snapshot, option);
  if (status.code() != ErrorCode::kNotFound) return status;
  const Result<Attributes> attributes = snapshot.get_attributes(kFileIndexObject);
  if (!attributes.is_ok() && attributes.status().code() != ErrorCode::kNotFound) {
    return attributes.status();
  }
  const bool is_from_command =
      attributes.is_ok() && !attributes->contains(std::string(kCheckpointAttribute));
  return is_from_command ? Status() : status;
}

Result<FileTree> merge_trees(FileTree entries) {
  for (const std::string& path : list_implicit_parents(entries)) {
    entries.push_back({.path = path, .mode = S_IFDIR | 0777, .is_implicit = true});
  }
  std::ranges::sort(entries, {},
                    [](const FileEntry& entry) { return std::tie(entry.path, entry.tree_index); });
  FileTree tree;
  for (FileEntry& entry : entries) {
    if (tree.empty() || tree.back().path != entry.path) {
      tree.push_back(std::move(entry));
      continue;
    }
    FileEntry& first = tree.back();
    first.mode &= entry.mode | ~uint32_t{S_IRWXG | S_IRWXO};
    if (encode_file_contents(first) != encode_file_contents(entry)) {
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

}  // namespace epochstore::files
