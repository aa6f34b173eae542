#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <memory>
#include <mutex>
#include <string>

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
  void drain_queue(std::unique_lock<std::mutex>& lock);
  void run_thread();

  const int descriptor_;
  std::atomic<bool> is_flushed_ = true;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable has_lines_;
  std::deque<std::string> lines_;
  size_t queued_bytes_ = 0;
  size_t dropped_line_count_ = 0;
  bool has_thread_ = false;
};

}  // namespace epochstore
