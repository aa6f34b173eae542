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
  application.add_flag("--agents", options.uses_agents, "The processes of a host share an agent");
  add_positive_option("--servers", options.server_count);
  add_positive_option("--servers-per-host", options.servers_per_host);
  add_positive_option("--coordinators", options.coordinator_count);
  application.add_option("--groups", options.group_count, "0: ten per server");
  application.add_option("--rank-bytes", options.rank_bytes, "Bytes per rank and epoch");
  add_positive_option("--fields", options.field_count, "Arrays that each rank declares");
  application.add_option("--launch-spread-ms", options.launch_spread_ms,
                         "Hosts start at even intervals within it");
  application.add_option("--commit-spread-ms", options.commit_spread_ms,
                         "Ranks start to commit at random times within it");
  add_positive_option("--server-mbit", options.server_mbit, "Link rate per server");
  add_positive_option("--coordinator-mbit", options.coordinator_mbit);
  add_positive_option("--client-host-mbit", options.client_host_mbit);
  add_positive_option("--queue-bytes", options.queue_bytes, "Per link and direction");
  add_positive_option("--cost-factor", options.cost_factor,
                      "Multiplies the coordinators' CPU costs");
  add_positive_option("--timeout-seconds", options.timeout_seconds, "Simulated limit per step");
  const std::map<std::string, Fault> faults = {{"none", Fault::kNone},
                                               {"kill", Fault::kKill},
                                               {"pause", Fault::kPause},
                                               {"isolate", Fault::kIsolate}};
  application.add_option("--fault", options.fault, "Begins in a second epoch")
      ->transform(CLI::CheckedTransformer(faults));
  const std::map<std::string, FaultTarget> targets = {{"leader", FaultTarget::kLeader},
                                                      {"follower", FaultTarget::kFollower},
                                                      {"server", FaultTarget::kServer},
                                                      {"agent", FaultTarget::kAgent}};
  application.add_option("--fault-target", options.fault_target)
      ->transform(CLI::CheckedTransformer(targets));
  application.add_flag("--fault-at-seal", options.is_fault_at_seal, "Instead of before the writes");
  application.add_flag_callback(
      "--verbose", [&] { options.log_level = LogLevel::kInfo; }, "Print the nodes' logs");
}

void print_step(std::string_view name, const StepCost& cost) {
  if (cost.seconds == 0) return;
  fmt::print(
      "{} seconds {:.3f} log_entries {} leader_cpu_seconds {:.3f} leader_received_frames {} "
      "leader_received_bytes {}\n",
      name, cost.seconds, cost.log_entry_count, cost.leader_cpu_seconds,
      cost.leader_received_frame_count, cost.leader_received_bytes);
}

void print_report(const ScaleReport& report) {
  fmt::print("status {}\n", report.status.to_string());
  print_step("idle", report.idle);
  print_step("launch", report.launch);
  print_step("wait", report.wait);
  print_step("commit", report.commit);
  print_step("fault_commit", report.fault_commit);
  fmt::print("max_coordinator_cpu_seconds {:.3f}\n", report.max_coordinator_cpu_seconds);
  fmt::print("max_coordinator_sent_bytes {}\n", report.max_coordinator_sent_bytes);
  fmt::print("election_count {}\n", report.election_count);
  fmt::print("reconnect_count {}\n", report.reconnect_count);
  fmt::print("server_session_count {}\n", report.server_session_count);
  fmt::print("degraded_commit_count {}\n", report.degraded_commit_count);
  fmt::print("agent_failure_count {}\n", report.agent_failure_count);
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
