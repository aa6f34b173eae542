#include "archive/archive_writer.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <atomic>
#include <cerrno>

#include "archive/file_io.h"
#include "archive/layout.h"
#include "archive/task_log.h"
#include "archive/zarr_metadata.h"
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

// A file's contents depend only on the snapshot, so it is never truncated: a second process that
// writes it, such as one of an attempt that is still running, cannot damage it.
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

Status write_file(const fs::path& path, std::string_view bytes) {
  auto file = open_output(path);
  RETURN_IF_ERROR(file);
  RETURN_IF_ERROR(append_bytes(*file, bytes, path));
  return close_written_file(*std::move(file), path);
}

// Creates the file atomically and durably, unless it exists.
Status publish_file(const fs::path& directory, std::string_view relative_path,
                    std::string_view bytes) {
  const fs::path path = directory / relative_path;
  const fs::path temporary_path = directory / kPrivateDirectory / generate_unique_name();
  const auto file = open_output(temporary_path);
  RETURN_IF_ERROR(file);
  const absl::Cleanup remove_temporary_file = [&] { ::unlink(temporary_path.c_str()); };
  RETURN_IF_ERROR(write_all(file->get(), bytes, path.native()));
  if (::fsync(file->get()) != 0 ||
      (::link(temporary_path.c_str(), path.c_str()) != 0 && errno != EEXIST)) {
    return make_system_error(errno, "create " + path.native());
  }
  return sync_directory(path.parent_path());
}

// The first process to publish a manifest decides what the directory holds.
Result<Manifest> claim_directory(const Container& container, const Snapshot& snapshot,
                                 const fs::path& directory, uint32_t thread_count) {
  RETURN_IF_ERROR(ensure_directory(directory));
  auto names = list_directory(directory);
  RETURN_IF_ERROR(names);
  std::erase(*names, kPrivateDirectory);
  if (!does_path_exist(directory / kManifestPath)) {
    if (!names->empty()) {
      return make_error(ErrorCode::kAlreadyExists,
                        "directory {} is neither empty nor an export: it contains {:?}",
                        directory.native(), names->front());
    }
    auto plan = client::plan_copy(snapshot, thread_count);
    RETURN_IF_ERROR(plan);
    RETURN_IF_ERROR(publish_file(directory, kManifestPath,
                                 encode_manifest({container.get_name(), container.get_identity(),
                                                  snapshot.get_epoch(), *std::move(plan)})));
  }
  auto manifest = read_manifest(directory);
  RETURN_IF_ERROR(manifest);
  const bool is_same_container = manifest->container_identity == container.get_identity();
  if (is_same_container && manifest->epoch == snapshot.get_epoch()) return manifest;
  return make_error(ErrorCode::kAlreadyExists,
                    "directory {} holds an export of epoch {} of {} container {:?}: export epoch "
                    "{} to another directory",
                    directory.native(), manifest->epoch, is_same_container ? "the" : "another",
                    manifest->container_name, snapshot.get_epoch());
}

class TaskExporter {
 public:
  TaskExporter(const Snapshot& snapshot, const fs::path& directory, const client::CopyPlan& plan)
      : source_(snapshot), layout_(directory, plan) {}

  uint64_t get_written_bytes() const { return written_bytes_; }

  // A scratch file system may have purged the files of an earlier attempt.
  bool has_files(const CopyTask& task, const Block& block, const TaskRecord& record) const {
    if (!task.object.array) return does_path_exist(layout_.get_private_path(task));
    if (record.coverage == Coverage::kNone) return true;
    std::error_code error;
    return fs::file_size(layout_.get_chunk_path(task, block), error) == block.elements.size() &&
           (record.coverage == Coverage::kAll || does_path_exist(layout_.get_private_path(task)));
  }

  Result<TaskRecord> export_block(const CopyTask& task, Block& block) {
    RETURN_IF_ERROR(source_.read_block(task, block, choose_placeholder(task.object)));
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
    TaskRecord record{Coverage::kAll};
    std::string frame;
    const auto flush_frame = [&]() -> Status {
      std::string header;
      append_fixed(header, uint64_t{frame.size()});
      RETURN_IF_ERROR(append_bytes(*file, header, path));
      RETURN_IF_ERROR(append_bytes(*file, frame, path));
      record.checksum = compute_hash64(frame, record.checksum);
      written_bytes_ += frame.size();
      frame.clear();
      return {};
    };
    RETURN_IF_ERROR(source_.read_pairs(task, [&](std::span<const KeyValuePair> pairs) -> Status {
      for (const auto& [key, value] : pairs) {
        append_length_prefixed(frame, key);
        append_length_prefixed(frame, value);
        if (frame.size() >= kMinFrameBytes) RETURN_IF_ERROR(flush_frame());
      }
      return {};
    }));
    if (!frame.empty()) RETURN_IF_ERROR(flush_frame());
    RETURN_IF_ERROR(close_written_file(*std::move(file), path));
    return record;
  }

 private:
  const client::SnapshotSource source_;
  const Layout layout_;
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
  return publish_file(directory, kZarrMetadataName, metadata.root_document);
}

}  // namespace

Result<ExportResult> export_snapshot(const Container& container, const Snapshot& snapshot,
                                     const fs::path& directory, const client::WorkShare& share) {
  const auto manifest = claim_directory(container, snapshot, directory, share.thread_count);
  RETURN_IF_ERROR(manifest);
  const client::CopyPlan& plan = manifest->plan;
  auto log_file = TaskLogWriter::create_log(directory);
  RETURN_IF_ERROR(log_file);
  TaskLogWriter log(*std::move(log_file), manifest->checksum);
  auto recorded = RecordedTasks::read_logs(directory, *manifest, share);
  RETURN_IF_ERROR(recorded);

  TaskExporter exporter(snapshot, directory, plan);
  std::vector<Block> blocks(share.thread_count);
  const Status status =
      run_tasks(share, plan.task_count, [&](uint32_t thread_index, uint64_t index) -> Status {
        const CopyTask task = plan.get_task(index);
        Block& block = blocks[thread_index];
        if (const auto& spec = task.object.array) {
          block.select_block(*spec, task.object.block_shape, task.part_index);
        }
        const auto earlier_record = recorded->find_record(index);
        if (earlier_record && exporter.has_files(task, block, *earlier_record)) return {};
        const auto record =
            task.object.array ? exporter.export_block(task, block) : exporter.export_pairs(task);
        RETURN_IF_ERROR(client::add_object_name(record.status(), task.object.name));
        return log.add_record(index, *record);
      });
  const Status flush_status = log.flush_records();  // Also after a failure, for the next attempt.
  RETURN_IF_ERROR(status);
  RETURN_IF_ERROR(flush_status);

  recorded = RecordedTasks::read_logs(directory, *manifest, share);
  RETURN_IF_ERROR(recorded);
  const bool is_complete = recorded->count_missing_tasks() == 0;
  if (is_complete) RETURN_IF_ERROR(complete_archive(directory, plan, log, share.thread_count));
  return ExportResult{is_complete, exporter.get_written_bytes()};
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
