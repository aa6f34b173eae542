#include "cli/audit_file.h"

#include <fcntl.h>

#include <condition_variable>
#include <sstream>
#include <vector>

#include "cli/audit_line.h"
#include "common/error.h"
#include "common/file.h"
#include "common/mutex.h"
#include "runtime/thread.h"

namespace epochstore::cli {
namespace {

// While the file cannot be written, further records are dropped.
constexpr size_t kMaxQueuedCount = size_t{1} << 16;
constexpr auto kRetryDelay = std::chrono::seconds(1);
constexpr auto kExitTimeout = std::chrono::seconds(2);
constexpr mode_t kFileMode = 0600;

// The last change that the file has. If the coordinators lose an unconfirmed end of their log, they
// use its sequence numbers again, but with later times.
struct Cursor {
  uint64_t sequence = 0;
  uint64_t max_unix_ms = 0;

  bool operator==(const Cursor&) const = default;
};

// A missing or damaged file only repeats lines.
Cursor load_cursor(const std::filesystem::path& path) {
  const Result<std::string> text = read_whole_file(path, 64);
  std::istringstream fields(text.is_ok() ? *text : "");
  Cursor cursor;
  return fields >> cursor.sequence >> cursor.max_unix_ms ? cursor : Cursor();
}

Status append_durably(const std::filesystem::path& path, std::string lines) {
  const auto file = open_file(path, O_RDWR | O_APPEND | O_CREAT, kFileMode);
  RETURN_IF_ERROR(file);
  const off_t size = ::lseek(file->get(), 0, SEEK_END);
  // A power cut may have torn the last line.
  char last_byte = '\n';
  if (size > 0 && ::pread(file->get(), &last_byte, 1, size - 1) == 1 && last_byte != '\n') {
    lines.insert(0, "\n");
  }
  Status status = write_all(file->get(), lines, path.native());
  if (status.is_ok() && ::fdatasync(file->get()) != 0) {
    status = make_system_error(errno, "sync " + path.native());
  }
  if (!status.is_ok()) std::ignore = ::ftruncate(file->get(), size);  // The retry repeats them.
  return status.is_ok() && size == 0 ? sync_directory(path.parent_path()) : status;
}

}  // namespace

struct AuditFile::Writer {
  const std::filesystem::path directory;
  const std::string node_name;
  Mutex mutex;
  std::condition_variable state_changed;
  std::vector<wire::AuditRecord> queue
      ABSL_GUARDED_BY(mutex);  // A record stays until it is durable.
  Status failure ABSL_GUARDED_BY(mutex);
  bool is_stopping ABSL_GUARDED_BY(mutex) = false;

  void run_thread() {
    Cursor cursor = load_cursor(directory / "audit.cursor");
    MutexLock lock(mutex);
    while (true) {
      while (!is_stopping && queue.empty()) state_changed.wait(lock.get_native_lock());
      if (queue.empty()) return;
      const std::vector<wire::AuditRecord> records = queue;
      lock.unlock();
      Status status = write_records(records, cursor);
      lock.lock();
      failure = std::move(status);
      if (failure.is_ok()) queue.erase(queue.begin(), queue.begin() + std::ssize(records));
      state_changed.notify_all();
      const auto should_stop = [this]()
                                   ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) { return is_stopping; };
      if (!failure.is_ok() &&
          state_changed.wait_for(lock.get_native_lock(), kRetryDelay, should_stop))
        return;
    }
  }

  Status write_records(const std::vector<wire::AuditRecord>& records, Cursor& cursor) const {
    Cursor next = cursor;
    std::string lines;
    for (const wire::AuditRecord& record : records) {
      if (record.sequence() != 0) {
        if (record.sequence() <= next.sequence && record.unix_ms() <= next.max_unix_ms) continue;
        next = {record.sequence(), std::max(next.max_unix_ms, record.unix_ms())};
      }
      lines += format_audit_line(record, node_name);
    }
    if (lines.empty()) return {};
    RETURN_IF_ERROR(append_durably(directory / "audit.log", std::move(lines)));
    // After a failure, a restart only repeats lines.
    if (std::exchange(cursor, next) != next) {
      std::ignore = replace_file(directory / "audit.cursor",
                                 fmt::format("{} {}", next.sequence, next.max_unix_ms), kFileMode);
    }
    return {};
  }
};

AuditFile::AuditFile(const std::filesystem::path& directory, std::string node_name)
    : writer_(new Writer{directory, std::move(node_name)}) {}

AuditFile::~AuditFile() {
  MutexLock lock(writer_->mutex);
  writer_->is_stopping = true;
  writer_->state_changed.notify_all();
  const auto is_done = [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(writer_->mutex) {
    return writer_->queue.empty() || !writer_->failure.is_ok();
  };
  writer_->state_changed.wait_for(lock.get_native_lock(), kExitTimeout, is_done);
}

Status AuditFile::start_thread() {
  Thread thread;
  RETURN_IF_ERROR(thread.start([writer = writer_] { writer->run_thread(); }));
  thread.detach();
  return {};
}

void AuditFile::write_record(wire::AuditRecord record) {
  const MutexLock lock(writer_->mutex);
  if (writer_->queue.size() < kMaxQueuedCount) writer_->queue.push_back(std::move(record));
  writer_->state_changed.notify_all();
}

Status AuditFile::get_failure() const {
  const MutexLock lock(writer_->mutex);
  return writer_->failure;
}

}  // namespace epochstore::cli
