#include "runtime/log_writer.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <tuple>
#include <utility>

#include "runtime/thread.h"

namespace epochstore {
namespace {

constexpr auto kThreadIdleTimeout = std::chrono::seconds(1);
constexpr int kFlushPollCount = 2000;
constexpr int kFlushPollIntervalMs = 1;

// A signal handler can reach these only through globals.
std::atomic<const LogWriter*> crash_writer;
std::array<struct sigaction, NSIG> previous_actions;

void handle_crash(int signal_number, siginfo_t* info, void* /*context*/) {
  const int saved_errno = errno;
  crash_writer.load()->flush_lines();
  sigaction(signal_number, &previous_actions[static_cast<size_t>(signal_number)], nullptr);
  // A fault recurs after the return, but a signal that a process sent does not.
  if (info->si_code <= 0) std::ignore = raise(signal_number);
  errno = saved_errno;
}

void install_crash_handlers(const LogWriter& writer) {
  crash_writer = &writer;
  struct sigaction action{};
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  action.sa_sigaction = handle_crash;
  for (const int signal_number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV}) {
    sigaction(signal_number, &action, &previous_actions[static_cast<size_t>(signal_number)]);
  }
}

}  // namespace

LogWriter& LogWriter::get_standard_error_writer() {
  // Never destroyed, since a crash can follow the static destructors.
  static const auto* const instance = [] {
    const auto* const writer = new std::shared_ptr(std::make_shared<LogWriter>(STDERR_FILENO));
    install_crash_handlers(**writer);
    return writer;
  }();
  return **instance;
}

void LogWriter::write_line(std::string line) {
  MutexLock lock(mutex_);
  if (dropped_line_count_ != 0 || queued_bytes_ >= kMaxQueuedBytes) {
    ++dropped_line_count_;
    return;
  }
  queued_bytes_ += line.size();
  lines_.push_back(std::move(line));
  is_flushed_ = false;
  if (std::exchange(has_thread_, true)) return has_lines_.notify_one();
  // A thread that is blocked in write() could not be joined.
  if (Thread thread; thread.start([self = shared_from_this()] { self->run_thread(); }).is_ok()) {
    return thread.detach();
  }
  drain_queue(lock.get_native_lock());
  has_thread_ = false;
}

void LogWriter::flush_lines() const {
  for (int count = 0; count < kFlushPollCount && !is_flushed_; ++count) {
    poll(nullptr, 0, kFlushPollIntervalMs);
  }
}

void LogWriter::drain_queue(std::unique_lock<std::mutex>& lock) {
  while (!lines_.empty() || dropped_line_count_ != 0) {
    std::string line;
    if (lines_.empty()) {
      line = fmt::format("epochstore: dropped {} log lines, because their sink was blocked\n",
                         std::exchange(dropped_line_count_, 0));
    } else {
      line = std::move(lines_.front());
      lines_.pop_front();
      queued_bytes_ -= line.size();
    }
    lock.unlock();
    // One call per line keeps it whole in a shared pipe. A full log disk must not stop the node.
    std::ignore = write(descriptor_, line.data(), line.size());
    lock.lock();
  }
  is_flushed_ = true;
}

void LogWriter::run_thread() {
  MutexLock lock(mutex_);
  const auto has_line = [this]() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return !lines_.empty(); };
  while (has_lines_.wait_for(lock.get_native_lock(), kThreadIdleTimeout, has_line)) {
    drain_queue(lock.get_native_lock());
  }
  has_thread_ = false;
}

}  // namespace epochstore
