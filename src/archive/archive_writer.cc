#include "archive/archive_writer.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <atomic>
#include <cerrno>
#include <cstdio>

#include "archive/archive_reader.h"
#include "archive/file_io.h"
#include "archive/layout.h"
#include "archive/task_log.h"
#include "archive/zarr_metadata.h"
#include "client/api/library_thread.h"
#include "client/copy/copy.h"
#include "common/coding.h"
#include "common/error.h"
#include "common/hash.h"

namespace epochstore::archive {
namespace {

namespace fs = std::filesystem;
using client::Block;
using client::CopyTask;
using client::Coverage;

// A file's contents depend only on the snapshot, so it is truncated only to its final size: a
// second process that writes it, such as one of an attempt that is still running, cannot damage it.
Result<ScopedDescriptor> open_output(const fs::path& path) {
  constexpr int kFlags = O_WRONLY | O_CREAT | O_NOFOLLOW;
  auto file = open_file(path, kFlags, 0666);
  if (file.status().code() != ErrorCode::kNotFound) return file;
  RETURN_IF_ERROR(ensure_directory(path.parent_path()));
  return open_file(path, kFlags, 0666);
}

// Starts the writeback of large writes at once, so that the disk works while the store is read.
Status append_bytes(const ScopedDescriptor& file, std::string_view bytes, const fs::path& path) {
  constexpr size_t kMinWritebackBytes = 256 << 10;
  RETURN_IF_ERROR(write_all(file.get(), bytes, path.native()));
  if (bytes.size() >= kMinWritebackBytes)
    ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE);
  return {};
}

Status close_output(ScopedDescriptor file, const fs::path& path) {
  const off_t size = ::lseek(file.get(), 0, SEEK_CUR);
  if (::lseek(file.get(), 0, SEEK_END) != size) {
    RETURN_IF_ERROR(set_file_size(file.get(), static_cast<uint64_t>(size), path));
  }
  return close_written_file(std::move(file), path);
}

Status write_file(const fs::path& path, std::string_view bytes) {
  auto file = open_output(path);
  RETURN_IF_ERROR(file);
  RETURN_IF_ERROR(append_bytes(*file, bytes, path));
  return close_output(*std::move(file), path);
}

// Creates the file atomically and durably. An existing one stays, unless `should_replace`.
Status publish_file(const fs::path& directory, std::string_view relative_path,
                    std::string_view bytes, bool should_replace) {
  const fs::path path = directory / relative_path;
  const fs::path temporary_path = directory / kPrivateDirectory / generate_unique_name();
  const auto file = open_output(temporary_path);
  RETURN_IF_ERROR(file);
  const absl::Cleanup remove_temporary_file = [&] { ::unlink(temporary_path.c_str()); };
  RETURN_IF_ERROR(write_all(file->get(), bytes, path.native()));
  if (::fsync(file->get()) != 0 ||
      (should_replace ? std::rename(temporary_path.c_str(), path.c_str()) != 0
                      : ::link(temporary_path.c_str(), path.c_str()) != 0 && errno != EEXIST)) {
    return make_system_error(errno, "create " + path.native());
  }
  return sync_directory(path.parent_path());
}

// Durably removes the zarr.json in `directory`, so that Zarr no longer opens that node.
Status withdraw_metadata(const fs::path& directory) {
  const fs::path path = directory / kZarrMetadataName;
  if (::unlink(path.c_str()) == 0) return sync_directory(directory);
  return errno == ENOENT ? Status() : make_system_error(errno, "remove " + path.native());
}

// Publishes the manifest of `snapshot` in an empty directory, or replaces a lost or damaged one.
// `refusal` is the result if `directory` holds anything else.
Status create_manifest(const Container& container, const Snapshot& snapshot,
                       const fs::path& directory, const Status& refusal) {
  auto plan = client::plan_copy(snapshot);
  RETURN_IF_ERROR(plan);
  Manifest manifest{container.get_name(), container.get_identity(), snapshot.get_epoch(),
                    *std::move(plan)};
  const std::string text = encode_manifest(manifest);
  if (!refusal.is_ok()) {
    // A record is valid only with the checksum of the manifest for which it was written.
    const auto recorded = RecordedTasks::read_logs(directory, manifest, {});
    RETURN_IF_ERROR(recorded);
    if (recorded->count_missing_tasks() == manifest.plan.task_count) return refusal;
  }
  return publish_file(directory, kManifestPath, text, /*should_replace=*/!refusal.is_ok());
}

// The first process to publish a manifest decides what the directory holds.
Result<Manifest> claim_directory(const Container& container, const Snapshot& snapshot,
                                 const fs::path& directory) {
  RETURN_IF_ERROR(ensure_directory(directory));
  auto names = list_directory(directory);
  RETURN_IF_ERROR(names);
  const bool has_private_directory = std::erase(*names, kPrivateDirectory) > 0;
  auto manifest = read_manifest(directory);
  const ErrorCode code = manifest.status().code();
  if (code == ErrorCode::kNotFound || code == ErrorCode::kCorruption) {
    Status refusal = code == ErrorCode::kCorruption ? manifest.status() : Status();
    if (refusal.is_ok() && !names->empty()) {
      refusal =
          make_error(ErrorCode::kAlreadyExists,
                     "directory {} is neither empty nor an export of epoch {}: it contains {:?}",
                     directory.native(), snapshot.get_epoch(), names->front());
      if (!has_private_directory) return refusal;
    }
    RETURN_IF_ERROR(create_manifest(container, snapshot, directory, refusal));
    manifest = read_manifest(directory);
  }
  RETURN_IF_ERROR(manifest);
  const bool is_same_container = manifest->container_identity == container.get_identity();
  if (is_same_container && manifest->epoch == snapshot.get_epoch()) return manifest;
  return make_error(ErrorCode::kAlreadyExists,
                    "directory {} holds an export of epoch {} of {} container {:?}: export epoch "
                    "{} to another directory",
                    directory.native(), manifest->epoch, is_same_container ? "the" : "another",
                    manifest->container_name, snapshot.get_epoch());
}

// The file of one key range, while it is written.
struct PairFile {
  Task<Status> append_pairs(std::span<const KeyValuePair> pairs) {
    for (const auto& [key, value] : pairs) {
      append_length_prefixed(frame, key);
      append_length_prefixed(frame, value);
      if (frame.size() >= kMinFrameBytes) CO_RETURN_IF_ERROR(flush_frame());
    }
    co_return Status();
  }

  Status flush_frame() {
    std::string header;
    append_fixed(header, uint64_t{frame.size()});
    RETURN_IF_ERROR(append_bytes(file, header, path));
    RETURN_IF_ERROR(append_bytes(file, frame, path));
    checksum = compute_hash64(frame, checksum);
    written_bytes += frame.size();
    frame.clear();
    return {};
  }

  ScopedDescriptor file;
  fs::path path;
  std::string frame;
  uint64_t checksum = 0;
  uint64_t written_bytes = 0;
};

enum class Check : uint8_t {
  kChecksum,  // Reads every recorded file.
  kVersion,   // Reads only the files that have changed since a process wrote or read them.
};

class TaskExporter {
 public:
  TaskExporter(const Snapshot& snapshot, fs::path directory, const client::CopyPlan& plan,
               TaskLogWriter& log)
      : client_(*snapshot.get_state().client),
        source_(snapshot),
        directory_(std::move(directory)),
        layout_(directory_, plan),
        plan_(plan),
        log_(log) {}

  uint64_t get_written_bytes() const { return written_bytes_; }

  // Writes the tasks of `share` that are not recorded, or whose files fail `check`.
  Status export_share(const client::WorkShare& share, const RecordedTasks& recorded, Check check) {
    std::vector<Block> blocks(share.thread_count);
    const Status status =
        run_tasks(share, plan_.task_count, [&](uint32_t thread_index, uint64_t index) {
          const CopyTask task = plan_.get_task(index);
          return client::add_object_name(export_task(task, blocks[thread_index], recorded, check),
                                         task.object.name);
        });
    // Also after a failure, for the next attempt.
    const Status flush_status = log_.flush_records();
    return status.is_ok() ? flush_status : status;
  }

 private:
  Status export_task(const CopyTask& task, Block& block, const RecordedTasks& recorded,
                     Check check) {
    const std::optional<TaskRecord> earlier_record = recorded.find_record(task.index);
    if (earlier_record && earlier_record->coverage == Coverage::kNone) return {};
    if (const auto& spec = task.object.array) {
      block.select_block(*spec, task.object.block_shape, task.part_index);
    }
    if (earlier_record) {
      const Result<uint64_t> version = read_version(task, block, *earlier_record);
      const bool is_known = version.is_ok() && recorded.has_version(*version);
      if (is_known && check == Check::kVersion) return {};
      if (version.is_ok() && verify_files(task, block, *earlier_record).is_ok()) {
        return is_known ? Status() : log_.add_record(task.index, *earlier_record, *version);
      }
      // If the repair fails, the archive must not look complete.
      RETURN_IF_ERROR(withdraw_metadata(directory_));
      if (task.object.array) RETURN_IF_ERROR(withdraw_metadata(layout_.get_node_path(task)));
    }
    const auto record = task.object.array ? export_block(task, block) : export_pairs(task);
    RETURN_IF_ERROR(record);
    const Result<uint64_t> version = read_version(task, block, *record);
    RETURN_IF_ERROR(version);
    return log_.add_record(task.index, *record, *version);
  }

  Result<uint64_t> read_version(const CopyTask& task, const Block& block,
                                const TaskRecord& record) const {
    std::vector<fs::path> paths;
    if (task.object.array && record.coverage != Coverage::kNone) {
      paths.push_back(layout_.get_chunk_path(task, block));
    }
    if (!task.object.array || record.coverage == Coverage::kPartial) {
      paths.push_back(layout_.get_private_path(task));
    }
    uint64_t version = task.index;
    for (const fs::path& path : paths) {
      struct stat status{};
      if (::stat(path.c_str(), &status) != 0)
        return make_system_error(errno, "stat " + path.native());
      version = compute_file_version(status, version);
    }
    return version;
  }

  Status verify_files(const CopyTask& task, Block& block, const TaskRecord& record) const {
    if (task.object.array) return read_recorded_block(layout_, task, record, block);
    return client_.run(read_recorded_pairs(layout_, task, record, client::ignore_pairs));
  }

  Result<TaskRecord> export_block(const CopyTask& task, Block& block) {
    RETURN_IF_ERROR(client_.run(source_.read_block(task, block, choose_placeholder(task.object))));
    if (block.coverage != Coverage::kNone) {
      RETURN_IF_ERROR(write_file(layout_.get_chunk_path(task, block), block.elements));
      written_bytes_ += block.elements.size();
    }
    if (block.coverage == Coverage::kPartial) {
      RETURN_IF_ERROR(write_file(layout_.get_private_path(task), block.unwritten_mask));
    }
    return TaskRecord{block.coverage, compute_block_checksum(block)};
  }

  Result<TaskRecord> export_pairs(const CopyTask& task) {
    const fs::path path = layout_.get_private_path(task);
    auto file = open_output(path);
    RETURN_IF_ERROR(file);
    PairFile output{*std::move(file), path};
    RETURN_IF_ERROR(client_.run(
        source_.read_pairs(task, [&](auto pairs) { return output.append_pairs(pairs); })));
    if (!output.frame.empty()) RETURN_IF_ERROR(output.flush_frame());
    RETURN_IF_ERROR(close_output(std::move(output.file), path));
    written_bytes_ += output.written_bytes;
    return TaskRecord{Coverage::kAll, output.checksum};
  }

  const Client::State& client_;
  const client::SnapshotSource source_;
  const fs::path directory_;
  const Layout layout_;
  const client::CopyPlan& plan_;
  TaskLogWriter& log_;
  std::atomic<uint64_t> written_bytes_ = 0;
};

// Zarr reads an absent chunk as fill values, so no array has metadata before all data is durable.
Status complete_archive(const fs::path& directory, const client::CopyPlan& plan,
                        const TaskLogWriter& log, uint32_t thread_count) {
  const ZarrMetadata metadata = make_zarr_metadata(plan);
  RETURN_IF_ERROR(client::run_tasks(
      {.thread_count = thread_count}, metadata.arrays.size(), [&](uint32_t, uint64_t index) {
        const auto& [node_name, document] = metadata.arrays[index];
        return write_file(directory / node_name / kZarrMetadataName, document);
      }));
  RETURN_IF_ERROR(log.sync_file_system());
  return publish_file(directory, kZarrMetadataName, metadata.root_document,
                      /*should_replace=*/true);
}

}  // namespace

Result<ExportResult> export_snapshot(const Container& container, const Snapshot& snapshot,
                                     const fs::path& directory, const client::WorkShare& share) {
  const auto manifest = claim_directory(container, snapshot, directory);
  RETURN_IF_ERROR(manifest);
  auto log_file = TaskLogWriter::create_log(directory);
  RETURN_IF_ERROR(log_file);
  TaskLogWriter log(*std::move(log_file), manifest->checksum);
  const bool was_complete = does_path_exist(directory / kZarrMetadataName);
  auto recorded = RecordedTasks::read_logs(directory, *manifest, share);
  RETURN_IF_ERROR(recorded);
  if (was_complete && recorded->count_missing_tasks() > 0) {
    RETURN_IF_ERROR(withdraw_metadata(directory));
  }
  TaskExporter exporter(snapshot, directory, manifest->plan, log);
  RETURN_IF_ERROR(exporter.export_share(share, *recorded, Check::kChecksum));

  recorded = RecordedTasks::read_logs(directory, *manifest, share);
  RETURN_IF_ERROR(recorded);
  if (recorded->count_missing_tasks() > 0) return ExportResult{false, exporter.get_written_bytes()};

  // Files may have been purged or altered since their processes wrote them.
  const client::WorkShare all_tasks{.thread_count = share.thread_count,
                                    .report_progress = share.report_progress};
  if (share.rank_count > 1) recorded = RecordedTasks::read_logs(directory, *manifest, all_tasks);
  RETURN_IF_ERROR(recorded);
  RETURN_IF_ERROR(exporter.export_share(all_tasks, *recorded, Check::kVersion));
  RETURN_IF_ERROR(complete_archive(directory, manifest->plan, log, share.thread_count));
  return ExportResult{true, exporter.get_written_bytes()};
}

std::optional<EpochNumber> find_unfinished_export(const fs::path& directory,
                                                  const Container& container) {
  if (does_path_exist(directory / kZarrMetadataName)) return std::nullopt;
  const auto manifest = read_manifest(directory);
  if (!manifest.is_ok() || manifest->container_identity != container.get_identity()) {
    return std::nullopt;
  }
  return manifest->epoch;
}

}  // namespace epochstore::archive
