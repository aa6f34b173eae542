#pragma once

#include <map>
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
  // Makes the reads of all threads. It skips those that another thread has seen fail, since that
  // thread may have freed their destinations.
  Status run_reads(const Snapshot& snapshot);
  // Fails, once, if there are reads that run_reads() has not attempted.
  Status check_all_attempted();

 private:
  struct ThreadReads {
    std::vector<ArrayRead> reads;
    size_t unattempted_count = 0;
    bool has_seen_failure = false;
  };

  // A thread whose reads another one is making must wait for their outcome.
  Mutex run_mutex_;
  Mutex mutex_;
  std::map<std::thread::id, ThreadReads> queued_reads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace epochstore::c_api
