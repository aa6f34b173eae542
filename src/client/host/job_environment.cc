#include "client/host/job_environment.h"

#include <fmt/format.h>

#include <charconv>
#include <cstdlib>
#include <ranges>
#include <utility>

#include "common/file.h"
#include "common/hash.h"

namespace epochstore::client {
namespace {

constexpr size_t kMaxCgroupFileBytes = size_t{64} << 10;

// Returns 0 unless `text` starts with a number.
uint32_t parse_leading_count(std::string_view text) {
  uint32_t count = 0;
  std::from_chars(text.begin(), text.end(), count);
  return count;
}

// Slurm puts each task below its step: .../job_41/step_0/task_3 with cgroup v1, and
// .../job_41/step_0/user/task_3 with v2.
std::string list_step_cgroups(std::string_view cgroups) {
  std::string steps;
  for (const auto range : std::views::split(cgroups, '\n')) {
    const std::string_view line(range.begin(), range.end());
    const size_t step = line.find("/step_");
    if (step != std::string_view::npos) steps += line.substr(0, line.find('/', step + 1));
  }
  return steps;
}

// `task_counts` lists all nodes of a step. For example, "32(x3),16" gives 32 tasks to nodes 0 to 2.
uint32_t find_node_task_count(std::string_view task_counts, uint32_t node_index) {
  for (const auto range : std::views::split(task_counts, ',')) {
    const std::string_view entry(range.begin(), range.end());
    const size_t repetition = entry.find('x');
    const uint32_t node_count = repetition == std::string_view::npos
                                    ? 1
                                    : parse_leading_count(entry.substr(repetition + 1));
    if (node_index < node_count) return parse_leading_count(entry);
    node_index -= node_count;
  }
  return 0;
}

// Returns the count, and this task's index.
std::pair<uint32_t, uint32_t> read_local_ranks(VariableReader read_variable) {
  const auto read_number = [&](const char* name) {
    return parse_leading_count(read_variable(name));
  };
  // These come first, because mpirun starts its ranks from one Slurm task per node.
  for (const auto& [count_name, index_name] :
       {std::pair("OMPI_COMM_WORLD_LOCAL_SIZE", "OMPI_COMM_WORLD_LOCAL_RANK"),
        {"MPI_LOCALNRANKS", "MPI_LOCALRANKID"},
        {"PALS_LOCAL_SIZE", "PALS_LOCAL_RANKID"}}) {
    if (const uint32_t count = read_number(count_name); count != 0)
      return {count, read_number(index_name)};
  }
  return {
      find_node_task_count(read_variable("SLURM_STEP_TASKS_PER_NODE"), read_number("SLURM_NODEID")),
      read_number("SLURM_LOCALID")};
}

}  // namespace

std::string_view read_environment_variable(const char* name) {
  const char* const value = std::getenv(name);
  return value != nullptr ? value : "";
}

JobEnvironment parse_job_environment(VariableReader read_variable, std::string_view cgroups) {
  std::string job = list_step_cgroups(cgroups);
  // In a container with a cgroup namespace, only the variables identify the job.
  for (const char* name :
       {"SLURM_JOB_ID", "SLURM_STEP_ID", "PBS_JOBID", "LSB_JOBID", "FLUX_JOB_ID"}) {
    const std::string_view value = read_variable(name);
    if (!value.empty()) job += fmt::format(" {}={:?}", name, value);
  }
  const Hash128 hash = compute_hash128(job.empty() ? cgroups : std::string_view(job));
  const auto [rank_count, rank] = read_local_ranks(read_variable);
  return {fmt::format("{:016x}{:016x}", hash.high, hash.low), rank_count, rank, !job.empty()};
}

JobEnvironment read_job_environment() {
  const Result<std::string> cgroups = read_whole_file("/proc/self/cgroup", kMaxCgroupFileBytes);
  return parse_job_environment(read_environment_variable, cgroups.is_ok() ? *cgroups : "");
}

}  // namespace epochstore::client
