#include "client/files/put_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <atomic>
#include <cerrno>

#include "client/epoch/sessions.h"
#include "client/library/collective.h"
#include "client/library/library_thread.h"
#include "common/error.h"
#include "common/file_io.h"

namespace epochstore::files {
namespace {

// Keeps the last file open, since an open() is a request on a network file system, and resets the
// kernel's read-ahead.
class BlockReader {
 public:
  // Fails unless the file still has the size and the times of the scan. The result is valid until
  // the next call.
  Result<std::string_view> read_block(const FileBlock& block, const FileState& state) {
    const std::filesystem::path& path = state.location;
    if (std::exchange(state_, &state) != &state) {
      file_ = open_file(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
    }
    RETURN_IF_ERROR(file_);
    buffer_.resize(block.get_size());
    const auto size = read_at(file_->get(), block.get_offset(), buffer_, path);
    RETURN_IF_ERROR(size);
    struct stat status{};
    if (::fstat(file_->get(), &status) != 0)
      return make_system_error(errno, "stat " + path.native());
    const FileEntry& entry = *block.file;
    const bool is_unchanged = *size == buffer_.size() &&
                              std::cmp_equal(status.st_size, entry.size) &&
                              status.st_mtim.tv_sec == entry.modification_seconds &&
                              status.st_mtim.tv_nsec == entry.modification_nanoseconds &&
                              (state.version == 0 || compute_file_version(status) == state.version);
    if (!is_unchanged) return make_changed_error(path);
    return std::string_view(buffer_);
  }

 private:
  const FileState* state_ = nullptr;
  Result<ScopedDescriptor> file_ = ScopedDescriptor();
  std::string buffer_;
};

Status put_value(const Epoch::State& rank, std::string_view object_name, std::string_view key,
                 std::string_view value) {
  const auto object = rank.client->run(rank.object->require_key_value(object_name));
  RETURN_IF_ERROR(object);
  return rank.client->run(rank.object->put(**object, key, value));
}

Status report_progress(const Epoch::State& rank) {
  rank.object->get_session()->epoch->has_progress = true;
  return {};
}

}  // namespace

Result<TreeUpload::Checksums> TreeUpload::read_blocks(bool skips_reliable_files,
                                                      const BlockHandler& handle_block) const {
  Checksums checksums(scan_.tree.size());
  std::vector<BlockReader> readers(share_.thread_count);
  std::vector<std::recursive_timed_mutex> rank_mutexes(ranks_.size());
  const uint64_t first_task = get_first_task(share_.rank);
  const auto run_task = [&](uint32_t thread_index, uint64_t position) -> Status {
    const size_t rank_index = thread_index % ranks_.size();
    const Epoch::State& rank = *ranks_[rank_index];
    if (rank.object->is_discarding_updates()) return {};
    for (const FileBlock& block : tasks_.list_blocks(first_task + position)) {
      const FileState& state = scan_.states[get_file_index(block)];
      if (skips_reliable_files && state.is_version_reliable) continue;
      const auto bytes = readers[thread_index].read_block(block, state);
      RETURN_IF_ERROR(bytes);
      std::atomic_ref(checksums[get_file_index(block)]) += block.compute_hash(*bytes);
      const auto lock = rank.client->acquire_lock(rank_mutexes[rank_index]);
      RETURN_IF_ERROR(lock);
      RETURN_IF_ERROR(handle_block(rank, block, *bytes));
    }
    return {};
  };
  RETURN_IF_ERROR(client::run_tasks(
      {.thread_count = share_.thread_count, .report_progress = share_.report_progress},
      get_first_task(share_.rank + 1) - first_task, run_task, ranks_.front()->client.get()));
  return checksums;
}

Status TreeUpload::put_blocks() {
  auto checksums =
      read_blocks(/*skips_reliable_files=*/false, [](auto& rank, auto& block, auto bytes) {
        return put_value(rank, kFileBlockObject, block.get_key(), bytes);
      });
  RETURN_IF_ERROR(checksums);
  checksums_ = *std::move(checksums);
  for (size_t index = 0; share_.rank_count == 1 && index < checksums_.size(); ++index) {
    scan_.tree[index].checksum = checksums_[index];
  }
  return {};
}

Status TreeUpload::check_input_unchanged() {
  const auto checksums = read_blocks(/*skips_reliable_files=*/true,
                                     [](auto& rank, auto&, auto) { return report_progress(rank); });
  RETURN_IF_ERROR(checksums);
  for (size_t index = 0; index < checksums_.size(); ++index) {
    const FileState& state = scan_.states[index];
    if (!state.is_version_reliable && (*checksums)[index] != checksums_[index]) {
      return make_changed_error(state.location);
    }
  }
  return check_unchanged(scan_, [&] { return report_progress(*ranks_.front()); });
}

Result<uint64_t> TreeUpload::compute_content_fingerprint() const {
  const auto checksums = read_blocks(/*skips_reliable_files=*/false,
                                     [](auto& rank, auto&, auto) { return report_progress(rank); });
  RETURN_IF_ERROR(checksums);
  return compute_hash64(
      {reinterpret_cast<const char*>(checksums->data()), checksums->size() * sizeof(uint64_t)});
}

// A communicator has no sum, so each pair of a process and one of its files has an element of its
// own. The file indexes ascend with the rank, so their sum is a unique position.
Status TreeUpload::reduce_checksums(const Communicator& communicator, const Status& status) {
  const auto visit_files = [&](uint32_t rank, auto visit_file) {
    const uint64_t first_task = get_first_task(rank);
    const uint64_t end_task = get_first_task(rank + 1);
    if (first_task == end_task) return;
    const size_t last_index = get_file_index(tasks_.list_blocks(end_task - 1).back());
    for (size_t index = get_file_index(tasks_.list_blocks(first_task).front()); index <= last_index;
         ++index) {
      visit_file(index);
    }
  };
  std::vector<int64_t> terms(scan_.tree.size() + share_.rank_count, INT64_MIN);
  if (status.is_ok()) {
    visit_files(share_.rank, [&](size_t index) {
      terms[index + share_.rank] = static_cast<int64_t>(checksums_[index]);
    });
  }
  RETURN_IF_ERROR(client::share_error(communicator, status, terms));
  for (FileEntry& entry : scan_.tree) entry.checksum = 0;
  for (uint32_t rank = 0; rank < share_.rank_count; ++rank) {
    visit_files(rank, [&](size_t index) {
      scan_.tree[index].checksum += static_cast<uint64_t>(terms[index + rank]);
    });
  }
  return {};
}

Status TreeUpload::put_entries() {
  for (size_t index = share_.rank; index < scan_.tree.size(); index += share_.rank_count) {
    RETURN_IF_ERROR(put_entry(*ranks_.front(), scan_.tree[index]));
  }
  return {};
}

Status put_entry(const Epoch::State& rank, const FileEntry& entry) {
  const auto [key, value] = encode_file_entry(entry);
  return put_value(rank, kFileIndexObject, key, value);
}

Status delete_tree(const Epoch::State& rank) {
  RETURN_IF_ERROR(rank.client->run(rank.object->delete_object(kFileIndexObject)));
  return rank.client->run(rank.object->delete_object(kFileBlockObject));
}

Status put_files(std::span<Epoch> ranks, DirectoryScan& scan, bool is_shared,
                 client::WorkShare share) {
  if (share.rank == 0) RETURN_IF_ERROR(delete_tree(ranks.front().get_state()));
  if (!is_shared) {
    for (FileEntry& entry : scan.tree) {
      entry.tree_index = share.rank;
      entry.tree_count = share.rank_count;
    }
    share.rank = 0;
    share.rank_count = 1;
  }
  std::vector<const Epoch::State*> states;
  for (const Epoch& rank : ranks) states.push_back(&rank.get_state());
  TreeUpload upload(std::move(states), scan, std::move(share));
  RETURN_IF_ERROR(upload.put_blocks());
  RETURN_IF_ERROR(upload.check_input_unchanged());
  return upload.put_entries();
}

}  // namespace epochstore::files
