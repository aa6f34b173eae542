#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "benchmarks/checkpoint/backend.h"

namespace epochstore::bench {

// Sums the ReadCounters of all processes, and counts each thread of an agent once.
class ReadCounterSums {
 public:
  void add_arrival(const Arrival& arrival);
  const std::map<std::string, double>& get_values() const { return values_; }

 private:
  std::set<uint64_t> scheduler_ids_;
  std::map<std::string, double> values_;
};

// Shows whether a restart lost its time everywhere, or at a few processes, hosts or servers.
class RestartProfile {
 public:
  explicit RestartProfile(uint32_t host_count) : hosts_(host_count) {}

  void add_process(const Arrival& arrival);
  // The arguments enclose the restart.
  Json summarize(const Usage& before, const Usage& after) const;

  ReadCounterSums initial_counters;
  ReadCounterSums final_counters;

 private:
  // One value per process.
  struct Durations {
    std::vector<double> open_seconds;
    std::vector<double> total_seconds;
  };

  Json list_slowest_hosts() const;

  Durations processes_;
  std::vector<Durations> hosts_;
};

Json summarize_restart_usage(double client_cpu_seconds, const RoleUsage& before,
                             const RoleUsage& after);

}  // namespace epochstore::bench
