#pragma once

#include <semaphore.h>

#include <deque>

#include "common/mutex.h"
#include "runtime/thread.h"

namespace epochstore {

// Runs blocking system calls and long copies off the event loop. Threads start on demand, since a
// machine may host a thousand nodes. Destruction finishes the queued jobs. Thread-safe.
class ThreadPool {
 public:
  explicit ThreadPool(size_t max_thread_count);
  ~ThreadPool();

  // Runs `job` on the calling thread if the pool has no thread and cannot start one.
  void submit_job(Callback<> job);

 private:
  // Returns false, and leaves `job`, if there is no thread.
  bool try_queue_job(Callback<>& job);
  // Returns an empty job once the pool has stopped.
  Callback<> wait_for_job();
  void run_jobs();

  const size_t max_thread_count_;
  Mutex mutex_;
  // Posted once per job, and once per thread at the end. A std::condition_variable_any holds a
  // mutex while it notifies, for which the woken thread then waits.
  sem_t has_work_{};
  std::deque<Callback<>> jobs_ ABSL_GUARDED_BY(mutex_);
  size_t idle_thread_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool is_stopping_ ABSL_GUARDED_BY(mutex_) = false;
  std::deque<Thread> threads_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace epochstore
