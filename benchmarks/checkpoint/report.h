#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "benchmarks/checkpoint/backend.h"

namespace epochstore::bench {

struct HostMeasurement {
  double acknowledgement_seconds = 0;  // The last one, from the start of the attempt.
  uint64_t user_bytes = 0;
};

// Times are relative to the start of the first checkpoint.
struct StepMeasurement {
  EpochNumber epoch = 0;
  double start_time = 0;
  double end_time = 0;
  double join_seconds = 0;
  double blocked_seconds = 0;
  double commit_seconds = 0;
  uint64_t user_bytes = 0;
  uint32_t min_copy_count = 0;
  std::map<uint32_t, HostMeasurement> hosts;  // By host index.

  double get_seconds() const { return end_time - start_time; }
};

struct UsageSample {
  double time = 0;
  double written_bytes = 0;
  double used_bytes = 0;
  std::map<uint32_t, RoleUsage> by_server;
};

struct Measurements {
  double start_time = 0;  // Of the first checkpoint. The times in `reads` are absolute.
  std::vector<StepMeasurement> steps;
  std::vector<std::string> abort_reasons;  // One per aborted attempt.
  Arrival reads;                           // Merged over all workers and phases.
  std::vector<UsageSample> timeline;       // Starts with `initial_usage`.

  std::optional<double> link_roofline_bytes_per_second;  // User bytes.
  std::optional<double> connect_seconds;
  std::optional<double> launch_seconds;

  std::optional<Usage> launch_usage;      // Before the workers connect.
  Usage initial_usage;                    // Before the first checkpoint.
  std::optional<Usage> checkpoint_usage;  // After the last commit, or an earlier error.
  std::optional<Usage> idle_usage;        // Once aggregation is idle.
  double idle_time = 0;                   // When it became idle.
  std::optional<double> idle_read_time;   // When the readers resumed.
  uint64_t retained_bytes = 0;
  double writer_cpu_seconds = 0;
  uint64_t client_peak_resident_bytes = 0;

  std::optional<double> restart_seconds;
  uint64_t restart_bytes = 0;  // Excludes fill values.
  Json details = Json::object();
};

// Returns the value below which `fraction` of `values` lie, by the nearest-rank method.
std::optional<double> find_percentile(std::vector<double> values, double fraction);

// Returns the median, minimum and maximum, which are null without values.
Json summarize_values(const std::vector<double>& values);
// README.md defines the fields. Those that a failed run did not measure are null or absent.
Json build_report(const CheckpointOptions& options, const Measurements& measurements);
// Prints `report` as JSON, or its scalar fields as aligned text.
void print_report(const Json& report, bool as_json);
// Prints the main figures of a result of build_report(), with units, and its violations.
void print_summary(const Json& report);

}  // namespace epochstore::bench
