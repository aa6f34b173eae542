#pragma once

#include <absl/base/thread_annotations.h>

#include <mutex>

// Clang checks ABSL_GUARDED_BY and ABSL_EXCLUSIVE_LOCKS_REQUIRED in every file that uses a Mutex.
#ifdef __clang__
#pragma clang diagnostic error "-Wthread-safety"
#endif

namespace epochstore {

// A std::mutex with the annotations that libstdc++ lacks. A std::condition_variable_any can wait
// on it.
class ABSL_LOCKABLE Mutex {
 public:
  void lock() ABSL_EXCLUSIVE_LOCK_FUNCTION() { mutex_.lock(); }
  void unlock() ABSL_UNLOCK_FUNCTION() { mutex_.unlock(); }

 private:
  std::mutex mutex_;
};

class ABSL_SCOPED_LOCKABLE MutexLock {
 public:
  explicit MutexLock(Mutex& mutex) ABSL_EXCLUSIVE_LOCK_FUNCTION(mutex) : mutex_(mutex) {
    mutex_.lock();
  }
  MutexLock(const MutexLock&) = delete;
  MutexLock& operator=(const MutexLock&) = delete;
  ~MutexLock() ABSL_UNLOCK_FUNCTION() { mutex_.unlock(); }

 private:
  Mutex& mutex_;
};

}  // namespace epochstore
