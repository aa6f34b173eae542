#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

namespace epochstore {

// A std::mutex with the annotations that libstdc++ lacks. Only a MutexLock locks it. With Clang, a
// violation of ABSL_GUARDED_BY or ABSL_EXCLUSIVE_LOCKS_REQUIRED is a compile error.
class ABSL_LOCKABLE Mutex {
 private:
  friend class MutexLock;

  std::mutex mutex_;
};

class ABSL_SCOPED_LOCKABLE MutexLock {
 public:
  explicit MutexLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : lock_(mutex.mutex_) {}
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;
  ~MutexLock() ABSL_UNLOCK_FUNCTION() = default;

  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { lock_.lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { lock_.unlock(); }
  // For the wait of a std::condition_variable. Its predicate needs ABSL_EXCLUSIVE_LOCKS_REQUIRED.
  std::unique_lock<std::mutex>& get_native_lock() { return lock_; }

 private:
  std::unique_lock<std::mutex> lock_;
};

}  // namespace epochstore
