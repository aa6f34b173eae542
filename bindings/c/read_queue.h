#pragma once

#include <condition_variable>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "common/mutex.h"
#include "epochstore/reader.h"

namespace epochstore::c_api {

// The reads of epochstore_queue_read(). A read stays queued until it has filled its destination, or
// its thread has seen it fail and queues another. Thread-safe.
class ReadQueue {
 public:
  void add_read(ArrayRead read);
  // Makes the reads of all threads. It skips those that their own thread is making, or has seen
  // fail, after which it may have freed their destinations.
  Status run_reads(const Snapshot& snapshot);
  // Fails, once, if there are reads that run_reads() has not attempted.
  Status check_all_attempted();

 private:
  struct ThreadReads {
    std::vector<ArrayRead> reads;
    size_t unattempted_count = 0;
    bool has_seen_failure = false;
    std::optional<std::thread::id> running_thread;
  };

  bool has_foreign_run() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // `read_counts` has the number of each thread's reads that the run has taken.
  void end_run(const std::map<std::thread::id, size_t>& read_counts, bool has_succeeded);

  Mutex mutex_;
  std::condition_variable run_ended_;
  std::map<std::thread::id, ThreadReads> queued_reads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace epochstore::c_api
