#include "client/agent/job_environment.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <fstream>
#include <ranges>
#include <utility>

#include "common/file.h"
#include "common/hash.h"

namespace epochstore::client {
namespace {

constexpr size_t kMaxCgroupFileBytes = size_t{64} << 10;
// The low bits of a launcher id.
constexpr uint32_t kIdFromName = 1;
constexpr uint32_t kIdFromAddress = 2;
constexpr uint32_t kIdKindMask = 3;
constexpr uint32_t kIdKindBitCount = 2;
// An id of both kinds has only this many bits of each hash: the name's, then the address's.
constexpr uint32_t kShortHashBitCount = 15;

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

// Returns 0 if /proc shows none.
uint32_t read_parent_pid(uint32_t pid) {
  constexpr std::string_view kKey = "PPid:\t";
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kKey)) return parse_leading_count(line.substr(kKey.size()));
  }
  return 0;
}

// MPICH's mpiexec exports no name, but each host's ranks descend from a proxy whose arguments have
// its address. Asking that proxy over PMI_FD would use up the connection that MPI_Init needs.
std::string find_mpiexec_address() {
  for (auto pid = static_cast<uint32_t>(::getppid()); pid != 0; pid = read_parent_pid(pid)) {
    std::ifstream arguments(fmt::format("/proc/{}/cmdline", pid));
    std::string argument;
    if (!std::getline(arguments, argument, '\0') || !argument.ends_with("hydra_pmi_proxy"))
      continue;
    while (std::getline(arguments, argument, '\0')) {
      if (argument == "--control-port" && std::getline(arguments, argument, '\0')) return argument;
    }
    break;
  }
  return "";
}

// The trailing number, such as a step or a port, is added to the hash, so that nearby numbers
// cannot collide in a short hash.
uint32_t make_launcher_id(std::string_view text, uint32_t kind) {
  if (text.empty()) return 0;
  constexpr size_t kMaxDigitCount = 5;
  const size_t number_offset = std::max(text.find_last_not_of("0123456789") + 1,
                                        text.size() - std::min(text.size(), kMaxDigitCount));
  const auto hash = static_cast<uint32_t>(compute_hash64(text.substr(0, number_offset)));
  return (hash + parse_leading_count(text.substr(number_offset))) << kIdKindBitCount | kind;
}

uint32_t get_short_hash(uint32_t id, uint32_t kind) {
  const bool is_upper = kind == kIdFromAddress && (id & kIdFromName) != 0;
  return (id >> (kIdKindBitCount + (is_upper ? kShortHashBitCount : 0))) %
         (1U << kShortHashBitCount);
}

uint32_t combine_launcher_ids(uint32_t name_id, uint32_t address_id) {
  if (name_id == 0 || address_id == 0) return name_id | address_id;
  const uint32_t hashes = get_short_hash(address_id, kIdFromAddress) << kShortHashBitCount |
                          get_short_hash(name_id, kIdFromName);
  return hashes << kIdKindBitCount | kIdFromName | kIdFromAddress;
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
  return {fmt::format("{:016x}{:016x}", hash.high, hash.low), rank_count, rank};
}

JobEnvironment read_job_environment() {
  const Result<std::string> cgroups = read_whole_file("/proc/self/cgroup", kMaxCgroupFileBytes);
  return parse_job_environment(read_environment_variable, cgroups.is_ok() ? *cgroups : "");
}

uint32_t find_launcher_id(VariableReader read_variable, uint32_t rank, uint32_t rank_count) {
  const auto has_rank = [&](const char* rank_name, const char* count_name) {
    return read_variable(rank_name) == std::to_string(rank) &&
           read_variable(count_name) == std::to_string(rank_count);
  };
  if (has_rank("OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE")) {
    return make_launcher_id(read_variable("PMIX_NAMESPACE"), kIdFromName);
  }
  const std::string step =
      has_rank("SLURM_PROCID", "SLURM_STEP_NUM_TASKS")
          ? fmt::format("{}.{}", read_variable("SLURM_JOB_ID"), read_variable("SLURM_STEP_ID"))
          : "";
  const std::string address = has_rank("PMI_RANK", "PMI_SIZE") ? find_mpiexec_address() : "";
  return combine_launcher_ids(make_launcher_id(step, kIdFromName),
                              make_launcher_id(address, kIdFromAddress));
}

// Under MPICH, Slurm's task numbers may equal only some of the ranks, so only the kinds that both
// ids have are compared.
bool are_launchers_distinct(uint32_t first_id, uint32_t second_id) {
  if ((first_id & kIdKindMask) == (second_id & kIdKindMask)) return first_id != second_id;
  const uint32_t kind = first_id & second_id & kIdKindMask;
  return kind != 0 && get_short_hash(first_id, kind) != get_short_hash(second_id, kind);
}

}  // namespace epochstore::client
