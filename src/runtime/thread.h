#pragma once

#include <pthread.h>

#include <optional>

#include "common/task.h"
#include "epochstore/status.h"

namespace epochstore {

// A thread that can run inside any application. Unlike std::thread, it blocks all signals, whose
// handlers expect the application's threads, and its usable stack depends neither on `ulimit -s`
// nor on the application's thread-local data. Destruction joins it.
class Thread {
 public:
  Thread() = default;
  Thread(const Thread&) = delete;
  Thread& operator=(const Thread&) = delete;
  ~Thread();

  // Fails with kIoError at a limit on processes or address space, and can then be called again.
  Status start(Callback<> body);
  bool is_started() const { return handle_.has_value(); }
  // Lets the thread outlive this object.
  void detach();

 private:
  std::optional<pthread_t> handle_;
};

}  // namespace epochstore
