#include "client/host/memory_probe.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <optional>
#include <ranges>

#include "common/buffer.h"
#include "common/file.h"

namespace epochstore::client {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxFileBytes = size_t{64} << 10;
// Version 1 reports a missing limit as a number above this.
constexpr uint64_t kMaxLimitBytes = uint64_t{1} << 60;
constexpr uint64_t kStrictOvercommitMode = 2;
// The kernel's constant PROC_CGROUP_INIT_INO.
constexpr std::string_view kInitialCgroupNamespace = "cgroup:[4026531835]";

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

// The process's cgroup in the hierarchy that has the memory controller.
struct MemoryCgroup {
  fs::path mount;
  fs::path path;  // Relative to the root of the process's cgroup namespace.
  bool is_version_1 = false;
};

MemoryCgroup find_memory_cgroup(const fs::path& root) {
  const std::string lines = read_lines(root / "proc/self/cgroup");
  MemoryCgroup cgroup{root / "sys/fs/cgroup"};
  for (const auto range : std::views::split(lines, '\n')) {
    const std::string_view line(range.begin(), range.end());
    const std::string_view path = line.substr(line.find('/') + 1);
    if (line.starts_with("0::/")) cgroup.path = path;
    // Controllers that share a hierarchy are separated by commas, as in its mount point's name.
    const std::string_view fields = line.substr(line.find(':') + 1);
    const std::string controllers(fields.substr(0, fields.find(':')));
    if (("," + controllers + ",").find(",memory,") != std::string::npos) {
      return {cgroup.mount / controllers, path, /*is_version_1=*/true};
    }
  }
  return cgroup;
}

bool may_have_hidden_ancestor(const fs::path& root, const MemoryCgroup& cgroup) {
  std::error_code error;
  const fs::path cgroup_namespace = fs::read_symlink(root / "proc/self/ns/cgroup", error);
  if (!error && cgroup_namespace != kInitialCgroupNamespace) return true;
  // Outside a namespace, the path is complete. It is missing unless the whole hierarchy is mounted.
  return !cgroup.path.empty() && !does_path_exist(cgroup.mount / cgroup.path);
}

}  // namespace

struct MemoryProbe::CgroupFiles {
  std::array<const char*, 2> limit_names;
  const char* usage_name;
  std::array<const char*, 2> cache_prefixes;  // In memory.stat. Shared memory is on neither list.
};

MemoryProbe::MemoryProbe(fs::path root, bool has_scheduler) : root_(std::move(root)) {
  static constexpr CgroupFiles kVersion1{{"memory.limit_in_bytes", "memory.memsw.limit_in_bytes"},
                                         "memory.usage_in_bytes",
                                         {"\ntotal_inactive_file ", "\ntotal_active_file "}};
  static constexpr CgroupFiles kVersion2{
      {"memory.max", "memory.high"}, "memory.current", {"\ninactive_file ", "\nactive_file "}};
  const MemoryCgroup own = find_memory_cgroup(root_);
  uint64_t visible_limit = kMaxLimitBytes;
  // A container may have mounted its own cgroup at `own.mount`, so a directory can be missing.
  for (fs::path path = own.path;; path = path.parent_path()) {
    const Cgroup cgroup{own.mount / path, own.is_version_1 ? &kVersion1 : &kVersion2};
    const uint64_t limit = read_limit(cgroup);
    if (limit < kMaxLimitBytes) cgroups_.push_back(cgroup);
    visible_limit = std::min(visible_limit, limit);
    if (!path.has_relative_path()) break;
  }
  // Version 1 also reports the limit of hidden ancestors, but not their usage.
  const uint64_t inherited_limit =
      find_number(read_lines(own.mount / "memory.stat"), "\nhierarchical_memory_limit ")
          .value_or(UINT64_MAX);
  const bool has_hidden_limit =
      inherited_limit < visible_limit ||
      (cgroups_.empty() && (has_scheduler || may_have_hidden_ancestor(root_, own)));
  // The other limits make an allocation fail at once, before any poll could free memory.
  has_unmeasured_limit_ =
      has_hidden_limit || has_resource_limit(RLIMIT_AS) || has_resource_limit(RLIMIT_DATA) ||
      find_number(read_lines(root_ / "proc/sys/vm/overcommit_memory")) == kStrictOvercommitMode;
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

ProcessUsage read_process_usage(const fs::path& root) {
  const std::string lines = read_lines(root / "proc/self/status");
  return {find_number(lines, "\nVmRSS:").value_or(0) * 1024,
          find_number(lines, "\nVmHWM:").value_or(0) * 1024};
}

void reset_peak_usage(const fs::path& root) {
  constexpr std::string_view kResetPeakCommand = "5";
  const auto file = open_file(root / "proc/self/clear_refs", O_WRONLY);
  if (file.is_ok()) std::ignore = write_all(file->get(), kResetPeakCommand, "clear_refs");
}

}  // namespace epochstore::client
