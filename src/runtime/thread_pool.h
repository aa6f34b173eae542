#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "runtime/thread.h"

namespace epochstore {

// Runs blocking system calls off the event loop. Threads start on demand, since a machine may host
// a thousand nodes. Destruction finishes the queued jobs. Thread-safe.
class ThreadPool {
 public:
  explicit ThreadPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  ~ThreadPool();

  // Runs `job` on the calling thread if the pool has no thread and cannot start one.
  void submit_job(Callback<> job);

 private:
  void run_jobs();

  const size_t max_thread_count_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable has_work_;
  std::deque<Callback<>> jobs_;
  size_t idle_thread_count_ = 0;
  bool is_stopping_ = false;
  std::deque<Thread> threads_;
};

}  // namespace epochstore
