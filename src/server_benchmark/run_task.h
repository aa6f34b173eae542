#pragma once

#include <optional>

#include "common/error.h"
#include "runtime/system_runtime.h"

namespace epochstore::server_benchmark {

// Runs the loop on the calling thread until `task` has ended. T is Status or a Result.
template <typename T>
T run_task(SystemRuntime& runtime, Task<T> task) {
  std::optional<T> result;
  TaskScope tasks;
  tasks.spawn(std::move(task), [&](T value) {
    result.emplace(std::move(value));
    runtime.stop();
  });
  RETURN_IF_ERROR(runtime.run());
  return std::move(result).value();
}

}  // namespace epochstore::server_benchmark
