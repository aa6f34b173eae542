#include "runtime/thread_pool.h"

namespace epochstore {

ThreadPool::ThreadPool(size_t max_thread_count) : max_thread_count_(max_thread_count) {
  sem_init(&has_work_, /*pshared=*/0, /*value=*/0);
}

ThreadPool::~ThreadPool() {
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
  }
  for (size_t count = threads_.size(); count != 0; --count) sem_post(&has_work_);
  threads_.clear();
  sem_destroy(&has_work_);
}

void ThreadPool::submit_job(Callback<> job) {
  if (!try_queue_job(job)) return job();
  sem_post(&has_work_);
}

bool ThreadPool::try_queue_job(Callback<>& job) {
  const MutexLock lock(mutex_);
  if (!is_stopping_ && jobs_.size() >= idle_thread_count_ && threads_.size() < max_thread_count_) {
    if (!threads_.emplace_back().start([this] { run_jobs(); }).is_ok()) threads_.pop_back();
    if (threads_.empty()) return false;
  }
  jobs_.push_back(std::move(job));
  return true;
}

Callback<> ThreadPool::wait_for_job() {
  {
    const MutexLock lock(mutex_);
    ++idle_thread_count_;
  }
  while (sem_wait(&has_work_) != 0) continue;  // After a signal.
  const MutexLock lock(mutex_);
  --idle_thread_count_;
  if (jobs_.empty()) return nullptr;
  Callback<> job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

void ThreadPool::run_jobs() {
  while (Callback<> job = wait_for_job()) job();
}

}  // namespace epochstore
