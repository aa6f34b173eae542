#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <cerrno>

#include "archive/directory_scan.h"
#include "archive/file_format.h"
#include "archive/file_io.h"
#include "common/error.h"
#include "common/hash.h"

namespace epochstore::archive {
namespace {

namespace fs = std::filesystem;

// Fails unless the file still has the size and the times of the scan.
Status read_block(const fs::path& directory, const FileBlock& block, const FileState& state,
                  std::string& buffer) {
  const fs::path path = directory / block.file->path;
  const auto file = open_file(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  RETURN_IF_ERROR(file);
  buffer.resize(block.get_size());
  const auto size = read_at(file->get(), block.get_offset(), buffer, path);
  RETURN_IF_ERROR(size);
  struct stat status{};
  if (::fstat(file->get(), &status) != 0) return make_system_error(errno, "stat " + path.native());
  if (*size == buffer.size() && compute_file_version(status) == state.version) return {};
  return make_changed_error(path);
}

}  // namespace

Status put_files(std::span<Epoch> ranks, const fs::path& directory, const DirectoryScan& scan,
                 bool is_shared, const client::WorkShare& share) {
  if (share.rank == 0) {
    RETURN_IF_ERROR(ranks.front().delete_object(kFileIndexObject));
    RETURN_IF_ERROR(ranks.front().delete_object(kFileBlockObject));
  }
  FileTree tree = scan.tree;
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
  // Per file, the sum of the hashes of this process's blocks.
  std::vector<uint64_t> checksums(tree.size());
  const auto get_index = [&](const FileBlock& block) {
    return static_cast<size_t>(block.file - tree.data());
  };
  const auto add_checksum = [&](std::vector<uint64_t>& sums, const FileBlock& block,
                                std::string& buffer) -> Status {
    RETURN_IF_ERROR(read_block(directory, block, scan.states[get_index(block)], buffer));
    std::atomic_ref(sums[get_index(block)]) += compute_hash64(buffer, block.index);
    return {};
  };
  const auto put_blocks = [&](uint32_t thread_index, uint64_t task_index) -> Status {
    auto writer = ranks[thread_index].require_key_value(kFileBlockObject);
    RETURN_IF_ERROR(writer);
    for (const FileBlock& block : tasks.list_blocks(task_index)) {
      RETURN_IF_ERROR(add_checksum(checksums, block, buffers[thread_index]));
      RETURN_IF_ERROR(writer->put(block.get_key(), buffers[thread_index]));
    }
    return {};
  };
  RETURN_IF_ERROR(run_tasks(tree_share, tasks.get_task_count(), put_blocks));

  std::vector<uint64_t> second_checksums(tree.size());
  const auto reread_blocks = [&](uint32_t thread_index, uint64_t task_index) -> Status {
    for (const FileBlock& block : tasks.list_blocks(task_index)) {
      if (scan.states[get_index(block)].is_version_reliable) continue;
      client::report_write_progress(ranks[thread_index]);
      RETURN_IF_ERROR(add_checksum(second_checksums, block, buffers[thread_index]));
    }
    return {};
  };
  RETURN_IF_ERROR(run_tasks(tree_share, tasks.get_task_count(), reread_blocks));
  for (size_t index = 0; index < tree.size(); ++index) {
    if (!scan.states[index].is_version_reliable && second_checksums[index] != checksums[index]) {
      return make_changed_error(directory / tree[index].path);
    }
    if (!is_shared) tree[index].checksum = checksums[index];
  }
  const auto report_entry = [&] {
    client::report_write_progress(ranks.front());
    return Status();
  };
  RETURN_IF_ERROR(check_unchanged(directory, scan, report_entry));

  auto index_writer = ranks.front().require_key_value(kFileIndexObject);
  RETURN_IF_ERROR(index_writer);
  for (size_t index = tree_share.rank; index < tree.size(); index += tree_share.rank_count) {
    const auto [key, value] = encode_file_entry(tree[index]);
    RETURN_IF_ERROR(index_writer->put(key, value));
  }
  return {};
}

}  // namespace epochstore::archive
