#pragma once

#include <condition_variable>
#include <memory>
#include <mutex>
#include <vector>

#include "benchmarks/checkpoint/backend.h"
#include "common/file.h"

namespace epochstore::bench {

// The attempts and commits that the driver has announced. Thread-safe.
class Progress {
 public:
  void apply_release(const Release& release);

  std::vector<Commit> list_commits() const;
  uint32_t get_commit_count() const;
  // Epoch 0 before the first commit.
  Commit get_last_commit() const;
  // Waits until `epoch` is announced. Fails with kCorruption if it never is, or if it aborted.
  Result<std::vector<EpochNumber>> get_history(EpochNumber epoch, double timeout_seconds) const;

 private:
  mutable std::mutex mutex_;
  mutable std::condition_variable changed_;
  std::vector<Commit> commits_;
  EpochNumber attempt_epoch_ = 0;
};

struct WorkerContext {
  const CheckpointOptions& options;
  const Backend& backend;
  const ScopedDescriptor& socket;
  uint32_t process_index = 0;   // Among the processes of the same role.
  bool is_replacement = false;  // Takes over the ranks of writer process 0.
  std::unique_ptr<Workload> workload;
  std::unique_ptr<Session> session;
  Progress progress;
};

// What a writer or a reader process does in each phase.
class WorkerRole {
 public:
  virtual ~WorkerRole() = default;
  virtual Status run_phase(const Release& release, Arrival& result) = 0;
};

std::unique_ptr<WorkerRole> create_writer_role(WorkerContext& context);
std::unique_ptr<WorkerRole> create_reader_role(WorkerContext& context);

Status send_arrival(const ScopedDescriptor& socket, Arrival arrival);
// Returns the time until which a process that starts to wait now waits for the next release.
double get_release_deadline(const CheckpointOptions& options);

struct WorkerProcess {
  uint32_t worker_index = 0;
  pid_t pid = 0;
  ScopedDescriptor socket;
};

// Forks this host's workers, and waits until they are ready for the first release. Worker n runs on
// host n % host_count. The caller must have no other thread.
Result<std::vector<WorkerProcess>> fork_workers(const CheckpointOptions& options,
                                                const Backend& backend);

}  // namespace epochstore::bench
