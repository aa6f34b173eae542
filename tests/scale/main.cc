#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>

#include "scale/scale_scenario.h"

namespace epochstore::simulation {
namespace {

void define_options(CLI::App& application, ScaleOptions& options) {
  application.option_defaults()->always_capture_default();
  const auto add_positive_option = [&](const char* name, auto& value,
                                       const char* description = "") {
    application.add_option(name, value, description)->check(CLI::PositiveNumber);
  };
  application.add_option("--seed", options.seed);
  add_positive_option("--processes", options.process_count, "One rank each");
  add_positive_option("--processes-per-host", options.processes_per_host);
  add_positive_option("--servers", options.server_count);
  add_positive_option("--servers-per-host", options.servers_per_host);
  add_positive_option("--coordinators", options.coordinator_count);
  application.add_option("--groups", options.group_count, "0: ten per server");
  application.add_option("--rank-bytes", options.rank_bytes, "Bytes per rank and epoch");
  add_positive_option("--server-mbit", options.server_mbit, "Link rate per server");
  add_positive_option("--coordinator-mbit", options.coordinator_mbit);
  add_positive_option("--client-host-mbit", options.client_host_mbit);
  add_positive_option("--queue-bytes", options.queue_bytes, "Per link and direction");
  add_positive_option("--cost-factor", options.cost_factor,
                      "Multiplies the coordinators' CPU costs");
  add_positive_option("--timeout-seconds", options.timeout_seconds, "Simulated limit per step");
  const std::map<std::string, CoordinatorFault> faults = {{"none", CoordinatorFault::kNone},
                                                          {"kill", CoordinatorFault::kKill},
                                                          {"pause", CoordinatorFault::kPause},
                                                          {"isolate", CoordinatorFault::kIsolate}};
  application.add_option("--fault", options.fault, "Of the leader, as a second epoch commits")
      ->transform(CLI::CheckedTransformer(faults));
  application.add_flag_callback(
      "--follower", [&] { options.is_fault_on_leader = false; }, "The fault hits a follower");
  application.add_flag_callback(
      "--verbose", [&] { options.log_level = LogLevel::kInfo; }, "Print the nodes' logs");
}

void print_report(const ScaleReport& report) {
  const auto print_seconds = [](std::string_view name, std::optional<double> seconds) {
    if (seconds) fmt::print("{} {:.3f}\n", name, *seconds);
  };
  fmt::print("status {}\n", report.status.to_string());
  print_seconds("launch_seconds", report.launch_seconds);
  print_seconds("commit_seconds", report.commit_seconds);
  print_seconds("fault_commit_seconds", report.fault_commit_seconds);
  print_seconds("max_coordinator_cpu_seconds", report.max_coordinator_cpu_seconds);
  fmt::print("max_coordinator_sent_bytes {}\n", report.max_coordinator_sent_bytes);
  fmt::print("election_count {}\n", report.election_count);
  fmt::print("reconnect_count {}\n", report.reconnect_count);
  fmt::print("server_session_count {}\n", report.server_session_count);
}

}  // namespace
}  // namespace epochstore::simulation

int main(int argc, char** argv) {
  namespace simulation = epochstore::simulation;
  CLI::App application("Simulates the launch and the commit of a job with one process per rank");
  simulation::ScaleOptions options;
  simulation::define_options(application, options);
  CLI11_PARSE(application, argc, argv);
  const simulation::ScaleReport report = simulation::run_scale_scenario(options);
  simulation::print_report(report);
  return report.status.is_ok() ? 0 : 1;
}
