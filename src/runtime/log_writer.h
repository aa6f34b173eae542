#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <string>

#include "common/mutex.h"

namespace epochstore {

// Writes log lines on a thread, so that a blocked pipe, terminal or disk does not stop the event
// loop. The thread exists only while there are lines. Thread-safe; create it with make_shared().
class LogWriter : public std::enable_shared_from_this<LogWriter> {
 public:
  static constexpr size_t kMaxQueuedBytes = size_t{1} << 20;

  explicit LogWriter(int descriptor) : descriptor_(descriptor) {}

  // The first call installs signal handlers that flush the writer when the process crashes.
  static LogWriter& get_standard_error_writer();

  // Once the queue is full, lines are dropped until it is empty. Their count is then logged.
  void write_line(std::string line);
  // Waits for the queued lines, for at most two seconds. Async-signal-safe.
  void flush_lines() const;

 private:
  // Releases `lock`, which holds `mutex_`, during each write.
  void drain_queue(std::unique_lock<std::mutex>& lock) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void run_thread();

  const int descriptor_;
  std::atomic<bool> is_flushed_ = true;
  Mutex mutex_;
  std::condition_variable has_lines_;
  std::deque<std::string> lines_ ABSL_GUARDED_BY(mutex_);
  size_t queued_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t dropped_line_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool has_thread_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace epochstore
