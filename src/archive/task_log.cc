#include "archive/task_log.h"

#include <fcntl.h>

#include <algorithm>
#include <cerrno>

#include "archive/file_io.h"
#include "common/coding.h"
#include "common/error.h"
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
constexpr auto kFlushInterval = std::chrono::seconds(5);

static_assert(client::kMaxCopyTaskCount <= UINT32_MAX);

}  // namespace

Result<RecordedTasks> RecordedTasks::read_logs(const fs::path& directory, const Manifest& manifest,
                                               const client::WorkShare& share) {
  const uint64_t task_count = manifest.plan.task_count;
  RecordedTasks tasks;
  tasks.rank_count_ = share.rank_count;
  tasks.is_recorded_.resize(task_count);
  tasks.own_records_.resize(task_count / share.rank_count + 1);
  const auto add_record = [&](std::string_view bytes) {
    ByteReader reader(bytes);
    const auto index = reader.read_fixed<uint32_t>();
    const auto kind = reader.read_fixed<uint32_t>();
    const auto value = reader.read_fixed<uint64_t>();
    if (reader.read_fixed<uint64_t>() !=
            compute_hash64(bytes.substr(0, kFieldBytes), manifest.checksum) ||
        index >= task_count || kind > kVersionKind) {
      return;
    }
    if (kind != kVersionKind) tasks.is_recorded_[index] = true;
    if (index % share.rank_count != share.rank) return;
    if (kind == kVersionKind) {
      tasks.own_versions_.push_back(value);
    } else {
      tasks.own_records_[index / share.rank_count] = {static_cast<client::Coverage>(kind), value};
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
    for (uint64_t offset = 0;; offset += buffer.size()) {
      const auto size = read_at(log->get(), offset, buffer, path);
      RETURN_IF_ERROR(size);
      for (size_t start = 0; start + kRecordBytes <= *size; start += kRecordBytes) {
        add_record({&buffer[start], kRecordBytes});
      }
      if (*size < buffer.size()) break;
    }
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

bool RecordedTasks::has_version(uint64_t version) const {
  return std::ranges::binary_search(own_versions_, version);
}

Result<ScopedDescriptor> TaskLogWriter::create_log(const fs::path& directory) {
  RETURN_IF_ERROR(ensure_directory(directory / kLogDirectory));
  // The last log in name order wins. The prefix sorts after the hexadecimal names of release 0.3.0,
  // whose files for the same task can differ in their unwritten elements.
  return open_file(directory / kLogDirectory / ("log-" + generate_unique_name()),
                   O_WRONLY | O_CREAT | O_EXCL, 0666);
}

Status TaskLogWriter::add_record(uint64_t task_index, const TaskRecord& record, uint64_t version) {
  const auto encode_record = [&](uint32_t kind, uint64_t value) {
    std::string bytes;
    append_fixed(bytes, static_cast<uint32_t>(task_index));
    append_fixed(bytes, kind);
    append_fixed(bytes, value);
    append_fixed(bytes, compute_hash64(bytes, manifest_checksum_));
    return bytes;
  };
  // The version comes first, so that a torn append leaves no recorded task without one.
  std::string bytes;
  if (record.coverage != client::Coverage::kNone) bytes = encode_record(kVersionKind, version);
  bytes += encode_record(static_cast<uint32_t>(record.coverage), record.checksum);
  std::unique_lock lock(mutex_);
  pending_records_ += bytes;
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
  const std::scoped_lock flush_lock(flush_mutex_);
  std::unique_lock lock(mutex_);
  const std::string records = std::exchange(pending_records_, {});
  lock.unlock();
  if (records.empty()) return flush_status_;
  if (flush_status_.is_ok()) flush_status_ = sync_file_system();
  if (flush_status_.is_ok()) flush_status_ = write_all(log_.get(), records, "the export's log");
  if (flush_status_.is_ok() && ::fsync(log_.get()) != 0) {
    flush_status_ = make_system_error(errno, "sync the export's log");
  }
  return flush_status_;
}

Status TaskLogWriter::sync_file_system() const {
  return ::syncfs(log_.get()) == 0 ? Status() : make_system_error(errno, "sync the exported files");
}

}  // namespace epochstore::archive
