#include <CLI/CLI.hpp>
#include <csignal>

#include "common/error.h"
#include "fault_harness/workload.h"

namespace epochstore::fault_harness {
namespace {

std::atomic<bool> is_stopping = false;

struct Arguments {
  std::string role;
  std::string config_path;
  std::string history_directory;
  std::string container_name = "faults";
  uint32_t writer_timeout_ms = 3000;
  std::string replication = "immediate";
  std::string code = "1+2";
  WorkloadOptions options;
};

Status create_container(const Client& client, const Arguments& arguments, History& history) {
  const std::chrono::milliseconds timeout(arguments.writer_timeout_ms);
  RETURN_IF_ERROR(client.create_container(
      arguments.container_name,
      {.writer_timeout = timeout,
       .stall_timeout = 2 * timeout,
       .replication =
           arguments.replication == "deferred" ? Replication::kDeferred : Replication::kImmediate,
       .code = arguments.code}));
  Json row_counts{{kArrayName, arguments.options.get_row_count()},
                  {kTilesName, arguments.options.get_row_count()},
                  {kBulkName, kBulkRowCount},
                  {kSeriesName, 0}};
  for (uint32_t number = 0; number < arguments.options.field_count; ++number) {
    row_counts[make_field_name(number)] = kFieldRowCount;
  }
  history.record_event("setup", {{"rank_count", arguments.options.rank_count},
                                 {"row_counts", std::move(row_counts)},
                                 {"column_count", kColumnCount}});
  return {};
}

Status run_role(const Arguments& arguments) {
  const WorkloadOptions& options = arguments.options;
  Result<History> history = History::create(arguments.history_directory,
                                            fmt::format("{}{}", arguments.role, options.index));
  RETURN_IF_ERROR(history);
  // A process may start while the cluster has no leader.
  const Result<Client> client =
      Client::connect(arguments.config_path, {.connect_timeout = std::chrono::minutes(5)});
  RETURN_IF_ERROR(client);
  if (arguments.role == "setup") return create_container(*client, arguments, *history);
  const Result<Container> container = client->open_container(arguments.container_name);
  RETURN_IF_ERROR(container);

  std::seed_seq seed{options.seed, uint64_t{options.index}, compute_hash64(arguments.role)};
  Workload workload{options, *container, *history, is_stopping, std::mt19937_64(seed)};
  if (arguments.role == "writer") run_writer(workload);
  if (arguments.role == "reader") run_reader(workload);
  if (arguments.role == "audit") run_audit(workload);
  return {};
}

int run_main(int argument_count, char** argument_values) {
  Arguments arguments;
  WorkloadOptions& options = arguments.options;
  CLI::App parser("Runs one process of a job and records its history for check_history.py");
  parser.option_defaults()->always_capture_default();
  parser.add_option("role", arguments.role)
      ->required()
      ->check(CLI::IsMember({"setup", "writer", "reader", "audit"}));
  parser.add_option("--config", arguments.config_path, "Default: $EPOCHSTORE_CONFIG");
  parser.add_option("--history-directory", arguments.history_directory)->required();
  parser.add_option("--container", arguments.container_name);
  parser.add_option("--ranks", options.rank_count, "Equal in all processes")
      ->check(CLI::Range(1U, kMaxWriterCount));
  parser.add_option("--writer-processes", options.writer_process_count)->check(CLI::PositiveNumber);
  parser.add_option("--index", options.index, "Of this writer or reader, from 0");
  parser.add_option("--seed", options.seed);
  parser.add_option("--max-value-bytes", options.max_value_bytes);
  parser.add_option("--fields", options.field_count, "Further arrays; equal in all processes");
  parser.add_option("--pause-ms", options.pause_ms, "Between epochs or rounds of reads");
  parser.add_option("--seconds", options.seconds, "0: until SIGTERM");
  parser.add_option("--writer-timeout-ms", arguments.writer_timeout_ms, "For setup");
  parser.add_option("--replication", arguments.replication, "For setup")
      ->check(CLI::IsMember({"immediate", "deferred"}));
  parser.add_option("--code", arguments.code, "For setup");
  CLI11_PARSE(parser, argument_count, argument_values);
  if (arguments.role == "writer" && (options.index >= options.writer_process_count ||
                                     options.writer_process_count > options.rank_count)) {
    fmt::print(stderr, "expected --index < --writer-processes <= --ranks\n");
    return 2;
  }

  for (const int signal_number : {SIGTERM, SIGALRM}) {
    std::signal(signal_number, [](int /*signal*/) { is_stopping = true; });
  }
  alarm(options.seconds);
  const Status status = run_role(arguments);
  if (!status.is_ok()) fmt::print(stderr, "{}\n", status.to_string());
  return status.is_ok() ? 0 : 1;
}

}  // namespace
}  // namespace epochstore::fault_harness

int main(int argc, char** argv) { return epochstore::fault_harness::run_main(argc, argv); }
