#include "archive/task_log.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>

#include "common/coding.h"
#include "common/error.h"
#include "common/file_io.h"
#include "common/hash.h"

namespace epochstore::archive {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kLogDirectory = "_epochstore/logs";
// Task index (4), coverage (4), checksum of the files (8), checksum of these fields (8).
constexpr size_t kFieldBytes = 16;
constexpr size_t kRecordBytes = 24;
// In place of a coverage: the record holds a version instead of a checksum.
constexpr uint32_t kVersionKind = 3;
constexpr uint32_t kSyncMarkerKind = 4;
constexpr auto kFlushInterval = std::chrono::seconds(5);

static_assert(client::kMaxCopyTaskCount <= UINT32_MAX);

}  // namespace

Result<RecordedTasks> RecordedTasks::read_logs(const fs::path& directory, const Manifest& manifest,
                                               const client::WorkShare& share,
                                               const LogSizes& earlier_sizes) {
  const uint64_t task_count = manifest.plan.task_count;
  RecordedTasks tasks;
  tasks.rank_count_ = share.rank_count;
  tasks.is_recorded_.resize(task_count);
  tasks.own_records_.resize(task_count / share.rank_count + 1);
  size_t synced_version_count = 0;
  const auto add_record = [&](std::string_view bytes, bool is_recent) {
    ByteReader reader(bytes);
    const auto index = reader.read_fixed<uint32_t>();
    const auto kind = reader.read_fixed<uint32_t>();
    const auto value = reader.read_fixed<uint64_t>();
    if (reader.read_fixed<uint64_t>() !=
            compute_hash64(bytes.substr(0, kFieldBytes), manifest.checksum) ||
        index >= task_count || kind > kSyncMarkerKind) {
      return;
    }
    if (kind == kSyncMarkerKind) {
      synced_version_count = tasks.own_versions_.size();
      return;
    }
    if (kind != kVersionKind) tasks.is_recorded_[index] = true;
    if (index % share.rank_count != share.rank) return;
    if (kind == kVersionKind) {
      tasks.own_versions_.emplace_back(value, is_recent);
    } else {
      const auto coverage = static_cast<client::Coverage>(kind);
      tasks.own_records_[index / share.rank_count] = {coverage, value};
    }
  };

  const auto names = list_directory(directory / kLogDirectory);
  if (names.status().code() == ErrorCode::kNotFound) return tasks;
  RETURN_IF_ERROR(names);
  std::string buffer(kRecordBytes << 14, '\0');
  for (const std::string& name : *names) {
    const fs::path path = directory / kLogDirectory / name;
    const auto log = open_file(path, O_RDONLY);
    RETURN_IF_ERROR(log);
    const uint64_t earlier_size = earlier_sizes.contains(name) ? earlier_sizes.at(name) : 0;
    for (uint64_t offset = 0;; offset += buffer.size()) {
      const auto size = read_at(log->get(), offset, buffer, path);
      RETURN_IF_ERROR(size);
      for (size_t start = 0; start + kRecordBytes <= *size; start += kRecordBytes) {
        add_record({&buffer[start], kRecordBytes}, offset + start >= earlier_size);
      }
      tasks.log_sizes_[name] = offset + *size;
      if (*size < buffer.size()) break;
    }
    tasks.own_versions_.resize(synced_version_count);
  }
  std::ranges::sort(tasks.own_versions_);
  return tasks;
}

std::optional<TaskRecord> RecordedTasks::find_record(uint64_t task_index) const {
  if (!is_recorded_[task_index]) return std::nullopt;
  return own_records_[task_index / rank_count_];
}

uint64_t RecordedTasks::count_missing_tasks() const {
  return static_cast<uint64_t>(std::count(is_recorded_.begin(), is_recorded_.end(), false));
}

bool RecordedTasks::has_version(uint64_t version, bool must_be_recent) const {
  const auto position = std::ranges::lower_bound(own_versions_, std::pair(version, must_be_recent));
  return position != own_versions_.end() && position->first == version;
}

Result<ScopedDescriptor> TaskLogWriter::create_log(const fs::path& directory) {
  RETURN_IF_ERROR(ensure_directory(directory / kLogDirectory));
  // The last log in name order wins. The prefix sorts after the names of releases 0.3.0 and 0.4.0,
  // whose files for the same task can differ in their unwritten elements.
  auto log = open_file(directory / kLogDirectory / ("tasks-" + generate_unique_name()),
                       O_WRONLY | O_CREAT | O_EXCL, 0666);
  RETURN_IF_ERROR(log);
  RETURN_IF_ERROR(sync_directory(directory / kLogDirectory));
  RETURN_IF_ERROR(sync_ancestors(directory / kLogDirectory));
  return log;
}

std::string TaskLogWriter::encode_record(uint64_t task_index, uint32_t kind, uint64_t value) const {
  std::string bytes;
  append_fixed(bytes, static_cast<uint32_t>(task_index));
  append_fixed(bytes, kind);
  append_fixed(bytes, value);
  append_fixed(bytes, compute_hash64(bytes, manifest_checksum_));
  return bytes;
}

Status TaskLogWriter::add_record(uint64_t task_index, const TaskRecord& record, uint64_t version,
                                 std::span<const fs::path> paths) {
  std::string bytes = encode_record(task_index, kVersionKind, version);
  bytes += encode_record(task_index, static_cast<uint32_t>(record.coverage), record.checksum);
  MutexLock lock(mutex_);
  pending_records_ += bytes;
  for (const fs::path& path : paths) {
    // The empty path is its own parent.
    fs::path ancestor = path.lexically_relative(directory_).parent_path();
    while (pending_directories_.insert(ancestor).second) ancestor = ancestor.parent_path();
  }
  if (is_flushing_ || std::chrono::steady_clock::now() - flush_time_ < kFlushInterval) return {};
  is_flushing_ = true;
  lock.unlock();
  Status status = flush_records();
  lock.lock();
  is_flushing_ = false;
  flush_time_ = std::chrono::steady_clock::now();
  return status;
}

Status TaskLogWriter::flush_records() {
  const MutexLock flush_lock(flush_mutex_);
  MutexLock lock(mutex_);
  const std::string records = std::exchange(pending_records_, {});
  const std::set<fs::path> directories = std::exchange(pending_directories_, {});
  lock.unlock();
  if (flush_status_.is_ok() && !records.empty()) {
    flush_status_ = append_records(records, directories);
  }
  return flush_status_;
}

Status TaskLogWriter::append_records(std::string_view records,
                                     const std::set<fs::path>& directories) const {
  constexpr std::string_view kDescription = "the export's log";
  for (const fs::path& path : directories) RETURN_IF_ERROR(sync_directory(directory_ / path));
  RETURN_IF_ERROR(write_all(log_.get(), records, kDescription));
  RETURN_IF_ERROR(sync_file(log_.get(), kDescription));
  // If the marker is lost, the next export only repeats work.
  return write_all(log_.get(), encode_record(0, kSyncMarkerKind, 0), kDescription);
}

}  // namespace epochstore::archive
