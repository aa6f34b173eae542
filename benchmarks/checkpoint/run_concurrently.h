#pragma once

#include <functional>
#include <future>
#include <vector>

#include "benchmarks/checkpoint/clock.h"
#include "common/error.h"

namespace epochstore::bench {

// Runs task(0) to task(count - 1) on a thread each, and returns the elapsed seconds.
inline Result<double> run_concurrently(size_t count, const std::function<Status(size_t)>& task) {
  const double start_time = get_time();
  std::vector<std::future<Status>> statuses;
  statuses.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    statuses.push_back(std::async(std::launch::async, task, index));
  }
  for (std::future<Status>& status : statuses) RETURN_IF_ERROR(status.get());
  return get_time() - start_time;
}

}  // namespace epochstore::bench
