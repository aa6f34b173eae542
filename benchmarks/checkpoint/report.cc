#include "benchmarks/checkpoint/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "benchmarks/checkpoint/checkpoint_profile.h"
#include "cli/output.h"

namespace epochstore::bench {
namespace {

constexpr double kBytesPerGigabyte = 1e9;

struct Interval {
  double start_time = 0;
  double end_time = 0;
};

std::vector<Interval> list_intervals(std::span<const StepMeasurement> steps) {
  std::vector<Interval> intervals;
  for (const StepMeasurement& step : steps) intervals.push_back({step.start_time, step.end_time});
  return intervals;
}

std::vector<double> list_step_seconds(std::span<const StepMeasurement> steps) {
  std::vector<double> seconds;
  for (const StepMeasurement& step : steps) seconds.push_back(step.get_seconds());
  return seconds;
}

std::optional<double> find_median_seconds(std::span<const StepMeasurement> steps) {
  return find_percentile(list_step_seconds(steps), 0.5);
}

Json convert_to_json(std::optional<double> value) { return value ? Json(*value) : Json(); }

double sum_user_bytes(const Measurements& measurements) {
  uint64_t byte_count = 0;
  for (const StepMeasurement& step : measurements.steps) byte_count += step.user_bytes;
  return static_cast<double>(byte_count);
}

void add_checkpoint_fields(Json& report, const Measurements& measurements) {
  std::vector<double> checkpoint_seconds;
  std::vector<double> commit_seconds;
  std::vector<double> commit_gaps;
  double total_seconds = 0;
  double blocked_seconds = 0;
  uint32_t min_copy_count = measurements.steps.empty() ? 0 : UINT32_MAX;
  const StepMeasurement* previous = nullptr;
  for (const StepMeasurement& step : measurements.steps) {
    checkpoint_seconds.push_back(step.get_seconds());
    commit_seconds.push_back(step.commit_seconds);
    if (previous != nullptr) commit_gaps.push_back(step.end_time - previous->end_time);
    total_seconds += step.get_seconds();
    blocked_seconds = std::max(blocked_seconds, step.blocked_seconds);
    min_copy_count = std::min(min_copy_count, step.min_copy_count);
    previous = &step;
  }
  report["total_checkpoint_seconds"] = total_seconds;
  report["committed_epoch_count"] = measurements.steps.size();
  report["aborted_epoch_count"] = measurements.abort_reasons.size();
  report["min_copy_count"] = min_copy_count;
  report["checkpoint_seconds"] = summarize_values(checkpoint_seconds);
  report["commit_seconds"] = summarize_values(commit_seconds);
  report["blocked_seconds"] = blocked_seconds;
  report["max_commit_gap_seconds"] = find_percentile(commit_gaps, 1).value_or(0);
  report["user_bytes"] = static_cast<uint64_t>(sum_user_bytes(measurements));
  report["write_bytes_per_second"] = sum_user_bytes(measurements) / total_seconds;
}

void add_launch_fields(Json& report, const Measurements& measurements) {
  report["connect_seconds"] = convert_to_json(measurements.connect_seconds);
  report["launch_seconds"] = convert_to_json(measurements.launch_seconds);
  if (!measurements.launch_usage || !measurements.checkpoint_usage) return;
  const Usage& initial = *measurements.launch_usage;
  const Usage& final = *measurements.checkpoint_usage;
  report["election_count"] =
      std::llround(final.coordinators.election_count - initial.coordinators.election_count);
  report["repaired_batch_count"] =
      std::llround(final.servers.repaired_batch_count - initial.servers.repaired_batch_count);
}

void add_link_roofline_fields(Json& report, const Measurements& measurements) {
  if (!measurements.link_roofline_bytes_per_second) return;
  const double roofline = *measurements.link_roofline_bytes_per_second;
  std::vector<double> shares;
  shares.reserve(measurements.steps.size());
  for (const StepMeasurement& step : measurements.steps) {
    shares.push_back(static_cast<double>(step.user_bytes) / step.get_seconds() / roofline);
  }
  report["link_roofline_bytes_per_second"] = roofline;
  report["link_roofline_share"] = summarize_values(shares);
}

// Returns the read latencies of each of the ascending, disjoint `intervals`. A read belongs to the
// first interval that it overlaps.
std::vector<std::vector<double>> group_read_seconds(const Measurements& measurements,
                                                    std::span<const Interval> intervals) {
  const Arrival& reads = measurements.reads;
  std::vector<std::vector<double>> seconds(intervals.size());
  for (int index = 0; index < std::min(reads.read_start_times_size(), reads.read_seconds_size());
       ++index) {
    const double start_time = reads.read_start_times(index) - measurements.start_time;
    const auto interval = std::ranges::lower_bound(intervals, start_time, {}, &Interval::end_time);
    if (interval != intervals.end() &&
        interval->start_time <= start_time + reads.read_seconds(index)) {
      seconds[interval - intervals.begin()].push_back(reads.read_seconds(index));
    }
  }
  return seconds;
}

std::vector<double> list_read_seconds(const Measurements& measurements,
                                      std::span<const Interval> intervals) {
  std::vector<double> seconds;
  for (const std::vector<double>& group : group_read_seconds(measurements, intervals)) {
    seconds.insert(seconds.end(), group.begin(), group.end());
  }
  return seconds;
}

Json summarize_reads(const Measurements& measurements, std::span<const Interval> intervals) {
  const std::vector<double> seconds = list_read_seconds(measurements, intervals);
  return {{"read_count", seconds.size()},
          {"read_median_seconds", convert_to_json(find_percentile(seconds, 0.5))},
          {"read_p99_seconds", convert_to_json(find_percentile(seconds, 0.99))},
          {"read_p999_seconds", convert_to_json(find_percentile(seconds, 0.999))},
          {"read_max_seconds", convert_to_json(find_percentile(seconds, 1))}};
}

Json summarize_steps(const Measurements& measurements, std::span<const StepMeasurement> steps) {
  Json summary = summarize_reads(measurements, list_intervals(steps));
  summary["checkpoint_seconds"] = convert_to_json(find_median_seconds(steps));
  // One run has too few samples to resolve a change of 10%, so suite.py pools those of many.
  summary["samples"] = {{"checkpoint_seconds", list_step_seconds(steps)},
                        {"read_seconds", list_read_seconds(measurements, list_intervals(steps))}};
  return summary;
}

// Compares the last five epochs with the five around epoch 5.
void add_aging_fields(Json& report, const Measurements& measurements) {
  constexpr size_t kFirstEarlyStep = 2;
  constexpr size_t kWindowStepCount = 5;
  const std::span steps(measurements.steps);
  if (steps.size() < kFirstEarlyStep + 2 * kWindowStepCount) return;
  const Json early =
      summarize_steps(measurements, steps.subspan(kFirstEarlyStep, kWindowStepCount));
  const Json late = summarize_steps(measurements, steps.last(kWindowStepCount));
  Json& aging = report["aging"] = {{"early", early}, {"late", late}};
  for (const std::string name : {"checkpoint", "read_p99"}) {
    const std::string field = name + "_seconds";
    if (early[field].is_null() || late[field].is_null()) continue;
    aging[name + "_ratio"] = late[field].get<double>() / early[field].get<double>();
  }
}

void add_read_fields(Json& report, const CheckpointOptions& options,
                     const Measurements& measurements) {
  report.update(summarize_reads(measurements, list_intervals(measurements.steps)));
  if (options.epoch_interval_seconds != 0 && !measurements.steps.empty()) {
    const Interval last_pause{measurements.steps.back().end_time,
                              measurements.idle_read_time.value_or(INFINITY)};
    report["after_last_commit"] = summarize_reads(measurements, {&last_pause, 1});
  }
  if (measurements.idle_read_time) {
    const Interval idle{*measurements.idle_read_time, INFINITY};
    report["idle"] = summarize_reads(measurements, {&idle, 1});
  }
  report["restart_seconds"] = convert_to_json(measurements.restart_seconds);
  if (!measurements.restart_seconds) return;
  report["restart_bytes_per_second"] =
      static_cast<double>(measurements.restart_bytes) / *measurements.restart_seconds;
}

Json describe_role(const RoleUsage& initial, const RoleUsage& final) {
  return {{"count", initial.node_count},
          {"cpu_seconds", final.cpu_seconds - initial.cpu_seconds},
          {"initial_resident_bytes", initial.max_peak_resident_bytes},
          {"peak_resident_bytes", final.max_peak_resident_bytes},
          {"message_count", final.message_count - initial.message_count},
          {"received_bytes", final.received_bytes - initial.received_bytes}};
}

void add_usage_fields(Json& report, double redundancy, const Measurements& measurements) {
  if (!measurements.checkpoint_usage || !measurements.idle_usage) return;
  const Usage& initial = measurements.initial_usage;
  const Usage& final = *measurements.checkpoint_usage;
  const RoleUsage& idle = measurements.idle_usage->servers;
  const double user_bytes = sum_user_bytes(measurements);
  const double retained_bytes = redundancy * static_cast<double>(measurements.retained_bytes);
  double peak_used_bytes = idle.used_bytes;
  for (const UsageSample& sample : measurements.timeline) {
    peak_used_bytes = std::max(peak_used_bytes, sample.used_bytes);
  }
  report["server_cpu_seconds_per_gb"] =
      (final.servers.cpu_seconds - initial.servers.cpu_seconds) / user_bytes * kBytesPerGigabyte;
  report["writer_cpu_seconds_per_gb"] =
      measurements.writer_cpu_seconds / user_bytes * kBytesPerGigabyte;
  report["write_amplification"] =
      (idle.written_bytes - initial.servers.written_bytes) / (redundancy * user_bytes);
  report["space_amplification"] = (idle.used_bytes - initial.servers.used_bytes) / retained_bytes;
  report["stored_bytes_per_user_byte"] = redundancy * report["space_amplification"].get<double>();
  report["peak_space_amplification"] =
      (peak_used_bytes - initial.servers.used_bytes) / retained_bytes;
  report["client_peak_resident_bytes"] = measurements.client_peak_resident_bytes;
  report["servers"] = describe_role(initial.servers, final.servers);
  report["servers"]["total_peak_resident_bytes"] = idle.total_peak_resident_bytes;
  report["servers"]["used_bytes"] = idle.used_bytes;
  report["aggregated_records_per_second"] =
      (idle.aggregated_record_count - initial.servers.aggregated_record_count) /
      measurements.idle_time;
  report["coordinators"] = describe_role(initial.coordinators, final.coordinators);
}

void add_fault_fields(Json& report, const CheckpointOptions& options,
                      const Measurements& measurements) {
  const uint32_t fault_step = options.get_fault_step();
  if (options.fault == Fault::kNone || fault_step >= measurements.steps.size()) return;
  Json& fault = report["fault"];
  const std::span steps(measurements.steps);
  // A slow server or a rebuild lasts for several steps.
  const double end_time = fault.value("end_time", 0.0);
  const size_t step_count =
      1 + std::ranges::count_if(steps.subspan(fault_step + 1), [&](const StepMeasurement& step) {
        return step.start_time < end_time;
      });
  const double fault_seconds =
      find_median_seconds(steps.subspan(fault_step, step_count)).value_or(0);
  fault["checkpoint_seconds"] = fault_seconds;
  // Later steps overlap with the recovery, so only earlier ones are the reference.
  if (const auto median = find_median_seconds(steps.first(fault_step))) {
    fault["added_seconds"] = fault_seconds - *median;
    fault["added_fraction"] = fault_seconds / *median - 1;
  }
  if (!fault.contains("time") || !fault.contains("end_time")) return;
  const Interval interval{fault["time"], fault["end_time"]};
  fault.update(summarize_reads(measurements, {&interval, 1}));
}

Json list_epochs(const Measurements& measurements) {
  const auto read_seconds = group_read_seconds(measurements, list_intervals(measurements.steps));
  Json epochs = Json::array();
  for (size_t index = 0; index < measurements.steps.size(); ++index) {
    const StepMeasurement& step = measurements.steps[index];
    epochs.push_back(
        {{"epoch", step.epoch},
         {"start_time", step.start_time},
         {"checkpoint_seconds", step.get_seconds()},
         {"join_seconds", step.join_seconds},
         {"blocked_seconds", step.blocked_seconds},
         {"commit_seconds", step.commit_seconds},
         {"user_bytes", step.user_bytes},
         {"min_copy_count", step.min_copy_count},
         {"read_count", read_seconds[index].size()},
         {"read_p99_seconds", convert_to_json(find_percentile(read_seconds[index], 0.99))},
         {"links", describe_checkpoint_links(step, measurements.timeline)}});
  }
  return epochs;
}

void print_fields(const Json& object, const std::string& prefix) {
  for (const auto& [name, value] : object.items()) {
    if (value.is_object()) {
      print_fields(value, prefix + name + ".");
    } else if (value.is_number_float()) {
      const auto number = value.get<double>();
      fmt::print("{:<42} {:.{}f}\n", prefix + name, number, std::abs(number) < 1000 ? 4 : 0);
    } else if (!value.is_array() || (!value.empty() && value.front().is_string())) {
      fmt::print("{:<42} {}\n", prefix + name,
                 value.dump(-1, ' ', false, Json::error_handler_t::replace));
    }
  }
}

std::string format_rate(double bytes_per_second) {
  return cli::format_bytes(bytes_per_second) + "/s";
}

std::string format_latency(double seconds) {
  return seconds < 1 ? fmt::format("{:.1f} ms", seconds * 1000) : fmt::format("{:.2f} s", seconds);
}

}  // namespace

Json summarize_values(const std::vector<double>& values) {
  return {{"median", convert_to_json(find_percentile(values, 0.5))},
          {"min", convert_to_json(find_percentile(values, 0))},
          {"max", convert_to_json(find_percentile(values, 1))}};
}

std::optional<double> find_percentile(std::vector<double> values, double fraction) {
  if (values.empty()) return std::nullopt;
  const auto rank =
      static_cast<ptrdiff_t>(std::ceil(fraction * static_cast<double>(values.size())));
  const auto position = values.begin() + std::max<ptrdiff_t>(rank, 1) - 1;
  std::nth_element(values.begin(), position, values.end());
  return *position;
}

Json build_report(const CheckpointOptions& options, const Measurements& measurements) {
  const Arrival& reads = measurements.reads;
  Json report{{"pattern", options.workload.pattern},
              {"payload", options.workload.payload ? options.payload_directory.native() : "random"},
              {"seed", options.workload.seed},
              {"writer_count", options.workload.writer_count},
              {"writer_process_count", options.writer_process_count},
              {"reader_count", options.reader_count},
              {"restart_rank_count", options.restart_rank_count},
              {"violation_count", reads.violation_count()},
              {"verified_bytes", reads.verified_bytes()}};
  add_launch_fields(report, measurements);
  add_checkpoint_fields(report, measurements);
  add_link_roofline_fields(report, measurements);
  add_read_fields(report, options, measurements);
  add_aging_fields(report, measurements);
  add_usage_fields(report, options.get_redundancy(), measurements);
  report["fault"] = {{"name", get_fault_name(options.fault)}};
  report.update(measurements.details, /*merge_objects=*/true);
  add_fault_fields(report, options, measurements);
  report["violations"] = std::vector(reads.violations().begin(), reads.violations().end());
  report["abort_reasons"] = measurements.abort_reasons;
  report["epochs"] = list_epochs(measurements);
  Json& timeline = report["timeline"] = Json::array();
  for (const UsageSample& sample : measurements.timeline) {
    timeline.push_back(
        {{"time", sample.time},
         {"written_bytes", sample.written_bytes - measurements.initial_usage.servers.written_bytes},
         {"used_bytes", sample.used_bytes}});
  }
  return report;
}

void print_report(const Json& report, bool as_json) {
  if (as_json) {
    fmt::print("{}\n", report.dump(-1, ' ', false, Json::error_handler_t::replace));
  } else {
    print_fields(report, "");
  }
}

void print_summary(const Json& report) {
  const auto print_figure = [&](std::string_view label, const char* path, auto format_value) {
    const Json value = report.value(Json::json_pointer(path), Json());
    if (!value.is_number() || !std::isfinite(value.get<double>())) return;  // Not measured.
    fmt::print("{:<28}{}\n", label, format_value(value.get<double>()));
  };
  print_figure("checkpoint time, median", "/checkpoint_seconds/median", format_latency);
  print_figure("write rate", "/write_bytes_per_second", format_rate);
  print_figure("commit time, median", "/commit_seconds/median", format_latency);
  print_figure("read latency, p99", "/read_p99_seconds", format_latency);
  print_figure("restart rate", "/restart_bytes_per_second", format_rate);
  print_figure("time added by the fault", "/fault/added_seconds", format_latency);
  print_figure("data read and verified", "/verified_bytes", cli::format_bytes);
  fmt::print("{} epochs committed, {} aborted, {} violations; --json prints all figures\n",
             report["committed_epoch_count"].dump(), report["aborted_epoch_count"].dump(),
             report["violation_count"].dump());
  for (const char* field : {"abort_reasons", "violations"}) {
    for (const Json& line : report[field])
      fmt::print("{}\n", escape_message(line.get<std::string>()));
  }
}

}  // namespace epochstore::bench
