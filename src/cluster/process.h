#pragma once

#include <sys/types.h>

#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "common/file.h"

// A spawned process holds a POSIX record lock on its lock file from before exec until it exits.
// The kernel names the holder, so no stored pid can become stale.
namespace epochstore::cluster {

std::optional<pid_t> find_lock_holder(const std::filesystem::path& lock_file);

// Refers to one process through a pidfd, never to a later process with the same pid.
class ProcessHandle {
 public:
  // Fails with kNotFound if no process holds `lock_file`.
  static Result<ProcessHandle> open_lock_holder(const std::filesystem::path& lock_file);

  // Succeeds if the process has exited meanwhile.
  Status send_signal(int signal_number) const;
  bool wait_for_exit(std::chrono::steady_clock::time_point deadline) const;

 private:
  explicit ProcessHandle(ScopedDescriptor pidfd) : pidfd_(std::move(pidfd)) {}

  ScopedDescriptor pidfd_;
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
  std::mutex mutex_;
  std::condition_variable changed_;
  std::function<void()> job_;  // Guarded by mutex_.
  bool is_stopping_ = false;   // Guarded by mutex_.
  std::thread thread_;
};

}  // namespace epochstore::cluster
