#include "client/host/memory_probe.h"

#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <ranges>

#include "client/host/job_environment.h"
#include "common/buffer.h"
#include "common/file.h"

namespace epochstore::client {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFileBytes = size_t{64} << 10;
// Version 1 reports a missing limit as a number above this.
constexpr uint64_t kMaxLimitBytes = uint64_t{1} << 60;
constexpr uint64_t kStrictOvercommitMode = 2;

// The result starts with a line feed, so that each line follows one.
std::string read_lines(const fs::path& path) {
  const Result<std::string> text = read_whole_file(path, kMaxFileBytes);
  return text.is_ok() ? "\n" + *text : "";
}

// Returns the number after `prefix` and any white space.
std::optional<uint64_t> find_number(std::string_view lines, std::string_view prefix = "\n") {
  const size_t position = lines.find(prefix);
  if (position == std::string_view::npos) return std::nullopt;
  lines.remove_prefix(
      std::min(lines.find_first_not_of(" \t", position + prefix.size()), lines.size()));
  uint64_t number = 0;
  if (std::from_chars(lines.begin(), lines.end(), number).ec != std::errc()) return std::nullopt;
  return number;
}

bool has_resource_limit(decltype(RLIMIT_AS) resource) {
  rlimit limit{};
  return ::getrlimit(resource, &limit) != 0 || limit.rlim_cur != RLIM_INFINITY;
}

}  // namespace

struct MemoryProbe::CgroupFiles {
  std::array<const char*, 2> limit_names;
  const char* usage_name;
  std::array<const char*, 2> cache_prefixes;  // In memory.stat. Shared memory is on neither list.
};

MemoryProbe::MemoryProbe(fs::path root) : root_(std::move(root)) {
  static constexpr CgroupFiles kVersion1{{"memory.limit_in_bytes", "memory.memsw.limit_in_bytes"},
                                         "memory.usage_in_bytes",
                                         {"\ntotal_inactive_file ", "\ntotal_active_file "}};
  static constexpr CgroupFiles kVersion2{
      {"memory.max", "memory.high"}, "memory.current", {"\ninactive_file ", "\nactive_file "}};
  const std::string lines = read_lines(root_ / "proc/self/cgroup");
  for (const auto range : std::views::split(lines, '\n')) {
    const std::string_view line(range.begin(), range.end());
    const std::string_view path = line.substr(line.find('/') + 1);
    if (line.starts_with("0::/")) add_limited_cgroups(root_ / "sys/fs/cgroup", path, kVersion2);
    // Controllers that share a hierarchy are separated by commas, as in its mount point's name.
    const std::string_view fields = line.substr(line.find(':') + 1);
    const std::string controllers(fields.substr(0, fields.find(':')));
    if (("," + controllers + ",").find(",memory,") != std::string::npos) {
      add_limited_cgroups(root_ / "sys/fs/cgroup" / controllers, path, kVersion1);
    }
  }
  // Slurm may enforce a request by polling, or by a cgroup that a container hides.
  const bool has_hidden_limit =
      cgroups_.empty() && (!read_environment_variable("SLURM_MEM_PER_NODE").empty() ||
                           !read_environment_variable("SLURM_MEM_PER_CPU").empty() ||
                           !read_environment_variable("SLURM_MEM_PER_GPU").empty());
  // The other limits make an allocation fail at once, before any poll could free memory.
  has_unmeasured_limit_ =
      has_hidden_limit || has_resource_limit(RLIMIT_AS) || has_resource_limit(RLIMIT_DATA) ||
      find_number(read_lines(root_ / "proc/sys/vm/overcommit_memory")) == kStrictOvercommitMode;
}

// A container may have mounted its own cgroup at `mount`, so a directory of `path` can be missing.
void MemoryProbe::add_limited_cgroups(const fs::path& mount, fs::path path,
                                      const CgroupFiles& files) {
  for (;; path = path.parent_path()) {
    if (const Cgroup cgroup{mount / path, &files}; read_limit(cgroup) < kMaxLimitBytes) {
      cgroups_.push_back(cgroup);
    }
    if (!path.has_relative_path()) return;
  }
}

uint64_t MemoryProbe::read_limit(const Cgroup& cgroup) {
  uint64_t limit = UINT64_MAX;
  for (const char* const name : cgroup.files->limit_names) {
    limit = std::min(limit, find_number(read_lines(cgroup.directory / name)).value_or(UINT64_MAX));
  }
  return limit;
}

uint64_t MemoryProbe::read_available_bytes() const {
  if (has_unmeasured_limit_) return 0;
  uint64_t available_bytes =
      find_number(read_lines(root_ / "proc/meminfo"), "\nMemAvailable:").value_or(0) * 1024;
  for (const Cgroup& cgroup : cgroups_) {
    const uint64_t limit = read_limit(cgroup);
    uint64_t used_bytes =
        find_number(read_lines(cgroup.directory / cgroup.files->usage_name)).value_or(limit);
    // Reading memory.stat takes a lock that all processes of the host share.
    if (subtract_saturating(limit, used_bytes) >= available_bytes) continue;
    const std::string statistics = read_lines(cgroup.directory / "memory.stat");
    for (const char* const prefix : cgroup.files->cache_prefixes) {
      used_bytes = subtract_saturating(used_bytes, find_number(statistics, prefix).value_or(0));
    }
    available_bytes = std::min(available_bytes, subtract_saturating(limit, used_bytes));
  }
  return available_bytes;
}

MemoryProbe::ProcessUsage MemoryProbe::read_process_usage() const {
  const std::string lines = read_lines(root_ / "proc/self/status");
  return {find_number(lines, "\nVmRSS:").value_or(0) * 1024,
          find_number(lines, "\nVmHWM:").value_or(0) * 1024};
}

}  // namespace epochstore::client
