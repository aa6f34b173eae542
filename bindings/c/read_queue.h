#pragma once

#include <condition_variable>
#include <map>
#include <optional>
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
  // Makes the reads of all threads, except those that their own thread is making.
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
  };

  bool has_foreign_run() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  std::condition_variable run_ended_;
  std::map<ThreadId, ThreadState> threads_ ABSL_GUARDED_BY(mutex_);
  Status last_failure_ ABSL_GUARDED_BY(mutex_);  // Until any thread queues a read.
};

}  // namespace epochstore::c_api
