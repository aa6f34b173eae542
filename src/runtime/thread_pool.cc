#include "runtime/thread_pool.h"

namespace epochstore {

ThreadPool::~ThreadPool() {
  {
    const MutexLock lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_all();
  threads_.clear();
}

void ThreadPool::submit_job(Callback<> job) {
  if (!try_queue_job(job)) return job();
  has_work_.notify_one();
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
  const MutexLock lock(mutex_);
  ++idle_thread_count_;
  while (!is_stopping_ && jobs_.empty()) has_work_.wait(mutex_);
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
