#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <cerrno>

#include "archive/file_format.h"
#include "archive/file_io.h"
#include "common/error.h"
#include "common/hash.h"

namespace epochstore::archive {
namespace {

namespace fs = std::filesystem;

Result<FileEntry> describe_file(const fs::path& directory, const std::string& relative_path) {
  const fs::path path = directory / relative_path;
  struct stat status{};
  if (::lstat(path.c_str(), &status) != 0) return make_system_error(errno, "stat " + path.native());
  FileEntry entry{.path = relative_path,
                  .mode = status.st_mode & (S_IFMT | 0777),
                  .modification_seconds = status.st_mtim.tv_sec,
                  .modification_nanoseconds = static_cast<uint32_t>(status.st_mtim.tv_nsec)};
  if (S_ISREG(entry.mode)) {
    entry.size = static_cast<uint64_t>(status.st_size);
  } else if (S_ISLNK(entry.mode)) {
    std::error_code error;
    entry.link_target = fs::read_symlink(path, error);
    if (error) return make_system_error(error.value(), "read link " + path.native());
  } else if (!S_ISDIR(entry.mode)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not a regular file, a directory or a symbolic link", path.native());
  }
  if (relative_path.size() <= kMaxFilePathBytes && entry.size <= kMaxFileBytes) return entry;
  return make_error(ErrorCode::kLimitExceeded,
                    "{} has a relative path of {} bytes and a size of {}; the limits are {} and {}",
                    path.native(), relative_path.size(), entry.size, kMaxFilePathBytes,
                    kMaxFileBytes);
}

Status make_changed_error(const fs::path& path) {
  return make_error(ErrorCode::kConflict, "{} changed while it was read", path.native());
}

Status read_block(const fs::path& directory, const FileBlock& block, std::span<char> buffer) {
  const fs::path path = directory / block.file->path;
  const auto file = open_file(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  RETURN_IF_ERROR(file);
  const auto size = read_at(file->get(), block.get_offset(), buffer, path);
  RETURN_IF_ERROR(size);
  struct stat status{};
  if (::fstat(file->get(), &status) != 0) return make_system_error(errno, "stat " + path.native());
  const bool is_unchanged = *size == buffer.size() &&
                            static_cast<uint64_t>(status.st_size) == block.file->size &&
                            status.st_mtim.tv_sec == block.file->modification_seconds &&
                            status.st_mtim.tv_nsec == block.file->modification_nanoseconds;
  return is_unchanged ? Status() : make_changed_error(path);
}

}  // namespace

Result<FileTree> scan_directory(const fs::path& directory) {
  FileTree tree;
  const auto add_entries = [&](const std::string& prefix) -> Status {
    const auto names = list_directory(directory / prefix);
    RETURN_IF_ERROR(names);
    for (const std::string& name : *names) {
      auto entry = describe_file(directory, prefix + name);
      RETURN_IF_ERROR(entry);
      tree.push_back(*std::move(entry));
    }
    return {};
  };
  RETURN_IF_ERROR(add_entries(""));
  // NOLINTNEXTLINE(modernize-loop-convert): the loop appends to `tree`.
  for (size_t index = 0; index < tree.size(); ++index) {
    if (S_ISDIR(tree[index].mode)) RETURN_IF_ERROR(add_entries(tree[index].path + '/'));
  }
  return tree;
}

uint64_t compute_fingerprint(const FileTree& tree) {
  uint64_t fingerprint = 1;
  for (const FileEntry& entry : tree) {
    const auto [key, value] = encode_file_entry(entry);
    fingerprint = compute_hash64(value, compute_hash64(key, fingerprint));
  }
  return fingerprint;
}

Status put_files(std::span<Epoch> ranks, const fs::path& directory, FileTree tree, bool is_shared,
                 const client::WorkShare& share) {
  if (share.rank == 0) {
    RETURN_IF_ERROR(ranks.front().delete_object(kFileIndexObject));
    RETURN_IF_ERROR(ranks.front().delete_object(kFileBlockObject));
  }
  client::WorkShare tree_share = share;
  if (!is_shared) {
    tree_share.rank = 0;
    tree_share.rank_count = 1;
    for (FileEntry& entry : tree) {
      entry.tree_index = share.rank;
      entry.tree_count = share.rank_count;
    }
  }

  const FileTasks tasks(tree);
  std::vector<std::string> buffers(ranks.size());
  const auto put_blocks = [&](uint32_t thread_index, uint64_t task_index) -> Status {
    auto writer = ranks[thread_index].require_key_value(kFileBlockObject);
    RETURN_IF_ERROR(writer);
    std::string& buffer = buffers[thread_index];
    for (const FileBlock& block : tasks.list_blocks(task_index)) {
      buffer.resize(block.get_size());
      RETURN_IF_ERROR(read_block(directory, block, buffer));
      if (!is_shared) std::atomic_ref(block.file->checksum) += compute_hash64(buffer, block.index);
      RETURN_IF_ERROR(writer->put(block.get_key(), buffer));
    }
    return {};
  };
  RETURN_IF_ERROR(run_tasks(tree_share, tasks.get_task_count(), put_blocks));

  auto index_writer = ranks.front().require_key_value(kFileIndexObject);
  RETURN_IF_ERROR(index_writer);
  for (size_t index = tree_share.rank; index < tree.size(); index += tree_share.rank_count) {
    const auto [key, value] = encode_file_entry(tree[index]);
    RETURN_IF_ERROR(index_writer->put(key, value));
  }
  return {};
}

}  // namespace epochstore::archive
