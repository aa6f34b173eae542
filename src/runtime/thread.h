#pragma once

#include <pthread.h>

#include <optional>

#include "common/task.h"

namespace epochstore {

// A thread that can run inside any application. Unlike std::thread, it blocks all signals, whose
// handlers expect the application's threads, and its usable stack depends neither on `ulimit -s`
// nor on the application's thread-local data. Destruction joins it.
class Thread {
 public:
  explicit Thread(Callback<> body);
  Thread(const Thread&) = delete;
  Thread& operator=(const Thread&) = delete;
  ~Thread();

  // Lets the thread outlive this object.
  void detach();

 private:
  std::optional<pthread_t> handle_;
};

}  // namespace epochstore
