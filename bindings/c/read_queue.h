#pragma once

#include <condition_variable>
#include <map>
#include <optional>
#include <set>
#include <thread>
#include <vector>

#include "common/mutex.h"
#include "epochstore/reader.h"

namespace epochstore::c_api {

// The reads of epochstore_queue_read(). A failed run drops its reads, since the program may then
// free their destinations, and no later run reports success in their place. Thread-safe.
class ReadQueue {
 public:
  void add_read(ArrayRead read);
  // Makes the reads of all threads. Only a caller with reads of its own does not wait for those
  // that another thread is making for itself.
  Status run_reads(const Snapshot& snapshot);
  // Drops the reads that no run has taken, and fails if there were any.
  Status drop_unrun_reads();

 private:
  using ThreadId = std::thread::id;
  struct ThreadState {
    std::vector<ArrayRead> reads;
    std::optional<ThreadId> running_thread;  // It has taken earlier reads of this thread.
    Status failure;                          // Of a run that had taken some.
    bool has_seen_failure = false;
    std::set<const void*> dropped_destinations;  // Those that no thread has queued again.
  };

  bool has_foreign_run() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  std::condition_variable run_ended_;
  std::map<ThreadId, ThreadState> threads_ ABSL_GUARDED_BY(mutex_);
  uint64_t next_run_id_ ABSL_GUARDED_BY(mutex_) = 0;
  std::set<uint64_t> active_run_ids_ ABSL_GUARDED_BY(mutex_);
  uint64_t failure_count_ ABSL_GUARDED_BY(mutex_) = 0;
  Status last_failure_ ABSL_GUARDED_BY(mutex_);
  bool has_queued_since_failure_ ABSL_GUARDED_BY(mutex_) = true;
};

}  // namespace epochstore::c_api
