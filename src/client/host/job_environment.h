#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <string>
#include <string_view>

// What the scheduler and the MPI launcher tell a process about its job.
namespace epochstore::client {

struct JobEnvironment {
  // A hash that is equal for the tasks of one job step, and differs between steps and jobs.
  std::string job_key;
  uint32_t local_rank_count = 0;  // The job step's tasks on this host; 0 if unknown.
  uint32_t local_rank = 0;        // This task's index among them.
  bool has_scheduler = false;     // A batch scheduler has started the job.
};

// Returns an empty value for a variable that is not set.
using VariableReader = absl::FunctionRef<std::string_view(const char* /*name*/)>;

std::string_view read_environment_variable(const char* name);
// `cgroups` is the text of /proc/self/cgroup.
JobEnvironment parse_job_environment(VariableReader read_variable, std::string_view cgroups);
JobEnvironment read_job_environment();

}  // namespace epochstore::client
