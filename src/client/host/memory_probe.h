#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace epochstore::client {

// `root` contains proc/ and sys/ in this file.

struct ProcessUsage {
  uint64_t resident_bytes = 0;
  uint64_t peak_bytes = 0;
};

ProcessUsage read_process_usage(const std::filesystem::path& root);
// Lowers `peak_bytes` to `resident_bytes`, if the kernel allows that.
void reset_peak_usage(const std::filesystem::path& root);

// Reads how much memory this process may still take. Thread-safe.
class MemoryProbe {
 public:
  // A scheduler can enforce a limit without a cgroup, so with
  // `has_scheduler`, memory is available only within a visible limit.
  explicit MemoryProbe(std::filesystem::path root, bool has_scheduler = false);

  // The least that the host and each of the process's cgroups can supply, if they drop their page
  // cache. Returns 0 under a limit that cannot be measured this way.
  uint64_t read_available_bytes() const;

 private:
  struct CgroupFiles;
  struct Cgroup {
    std::filesystem::path directory;
    const CgroupFiles* files = nullptr;
  };

  static uint64_t read_limit(const Cgroup& cgroup);

  const std::filesystem::path root_;
  std::vector<Cgroup> cgroups_;  // Those with a limit.
  bool has_unmeasured_limit_ = false;
};

}  // namespace epochstore::client
