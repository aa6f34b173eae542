// Epoch::add_files() and Snapshot::restore_files().
#include <sys/stat.h>

#include <array>

#include "client/context.h"
#include "client/declarations.h"
#include "client/files/file_reader.h"
#include "client/files/get_files.h"
#include "client/files/put_files.h"
#include "client/files/staged_files.h"
#include "client/library/collective.h"
#include "client/library/library_thread.h"
#include "common/memory_reserve.h"

namespace epochstore {
namespace {

namespace fs = std::filesystem;
using files::DirectoryScan;

// One thread reads a block while the other compresses the previous one.
constexpr uint32_t kUploadThreadCount = 2;

Status validate_directory(const fs::path& directory) {
  if (!directory.empty() && directory.native().find('\0') == std::string::npos) return {};
  return make_error(ErrorCode::kInvalidArgument, "directory {:?} is empty or has a NUL",
                    directory.native());
}

// Collective. Fails if `value` is an error on any rank.
Result<bool> is_equal_on_all_ranks(const Communicator& communicator,
                                   const Result<uint64_t>& value) {
  const auto own_value = static_cast<int64_t>(value.is_ok() ? *value : 0);
  std::array<int64_t, 2> bounds{own_value, ~own_value};
  RETURN_IF_ERROR(client::share_error(communicator, value.status(), bounds));
  return bounds[0] == ~bounds[1];
}

// Ranks of one host can have private file systems, whose inode numbers and times are equal.
uint64_t compute_device_fingerprint(const DirectoryScan& scan) {
  uint64_t fingerprint = files::compute_inode_fingerprint(scan);
  for (const files::FileState& state : scan.states) {
    fingerprint = compute_hash64(std::to_string(state.local_device), fingerprint);
  }
  return fingerprint;
}

// One call of add_files(). It runs as an update of the rank, so it holds the epoch's lock.
class FileAdder {
 public:
  FileAdder(Epoch::State& rank, const fs::path& directory, std::span<const std::string> paths)
      : rank_(rank), session_(*rank.object->get_session()), directory_(directory), paths_(paths) {}

  Task<Status> add_files(FileMode mode, const Communicator& communicator) try {
    if (mode == FileMode::kShared) co_return add_shared_files(communicator);
    Result<DirectoryScan> scan = scan_files();
    CO_RETURN_IF_ERROR(scan);
    if (mode == FileMode::kCopy) co_return upload_files(rank_, *scan);
    const auto staged_files = files::StagedFiles::create(
        *std::move(scan), files::hash_container(rank_.object->get_container_identity()),
        session_.epoch->epoch);
    CO_RETURN_IF_ERROR(staged_files);
    // Through another hard link, the program could change a file before a later upload.
    if (DirectoryScan& staged_scan = (*staged_files)->get_scan();
        std::ranges::any_of(staged_scan.states, &files::FileState::has_other_links)) {
      co_return upload_files(rank_, staged_scan);
    }
    rank_.deferred_updates.emplace_back(
        [&rank = rank_, staged = *staged_files] { return upload_files(rank, staged->get_scan()); });
    co_return Status();
  } catch (const std::bad_alloc&) {
    co_return make_allocation_error();
  }

 private:
  // Returns whether this rank sends the records called `name`, which every rank might. The leader
  // selects a few.
  static Result<bool> claim_records(const Epoch::State& rank, const std::string& name) {
    client::RankWriter& writer = *rank.object;
    if (writer.is_discarding_updates()) return false;
    if (writer.get_session()->writer_count == 1) return true;
    return rank.client->run(rank.client->get_dispatcher().call(client::claim_file_records(
        writer.get_context(), writer.get_session(), compute_hash128("files/" + name))));
  }

  // A deletion sends a record to every group, and a directory is one key for all ranks.
  static Status begin_upload(Epoch::State& rank, const DirectoryScan& scan) {
    if (!std::exchange(rank.has_files, true)) RETURN_IF_ERROR(replace_tree(rank));
    for (const FileEntry& parent : scan.parents) {
      const Result<bool> is_selected = claim_records(rank, parent.path);
      RETURN_IF_ERROR(is_selected);
      if (*is_selected) RETURN_IF_ERROR(files::put_entry(rank, parent));
    }
    return {};
  }

  static Status replace_tree(const Epoch::State& rank) {
    const Result<bool> is_selected = claim_records(rank, "");
    if (!is_selected.is_ok() || !*is_selected) return is_selected.status();
    client::RankWriter& writer = *rank.object;
    RETURN_IF_ERROR(files::delete_tree(rank));
    RETURN_IF_ERROR(rank.client->run(writer.require_key_value(kFileIndexObject)));
    return rank.client->run(writer.set_attribute(kFileIndexObject, files::kCheckpointAttribute,
                                                 {.data_type = DataType::kBool, .bytes = "\1"}));
  }

  static Status upload_files(Epoch::State& rank, DirectoryScan& scan) {
    RETURN_IF_ERROR(begin_upload(rank, scan));
    files::TreeUpload upload({&rank}, scan, {.thread_count = kUploadThreadCount});
    RETURN_IF_ERROR(upload.put_blocks());
    return upload.put_entries();
  }

  Result<DirectoryScan> scan_files() const {
    if (session_.is_commit_called) return rank_.make_finished_error();
    RETURN_IF_ERROR(validate_directory(directory_));
    auto filter = files::PathFilter::parse(paths_);
    RETURN_IF_ERROR(filter);
    return files::scan_directory(
        {directory_, *std::move(filter), files::ClosedBy::kWriter, /*separates_parents=*/true},
        [&] {
          session_.epoch->has_progress = true;
          return Status();
        });
  }

  // Collective. Each block is read by one rank, so different files would be stored as a mixture.
  Status check_shared_files(const Communicator& communicator, Result<DirectoryScan>& scan) const {
    RETURN_IF_ERROR(client::share_error(communicator, scan.status()));
    const Result<bool> has_same_inodes =
        is_equal_on_all_ranks(communicator, compute_device_fingerprint(*scan));
    if (!has_same_inodes.is_ok() || *has_same_inodes) return has_same_inodes.status();
    Result<bool> is_equal =
        is_equal_on_all_ranks(communicator, files::compute_fingerprint(scan->tree));
    RETURN_IF_ERROR(is_equal);
    if (!*is_equal) {
      return {ErrorCode::kConflict,
              "the shared files have different names, sizes or times on different ranks"};
    }
    // They are copies, or their file system has no common inode numbers.
    const files::TreeUpload upload({&rank_}, *scan, {.thread_count = kUploadThreadCount});
    is_equal = is_equal_on_all_ranks(communicator, upload.compute_content_fingerprint());
    if (!is_equal.is_ok() || *is_equal) return is_equal.status();
    // A rank stops reading once it knows that the epoch has aborted.
    int64_t is_aborted = rank_.object->is_discarding_updates() ? 1 : 0;
    RETURN_IF_ERROR(client::share_error(communicator, {}, {&is_aborted, 1}));
    if (is_aborted != 0) return {};
    return {ErrorCode::kConflict, "the shared files have different contents on different ranks"};
  }

  Status add_shared_files(const Communicator& communicator) {
    RETURN_IF_ERROR(client::share_error(communicator, {}));  // All ranks have closed the files.
    Result<DirectoryScan> scan = scan_files();
    RETURN_IF_ERROR(check_shared_files(communicator, scan));
    files::TreeUpload upload({&rank_}, *scan,
                             {communicator.rank, communicator.size, kUploadThreadCount});
    Status status = begin_upload(rank_, *scan);
    if (status.is_ok()) status = upload.put_blocks();
    RETURN_IF_ERROR(upload.reduce_checksums(communicator, status));  // All ranks have read.
    return client::share_error(communicator, upload.put_entries());
  }

  Epoch::State& rank_;
  client::RankSession& session_;
  const fs::path& directory_;
  const std::span<const std::string> paths_;
};

// A checkpoint's later updates succeed without effect, as after any other abort.
Task<Status> abort_rank(client::RankWriter& rank, const Status& cause) {
  if (rank.get_session()->is_commit_called) co_return Status();
  const std::string reason = "add_files() failed with " + cause.to_string();
  const Result<bool> is_discarding = co_await rank.discard_updates(reason);
  if (!is_discarding.is_ok() || !*is_discarding) rank.abort_unfinished(reason);
  co_return Status();
}

}  // namespace

Status Epoch::add_files(const fs::path& directory, std::span<const std::string> paths,
                        FileMode mode) {
  RETURN_IF_ERROR(state_->client->check_blocking_call());
  // The lock stays held until the abort, so that no other thread can commit without these files.
  const auto add_or_abort = [&](const Communicator& communicator, Status status = {}) -> Status {
    const auto lock = state_->client->acquire_lock(state_->mutex);
    RETURN_IF_ERROR(lock);
    FileAdder adder(*state_, directory, paths);
    if (status.is_ok()) status = state_->run_update(adder.add_files(mode, communicator));
    if (!status.is_ok()) std::ignore = state_->client->run(abort_rank(*state_->object, status));
    return status;
  };
  if (mode > FileMode::kMove) {
    return add_or_abort({}, make_error(ErrorCode::kInvalidArgument, "mode {} is not a FileMode",
                                       static_cast<int>(mode)));
  }
  if (mode != FileMode::kCopy && !state_->run_collective_step) {
    return add_or_abort({}, {ErrorCode::kInvalidArgument,
                             "only a checkpointer's epoch can add shared files or move files"});
  }
  if (mode != FileMode::kShared) return add_or_abort({});
  const Status status = state_->run_collective_step(add_or_abort);
  return status.is_ok() ? status : add_or_abort({}, status);
}

Result<std::vector<std::string>> Snapshot::restore_files(const fs::path& directory,
                                                         std::span<const std::string> paths,
                                                         bool allow_earlier_epoch) const try {
  RETURN_IF_ERROR(validate_directory(directory));
  const auto filter = files::PathFilter::parse(paths);
  RETURN_IF_ERROR(filter);
  if (!allow_earlier_epoch) {
    RETURN_IF_ERROR(files::check_current_files(*this, "allow_earlier_epoch"));
  }
  const auto tree = files::restore_files(*this, directory, *filter);
  RETURN_IF_ERROR(tree);
  std::vector<std::string> restored_paths;
  for (const FileEntry& entry : *tree) {
    if (!S_ISDIR(entry.mode)) restored_paths.push_back(entry.path);
  }
  return restored_paths;
} catch (const std::bad_alloc&) {
  return make_allocation_error();
}

}  // namespace epochstore
