#include "runtime/thread_pool.h"

namespace epochstore {

ThreadPool::~ThreadPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  has_work_.notify_all();
  threads_.clear();
}

void ThreadPool::submit_job(Callback<> job) {
  std::unique_lock lock(mutex_);
  if (!is_stopping_ && jobs_.size() >= idle_thread_count_ && threads_.size() < max_thread_count_) {
    if (!threads_.emplace_back().start([this] { run_jobs(); }).is_ok()) threads_.pop_back();
    if (threads_.empty()) {
      lock.unlock();
      return job();
    }
  }
  jobs_.push_back(std::move(job));
  has_work_.notify_one();
}

void ThreadPool::run_jobs() {
  std::unique_lock lock(mutex_);
  while (true) {
    ++idle_thread_count_;
    has_work_.wait(lock, [this] { return is_stopping_ || !jobs_.empty(); });
    --idle_thread_count_;
    if (jobs_.empty()) return;
    Callback<> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
  }
}

}  // namespace epochstore
