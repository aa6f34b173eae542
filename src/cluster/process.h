#pragma once

#include <sys/types.h>

#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/file.h"
#include "common/mutex.h"
#include "runtime/thread.h"

// A spawned process holds a POSIX record lock on its lock file from before exec until it exits.
// The kernel names the holder, so no stored pid can become stale.
namespace epochstore::cluster {

// One byte of a file, which need not be that long.
struct LockLocation {
  std::filesystem::path path;
  off_t offset = 0;
};

std::optional<pid_t> find_lock_holder(const LockLocation& location);

// Takes a shared lock, which needs no write access. It lasts until this process closes any
// descriptor of the file.
Result<ScopedDescriptor> become_lock_holder(const LockLocation& location);

// Refers to one lock holder, never to a later process with the same pid. Uses no pidfd, which
// needs Linux 5.3.
class ProcessHandle {
 public:
  // Fails with kNotFound if no process holds the lock.
  static Result<ProcessHandle> open_lock_holder(const LockLocation& location);

  pid_t get_pid() const { return pid_; }
  // Empty if the process is exiting or has exited.
  Result<std::vector<std::string>> read_arguments() const;
  // Succeeds if the process has exited meanwhile.
  Status send_signal(int signal_number) const;
  bool wait_for_exit(std::chrono::steady_clock::time_point deadline) const;

 private:
  ProcessHandle(pid_t pid, ScopedDescriptor status_file)
      : pid_(pid), status_file_(std::move(status_file)) {}

  bool has_exited() const;

  pid_t pid_;
  ScopedDescriptor status_file_;  // /proc/PID/status, which stays bound to the original process.
};

struct SpawnRequest {
  std::vector<std::string> arguments;  // The first is the absolute path of the executable.
  std::filesystem::path lock_file;
  std::filesystem::path log_file;  // Standard output and error are appended to it.
};

// Starts processes in sessions of their own. It does so on a dedicated thread, because the kernel
// sends the parent-death signal when the spawning thread exits.
class ProcessSpawner {
 public:
  // With `kill_with_parent`, the processes die with this object or this process.
  explicit ProcessSpawner(bool kill_with_parent);
  ~ProcessSpawner();

  // Fails with kAlreadyExists if another process holds the lock file.
  Status spawn_process(const SpawnRequest& request);
  void reap_exited_children();

 private:
  void run_jobs();

  const bool kill_with_parent_;
  std::vector<pid_t> children_;
  Mutex mutex_;
  std::condition_variable changed_;
  std::function<void()> job_ ABSL_GUARDED_BY(mutex_);
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::unique_ptr<Thread> thread_ = std::make_unique<Thread>();
};

}  // namespace epochstore::cluster
