#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "archive/manifest.h"
#include "client/copy/block.h"
#include "client/copy/work_share.h"
#include "common/file.h"
#include "common/mutex.h"

// Each exporting process appends a record to its own log for every task whose files are durable.
// Together, the logs tell an export what remains, and an import what each file must contain.
// A second record holds the task's *version*, a hash of its files' sizes and times when they were
// written and synced. It lets another process check them without reading them. A *sync marker*
// follows the records that are known to be on the disk: others may exist only in the page cache.
namespace epochstore::archive {

struct TaskRecord {
  client::Coverage coverage = client::Coverage::kNone;
  uint64_t checksum = 0;
};

class RecordedTasks {
 public:
  using LogSizes = std::map<std::string, uint64_t>;  // In bytes, by file name.

  // Reads all logs, and keeps the records of `share`. Torn or damaged records count as absent.
  // Records beyond `earlier_sizes` are *recent*.
  static Result<RecordedTasks> read_logs(const std::filesystem::path& directory,
                                         const Manifest& manifest, const client::WorkShare& share,
                                         const LogSizes& earlier_sizes = {});

  // `task_index` must belong to the share.
  std::optional<TaskRecord> find_record(uint64_t task_index) const;
  // Of all shares.
  uint64_t count_missing_tasks() const;
  // Whether a task of the share was durably recorded with `version`.
  bool has_version(uint64_t version, bool must_be_recent = false) const;
  const LogSizes& get_log_sizes() const { return log_sizes_; }

 private:
  uint32_t rank_count_ = 1;
  std::vector<bool> is_recorded_;
  std::vector<TaskRecord> own_records_;
  // Sorted, each with whether its record is recent. A task has one per repair, copy or check.
  std::vector<std::pair<uint64_t, bool>> own_versions_;
  LogSizes log_sizes_;
};

// Thread-safe.
class TaskLogWriter {
 public:
  static Result<ScopedDescriptor> create_log(const std::filesystem::path& directory);
  TaskLogWriter(std::filesystem::path directory, ScopedDescriptor log, uint64_t manifest_checksum)
      : directory_(std::move(directory)),
        log_(std::move(log)),
        manifest_checksum_(manifest_checksum) {}

  // Call it once the task's files, `paths`, are written and synced.
  Status add_record(uint64_t task_index, const TaskRecord& record, uint64_t version,
                    std::span<const std::filesystem::path> paths);
  // Makes the directory entries of the added tasks durable, and then their records.
  Status flush_records();

 private:
  std::string encode_record(uint64_t task_index, uint32_t kind, uint64_t value) const;
  Status append_records(std::string_view records,
                        const std::set<std::filesystem::path>& directories) const;

  const std::filesystem::path directory_;
  const ScopedDescriptor log_;
  const uint64_t manifest_checksum_;
  Mutex flush_mutex_;
  Status flush_status_ ABSL_GUARDED_BY(flush_mutex_);  // A later fsync() would not repeat an error.
  Mutex mutex_;
  std::string pending_records_ ABSL_GUARDED_BY(mutex_);
  // Relative to directory_.
  std::set<std::filesystem::path> pending_directories_ ABSL_GUARDED_BY(mutex_);
  std::chrono::steady_clock::time_point flush_time_ ABSL_GUARDED_BY(mutex_) =
      std::chrono::steady_clock::now();
  bool is_flushing_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace epochstore::archive
