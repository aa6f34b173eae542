#include <CLI/CLI.hpp>

#include "agent/agent.h"
#include "benchmarks/checkpoint/driver.h"
#include "benchmarks/checkpoint/epochstore/deployment.h"
#include "benchmarks/checkpoint/epochstore/ensemble.h"
#include "benchmarks/checkpoint/link_roofline.h"
#include "benchmarks/checkpoint/report.h"
#include "benchmarks/checkpoint/roofline.h"
#include "benchmarks/checkpoint/supervisor.h"
#include "cli/argument_help.h"

namespace epochstore::bench {
namespace {

void add_roofline_options(CLI::App& command, RooflineOptions& options) {
  command.option_defaults()->always_capture_default();
  command.add_option("--directory", options.directory, "A directory on the disk to measure");
  command.add_option("--disk-bytes", options.disk_bytes, "Bytes to write and read; 0: none");
  command.add_option("--disk-seconds", options.disk_seconds,
                     "Report the mean rate of rewriting for this long; 0: the fastest pass");
  command.add_option("--threads", options.thread_count, "Files, each with one 4 MiB request")
      ->check(CLI::Range(1U, 1024U));
  command.add_option("--hosts", options.addresses, "HOST:PORT of every host, comma-separated")
      ->delimiter(',');
  command.add_option("--host-index", options.host_index, "This host's index in --hosts");
  command.add_option("--network-seconds", options.network_seconds, "Duration of the TCP traffic")
      ->check(CLI::Range(0.001, 1e6));
  command.add_option("--exchange-bytes", options.exchange_bytes,
                     "Also time an exchange in which each host sends and stores this much");
  command.add_option("--timeout-seconds", options.timeout_seconds, "Limit for waiting on a host");
  command.add_flag("--json", options.should_print_json, "Print one JSON object");
}

int run_roofline_command(const RooflineOptions& options) {
  return supervise_with_directory(options.directory, false, [&](const auto& directory) {
    const auto report = measure_roofline(options, directory);
    if (!report.is_ok()) return print_error(report.status());
    print_report(*report, options.should_print_json);
    return 0;
  });
}

int run_checkpoint_command(CheckpointOptions& options) {
  if (const Status status = complete_options(options); !status.is_ok()) return print_error(status);
  const auto run_benchmark = [&](const std::filesystem::path& directory) {
    return run_checkpoint_benchmark(options, make_epochstore_backend(options, directory));
  };
  if (!options.config_path.empty()) return supervise_child([&] { return run_benchmark({}); });
  return supervise_with_directory(options.directory, options.should_keep_data, run_benchmark);
}

int run_main(int argument_count, char** arguments) {
  CLI::App application("EpochStore benchmarks", "epochstore-bench");
  application.require_subcommand(1);
  CheckpointOptions checkpoint_options;
  CLI::App& checkpoint = *application.add_subcommand(
      "checkpoint", "Write checkpoints beside readers, and verify them");
  add_workload_options(checkpoint, checkpoint_options);
  add_cluster_options(checkpoint, checkpoint_options);
  EnsembleOptions ensemble_options;
  CLI::App& ensemble = *application.add_subcommand(
      "ensemble", "Checkpoint many jobs at once, and measure the leader");
  add_ensemble_options(ensemble, ensemble_options);
  RooflineOptions roofline_options;
  add_roofline_options(*application.add_subcommand("roofline", "Measure the disk and the network"),
                       roofline_options);
  std::string sink_address;
  CLI::App& sink = *application.add_subcommand(
      "link-sink", "Receive the traffic of checkpoint --link-sink-port, until terminated");
  sink.add_option("--listen", sink_address, "HOST:PORT")->required();
  cli::accept_units(application);
  CLI11_PARSE(application, argument_count, arguments);
  if (sink.parsed()) return print_error(run_link_sink(sink_address));
  if (ensemble.parsed()) return run_ensemble_command(ensemble_options);
  return checkpoint.parsed() ? run_checkpoint_command(checkpoint_options)
                             : run_roofline_command(roofline_options);
}

}  // namespace
}  // namespace epochstore::bench

// NOLINTNEXTLINE(bugprone-exception-escape): CLI11 throws only for an invalid option definition.
int main(int argument_count, char** arguments) {
  epochstore::agent::embed_agent({arguments, static_cast<size_t>(argument_count)});
  return epochstore::bench::run_main(argument_count, arguments);
}
