// Measures the checkpoint and the restart of a few ranks of real size, without limits of links or
// disks. scripts/benchmark/real_size.py also builds this directory against earlier releases.
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "agent/agent.h"
#include "benchmarks/checkpoint/supervisor.h"
#include "benchmarks/real_size/driver.h"
#include "benchmarks/real_size/null_server.h"

namespace epochstore::rank_benchmark {
namespace {

void add_options(CLI::App& command, Options& options) {
  command.option_defaults()->always_capture_default();
  command.add_option("--ranks", options.rank_count, "Processes that write")
      ->check(CLI::Range(1, 160));
  command.add_option("--rank-bytes", options.rank_bytes, "Size of each rank's state");
  command.add_option("--servers", options.server_count)->check(CLI::Range(3, 1000));
  command.add_option("--epochs", options.epoch_count, "Checkpoints; `write` reports the last")
      ->check(CLI::Range(1, 1000));
  command.add_option("--epoch-interval-seconds", options.epoch_interval_seconds,
                     "Idle time between checkpoints; after 20 s, all buffers are new again");
  command.add_option("--payload", options.payload)->check(CLI::IsMember({"random", "ocean"}));
  command
      .add_option("--storage", options.storage, "`null` discards the data, and skips the restart")
      ->check(CLI::IsMember({"null", "files"}));
  command.add_option("--directory", options.directory, "Parent of the cluster's directory");
  command.add_option("--container-option", options.container_options,
                     "An argument for `epochstore container create`; repeatable");
  command.add_flag(
      "--touch-free-memory", options.should_touch_free_memory,
      "Before each checkpoint, use and free as much memory as the state has, so that a "
      "hypervisor that takes free pages back is not measured");
  command.add_option("--write-buffer-bytes", options.write_buffer_bytes,
                     "A fixed buffer per rank, without a backlog; 0 is the client's default");
  command.add_flag("--json", options.should_print_json, "Print one JSON object");
}

int get_exit_code(const Status& status) { return status.is_ok() ? 0 : bench::print_error(status); }

int run_main(int argument_count, char** arguments) {
  // With a null disk, the local cluster starts its nodes through this executable.
  if (argument_count > 1 && std::string_view(arguments[1]) == "coordinator") {
    return ::execv(find_epochstore_executable().c_str(), arguments);
  }
  CLI::App command("Measures ranks of real size on a local cluster");
  Options options;
  add_options(command, options);
  CLI::App& server = *command.add_subcommand("server")->group("");
  std::string config_path;
  uint32_t server_index = 0;
  server.add_option("--config", config_path)->required();
  server.add_option("--id", server_index)->required();
  CLI11_PARSE(command, argument_count, arguments);
  if (server.parsed()) return get_exit_code(run_null_server(config_path, server_index));
  return bench::supervise_with_directory(options.directory, false, [&](const auto& directory) {
    return get_exit_code(run_benchmark(options, directory));
  });
}

}  // namespace
}  // namespace epochstore::rank_benchmark

// NOLINTNEXTLINE(bugprone-exception-escape): CLI11 throws only for an invalid option definition.
int main(int argument_count, char** arguments) {
  epochstore::agent::embed_agent({arguments, static_cast<size_t>(argument_count)});
  return epochstore::rank_benchmark::run_main(argument_count, arguments);
}
