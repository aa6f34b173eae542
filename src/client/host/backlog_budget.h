#pragma once

#include <filesystem>
#include <memory>

#include "client/host/job_environment.h"
#include "epochstore/status.h"
#include "runtime/runtime.h"

namespace epochstore::client {

// Decides how much memory a Backlog may hold. The simulator substitutes it.
class BacklogBudget {
 public:
  virtual ~BacklogBudget() = default;

  // Returns whether the backlog, which has `byte_count`, may map `added_bytes` more.
  virtual bool try_reserve(size_t byte_count, size_t added_bytes) = 0;
  // Records that the backlog has `byte_count`. Returns the delay of the next call, or an error if
  // the application needs that memory.
  virtual Result<Duration> check_pressure(size_t byte_count) = 0;
  // Tells the job's other processes how far this one is below its peak usage, even if it needs no
  // backlog itself. Only this call can overlap with others.
  virtual void publish_peak_margin() {}
};

// The backlogs of a job step on this host get half of what its processes leave available at their
// peak usage (journal/design/backlog.md). `root` is that of MemoryProbe.
std::unique_ptr<BacklogBudget> create_backlog_budget(JobEnvironment job,
                                                     std::filesystem::path root = "/");

}  // namespace epochstore::client
