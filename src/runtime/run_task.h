#pragma once

#include <optional>

#include "common/error.h"
#include "runtime/system_runtime.h"

namespace epochstore {

// Runs the loop on the calling thread until `task` has ended. T is Status or a Result, and is
// kInterrupted if something else stops the loop.
template <typename T>
T run_task(SystemRuntime& runtime, Task<T> task) {
  std::optional<T> result;
  TaskScope tasks;
  tasks.spawn(std::move(task), [&](T value) {
    result.emplace(std::move(value));
    runtime.stop();
  });
  RETURN_IF_ERROR(runtime.run());
  if (!result) return Status(ErrorCode::kInterrupted, "the event loop was stopped");
  return *std::move(result);
}

}  // namespace epochstore
