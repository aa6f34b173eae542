#include "archive/archive_writer.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <atomic>
#include <cerrno>
#include <cstdio>

#include "archive/archive_reader.h"
#include "archive/dataset_rules.h"
#include "archive/decoding_defects.h"
#include "archive/layout.h"
#include "archive/repair_markers.h"
#include "archive/task_log.h"
#include "archive/unpacker.h"
#include "archive/zarr_metadata.h"
#include "client/copy/copy.h"
#include "client/library/library_thread.h"
#include "common/coding.h"
#include "common/error.h"
#include "common/file_io.h"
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

Status close_output(ScopedDescriptor file, const fs::path& path) {
  const off_t size = ::lseek(file.get(), 0, SEEK_CUR);
  if (::lseek(file.get(), 0, SEEK_END) != size) {
    RETURN_IF_ERROR(set_file_size(file.get(), static_cast<uint64_t>(size), path));
  }
  RETURN_IF_ERROR(sync_file(file.get(), path));
  return close_written_file(std::move(file), path);
}

Status write_file(const fs::path& path, std::string_view bytes) {
  auto file = open_output(path);
  RETURN_IF_ERROR(file);
  RETURN_IF_ERROR(write_all(file->get(), bytes, path.native()));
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
                       const CommitIdentity& commit, const fs::path& directory,
                       const Status& refusal) {
  auto plan = client::plan_copy(snapshot);
  RETURN_IF_ERROR(plan);
  Manifest manifest{container.get_name(), container.get_identity(), snapshot.get_epoch(),
                    *std::move(plan)};
  manifest.commit = commit;
  for (const client::PlannedObject& object : manifest.plan.objects) {
    manifest.format_version =
        std::max(manifest.format_version, find_unpacking_version(object).value_or(1));
    if (object.write_epoch != manifest.epoch) {
      manifest.outdated_objects.emplace(object.name, object.write_epoch);
    }
  }
  if (refusal.is_ok()) {
    return publish_file(directory, kManifestPath, encode_manifest(manifest),
                        /*should_replace=*/false);
  }
  // A record is valid only with the checksum of the manifest for which it was written.
  // The further candidates are what earlier releases wrote.
  auto names_only = manifest.outdated_objects;
  for (auto& [name, write_epoch] : names_only) write_epoch = 0;
  std::vector<std::tuple<std::optional<CommitIdentity>, uint64_t, decltype(names_only)>> candidates{
      {commit, manifest.format_version, manifest.outdated_objects},
      {commit, manifest.format_version, names_only}};
  for (uint64_t version = manifest.format_version; version > 0; --version) {
    candidates.push_back({commit, version, {}});
  }
  candidates.push_back({std::nullopt, 1, {}});
  for (const auto& candidate : candidates) {
    std::tie(manifest.commit, manifest.format_version, manifest.outdated_objects) = candidate;
    const std::string text = encode_manifest(manifest);
    const auto recorded = RecordedTasks::read_logs(directory, manifest, {});
    RETURN_IF_ERROR(recorded);
    if (recorded->count_missing_tasks() < manifest.plan.task_count) {
      return publish_file(directory, kManifestPath, text, /*should_replace=*/true);
    }
  }
  return refusal;
}

// Whether `manifest`, which has the epoch number of `snapshot`, can describe it. Unless their
// commits are equal, only the data can prove that.
Result<bool> may_describe_snapshot(const Manifest& manifest, const Snapshot& snapshot,
                                   const CommitIdentity& commit) {
  if (manifest.commit == commit) return true;
  if (manifest.commit && manifest.commit->unix_ms != 0 && commit.unix_ms != 0) return false;
  auto plan = client::plan_copy(snapshot);
  RETURN_IF_ERROR(plan);
  Manifest expected = manifest;
  expected.plan = *std::move(plan);
  encode_manifest(expected);
  return expected.checksum == manifest.checksum;
}

Status make_other_export_error(const fs::path& directory, const Manifest& manifest,
                               bool is_same_container, EpochNumber epoch) {
  return make_error(ErrorCode::kAlreadyExists,
                    "directory {} holds an export of epoch {} of {} container {:?}: export epoch "
                    "{} to another directory",
                    directory.native(), manifest.epoch, is_same_container ? "the" : "another",
                    manifest.container_name, epoch);
}

bool has_same_container(const Manifest& manifest, const Container& container) {
  return manifest.container_identity == container.get_identity() &&
         manifest.container_name == container.get_name();
}

// The first process to publish a manifest decides what the directory holds.
Result<Manifest> claim_directory(const Container& container, const Snapshot& snapshot,
                                 const CommitIdentity& commit, const fs::path& directory) {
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
    RETURN_IF_ERROR(create_manifest(container, snapshot, commit, directory, refusal));
    manifest = read_manifest(directory);
  }
  RETURN_IF_ERROR(manifest);
  const bool is_same_container = has_same_container(*manifest, container);
  if (!is_same_container || manifest->epoch != snapshot.get_epoch()) {
    return make_other_export_error(directory, *manifest, is_same_container, snapshot.get_epoch());
  }
  const auto is_plausible = may_describe_snapshot(*manifest, snapshot, commit);
  RETURN_IF_ERROR(is_plausible);
  if (*is_plausible) return manifest;
  return make_other_export_error(directory, *manifest, /*is_same_container=*/false,
                                 manifest->epoch);
}

// The manifest may have been copied here. Returns its version.
Result<uint64_t> sync_manifest(const fs::path& directory) {
  const fs::path path = directory / kManifestPath;
  const auto file = open_file(path, O_RDONLY);
  RETURN_IF_ERROR(file);
  RETURN_IF_ERROR(sync_file(file->get(), path));
  struct stat status{};
  if (::fstat(file->get(), &status) != 0) return make_system_error(errno, "stat " + path.native());
  return compute_file_version(status);
}

// The file of one key range, while it is written. Without `file`, it only computes the checksum.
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
    if (file.is_open()) {
      RETURN_IF_ERROR(write_all(file.get(), header, path.native()));
      RETURN_IF_ERROR(write_all(file.get(), frame, path.native()));
    }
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
  kVersion,   // Reads only the files without a recent record of their present version.
};

class TaskExporter {
 public:
  TaskExporter(const Snapshot& snapshot, fs::path directory, const Manifest& manifest,
               uint64_t manifest_version, bool is_same_commit, bool should_record_checks,
               TaskLogWriter& log)
      : client_(*snapshot.get_state().client),
        source_(snapshot),
        directory_(std::move(directory)),
        layout_(directory_, manifest),
        manifest_(manifest),
        manifest_version_(manifest_version),
        is_same_commit_(is_same_commit),
        should_record_checks_(should_record_checks),
        log_(log) {}

  uint64_t get_written_bytes() const { return written_bytes_; }

  // Writes the tasks of `share` that are not recorded, or whose files fail `check`.
  Status export_share(const client::WorkShare& share, const RecordedTasks& recorded, Check check) {
    std::vector<Block> blocks(share.thread_count);
    const Status status = run_tasks(
        share, manifest_.plan.task_count,
        [&](uint32_t thread_index, uint64_t index) {
          const CopyTask task = manifest_.plan.get_task(index);
          return client::add_object_name(export_task(task, blocks[thread_index], recorded, check),
                                         task.object.name);
        },
        &client_);
    // Also after a failure, for the next attempt.
    const Status flush_status = log_.flush_records();
    return status.is_ok() ? flush_status : status;
  }

  // Checks and repairs the marked tasks, whose processes may have failed. `recorded` has all tasks.
  Status finish_repairs(const RecordedTasks& recorded) {
    const auto indexes = list_repair_markers(directory_, manifest_.plan.task_count);
    RETURN_IF_ERROR(indexes);
    Block block;
    for (const uint64_t index : *indexes) {
      const CopyTask task = manifest_.plan.get_task(index);
      RETURN_IF_ERROR(client::add_object_name(export_task(task, block, recorded, Check::kChecksum),
                                              task.object.name));
      RETURN_IF_ERROR(remove_repair_marker(directory_, index));
    }
    return log_.flush_records();
  }

 private:
  Status export_task(const CopyTask& task, Block& block, const RecordedTasks& recorded,
                     Check check) {
    const std::optional<TaskRecord> earlier_record = recorded.find_record(task.index);
    if (const auto& spec = task.object.array) {
      block.select_block(*spec, task.object.block_shape, task.part_index);
    }
    if (earlier_record) {
      const Result<bool> is_reused = reuse_files(task, block, *earlier_record, recorded, check);
      if (!is_reused.is_ok() || *is_reused) return is_reused.status();
      // If the repair fails, the archive must not look complete.
      const Status marker_status = create_repair_marker(directory_, task.index);
      RETURN_IF_ERROR(withdraw_metadata(directory_));
      if (task.object.array) RETURN_IF_ERROR(withdraw_metadata(layout_.get_node_path(task)));
      RETURN_IF_ERROR(marker_status);
    }
    const auto record = task.object.array ? export_block(task, block) : export_pairs(task);
    RETURN_IF_ERROR(record);
    RETURN_IF_ERROR(record_task(task, *record, list_paths(task, block, *record)));
    return earlier_record ? remove_repair_marker(directory_, task.index) : Status();
  }

  // Returns false if the files of `record` must be exported again.
  Result<bool> reuse_files(const CopyTask& task, Block& block, const TaskRecord& record,
                           const RecordedTasks& recorded, Check check) {
    const std::vector<fs::path> paths = list_paths(task, block, record);
    const Result<uint64_t> version = read_version(task, paths);
    const bool is_durable = version.is_ok() && recorded.has_version(*version);
    if (is_durable && is_same_commit_ && check == Check::kVersion &&
        recorded.has_version(*version, /*must_be_recent=*/true))
      return true;

    for (const fs::path& path : paths) evict_cached_pages(path);
    const bool is_intact = version.is_ok() && verify_files(task, block, record).is_ok();
    TaskRecord expected = record;
    if (is_intact && !is_same_commit_ && task.object.array) {
      // An earlier release may have chosen another placeholder.
      block.replace_placeholder(choose_placeholder(task.object));
      expected.checksum = compute_block_checksum(block);
    }
    if (!is_same_commit_) RETURN_IF_ERROR(check_source(task, block, expected));
    if (!is_intact || expected.checksum != record.checksum) return false;
    if (is_durable) {
      if (should_record_checks_) RETURN_IF_ERROR(log_.add_record(task.index, record, *version, {}));
      return true;
    }
    for (const fs::path& path : paths) RETURN_IF_ERROR(rewrite_file(path));
    RETURN_IF_ERROR(record_task(task, record, paths));
    return true;
  }

  Status check_source(const CopyTask& task, Block& block, const TaskRecord& expected) const {
    PairFile no_output;
    const auto actual = task.object.array ? read_block(task, block) : copy_pairs(task, no_output);
    RETURN_IF_ERROR(actual);
    if (actual->coverage == expected.coverage && actual->checksum == expected.checksum) return {};
    if (task.object.array && actual->coverage == expected.coverage) {
      // The placeholders that an earlier release may have chosen.
      const ArraySpec& spec = *task.object.array;
      auto placeholders = find_missing_values(spec, task.object.attributes).missing_values;
      placeholders.push_back(spec.fill_value);
      for (const std::string& placeholder : placeholders) {
        block.replace_placeholder(placeholder);
        if (compute_block_checksum(block) == expected.checksum) return {};
      }
    }
    return make_other_export_error(directory_, manifest_, /*is_same_container=*/false,
                                   manifest_.epoch);
  }

  Status record_task(const CopyTask& task, const TaskRecord& record,
                     std::span<const fs::path> paths) {
    const Result<uint64_t> version = read_version(task, paths);
    RETURN_IF_ERROR(version);
    return log_.add_record(task.index, record, *version, paths);
  }

  std::vector<fs::path> list_paths(const CopyTask& task, const Block& block,
                                   const TaskRecord& record) const {
    std::vector<fs::path> paths;
    if (task.object.array && record.coverage != Coverage::kNone) {
      paths.push_back(layout_.get_chunk_path(task, block));
      if (layout_.is_unpacked(task.object)) paths.push_back(layout_.get_element_path(task, block));
    }
    if (!task.object.array || record.coverage == Coverage::kPartial) {
      paths.push_back(layout_.get_private_path(task));
    }
    return paths;
  }

  Result<uint64_t> read_version(const CopyTask& task, std::span<const fs::path> paths) const {
    // In a copy of the archive, the record of a task without files may not be on the disk either.
    if (paths.empty()) return manifest_version_ + task.index;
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

  Result<TaskRecord> read_block(const CopyTask& task, Block& block) const {
    RETURN_IF_ERROR(client_.run(source_.read_block(task, block, choose_placeholder(task.object))));
    return TaskRecord{block.coverage, compute_block_checksum(block)};
  }

  Result<TaskRecord> copy_pairs(const CopyTask& task, PairFile& output) const {
    RETURN_IF_ERROR(client_.run(
        source_.read_pairs(task, [&](auto pairs) { return output.append_pairs(pairs); })));
    if (!output.frame.empty()) RETURN_IF_ERROR(output.flush_frame());
    return TaskRecord{Coverage::kAll, output.checksum};
  }

  Result<TaskRecord> export_block(const CopyTask& task, Block& block) {
    auto record = read_block(task, block);
    RETURN_IF_ERROR(record);
    if (block.coverage != Coverage::kNone) {
      RETURN_IF_ERROR(write_file(layout_.get_element_path(task, block), block.elements));
      written_bytes_ += block.elements.size();
      if (layout_.is_unpacked(task.object)) {
        const std::string values = Unpacker(task.object).encode_unpacked(block.elements);
        RETURN_IF_ERROR(write_file(layout_.get_chunk_path(task, block), values));
        written_bytes_ += values.size();
      }
    }
    if (block.coverage == Coverage::kPartial) {
      RETURN_IF_ERROR(write_file(layout_.get_private_path(task), block.unwritten_mask));
    }
    return record;
  }

  Result<TaskRecord> export_pairs(const CopyTask& task) {
    const fs::path path = layout_.get_private_path(task);
    auto file = open_output(path);
    RETURN_IF_ERROR(file);
    PairFile output{*std::move(file), path};
    auto record = copy_pairs(task, output);
    RETURN_IF_ERROR(record);
    RETURN_IF_ERROR(close_output(std::move(output.file), path));
    written_bytes_ += output.written_bytes;
    return record;
  }

  const Client::State& client_;
  const client::SnapshotSource source_;
  const fs::path directory_;
  const Layout layout_;
  const Manifest& manifest_;
  const uint64_t manifest_version_;
  const bool is_same_commit_;  // Otherwise the recorded tasks may be those of another cluster.
  const bool should_record_checks_;  // So that the last process need not repeat them.
  TaskLogWriter& log_;
  std::atomic<uint64_t> written_bytes_ = 0;
};

// Zarr reads an absent chunk as fill values, so no array has metadata before all data is durable.
Status complete_archive(const fs::path& directory, const ZarrMetadata& metadata,
                        uint32_t thread_count) {
  RETURN_IF_ERROR(client::run_tasks({.thread_count = thread_count}, metadata.arrays.size(),
                                    [&](uint32_t, uint64_t index) -> Status {
                                      const auto& [node_name, document] = metadata.arrays[index];
                                      RETURN_IF_ERROR(write_file(
                                          directory / node_name / kZarrMetadataName, document));
                                      return sync_directory(directory / node_name);
                                    }));
  RETURN_IF_ERROR(sync_directory(directory));
  return publish_file(directory, kZarrMetadataName, metadata.root_document,
                      /*should_replace=*/true);
}

}  // namespace

Result<ExportResult> export_snapshot(const Container& container, const Snapshot& snapshot,
                                     const CommitIdentity& commit, const fs::path& directory,
                                     const client::WorkShare& share) {
  const auto manifest = claim_directory(container, snapshot, commit, directory);
  RETURN_IF_ERROR(manifest);
  const auto manifest_version = sync_manifest(directory);
  RETURN_IF_ERROR(manifest_version);
  auto log_file = TaskLogWriter::create_log(directory);
  RETURN_IF_ERROR(log_file);
  TaskLogWriter log(directory, *std::move(log_file), manifest->checksum);
  const bool was_complete = does_path_exist(directory / kZarrMetadataName);
  auto recorded = RecordedTasks::read_logs(directory, *manifest, share);
  RETURN_IF_ERROR(recorded);
  if (was_complete && recorded->count_missing_tasks() > 0) {
    RETURN_IF_ERROR(withdraw_metadata(directory));
  }
  // In the repeated export of a complete archive, every process is the last, and reads one share.
  const bool is_incomplete = !was_complete || recorded->count_missing_tasks() > 0;
  const auto initial_sizes = is_incomplete ? recorded->get_log_sizes() : RecordedTasks::LogSizes();
  TaskExporter exporter(snapshot, directory, *manifest, *manifest_version,
                        manifest->commit == commit,
                        /*should_record_checks=*/is_incomplete, log);
  RETURN_IF_ERROR(exporter.export_share(share, *recorded, Check::kChecksum));

  recorded = RecordedTasks::read_logs(directory, *manifest, share, initial_sizes);
  RETURN_IF_ERROR(recorded);
  if (recorded->count_missing_tasks() > 0) return ExportResult{false, exporter.get_written_bytes()};

  // Files may have been purged or altered since their processes wrote them. Damage can keep a
  // file's version, so that vouches only for files written or read since this process started.
  const client::WorkShare all_tasks{.thread_count = share.thread_count,
                                    .report_progress = share.report_progress};
  if (share.rank_count > 1)
    recorded = RecordedTasks::read_logs(directory, *manifest, all_tasks, initial_sizes);
  RETURN_IF_ERROR(recorded);
  RETURN_IF_ERROR(exporter.export_share(all_tasks, *recorded, Check::kVersion));
  const Layout layout(directory, *manifest);
  while (true) {
    RETURN_IF_ERROR(exporter.finish_repairs(*recorded));
    recorded = RecordedTasks::read_logs(directory, *manifest, all_tasks);  // A repair adds records.
    RETURN_IF_ERROR(recorded);
    if (recorded->count_missing_tasks() > 0)
      return ExportResult{false, exporter.get_written_bytes()};
    const auto defects = find_decoding_defects(layout, manifest->plan, *recorded, all_tasks);
    RETURN_IF_ERROR(defects);
    RETURN_IF_ERROR(complete_archive(
        directory, make_zarr_metadata(manifest->plan, layout, *defects), share.thread_count));
    // A process that creates its marker after this listing removes zarr.json itself.
    const auto markers = list_repair_markers(directory, manifest->plan.task_count);
    if (markers.is_ok() && markers->empty())
      return ExportResult{true, exporter.get_written_bytes()};
    RETURN_IF_ERROR(withdraw_metadata(directory));
  }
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
