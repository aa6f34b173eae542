#include "benchmarks/checkpoint/options.h"

#include <CLI/CLI.hpp>
#include <algorithm>

#include "common/error.h"
#include "common/hash.h"
#include "config/config.h"
#include "epochstore/limits.h"
#include "runtime/network/address.h"

namespace epochstore::bench {
namespace {

constexpr uint32_t kMaxProcessCount = 100'000;
constexpr uint32_t kMaxFieldCount = 100'000;

const std::map<std::string, Fault>& get_faults() {
  static const std::map<std::string, Fault> faults{
      {"none", Fault::kNone},
      {"kill-server", Fault::kKillServer},
      {"pause-server", Fault::kPauseServer},
      {"kill-server-at-commit", Fault::kKillServerAtCommit},
      {"kill-leader", Fault::kKillLeader},
      {"pause-writer", Fault::kPauseWriter},
      {"kill-writer", Fault::kKillWriter},
      {"slow-server", Fault::kSlowServer},
      {"kill-server-in-aggregation", Fault::kKillServerInAggregation},
      {"lose-server", Fault::kLoseServer}};
  return faults;
}

void apply_defaults(CheckpointOptions& options) {
  const uint32_t writer_count = options.workload.writer_count;
  if (options.writer_process_count == 0) {
    options.writer_process_count = std::min(writer_count, 8 * options.host_count);
  }
  if (options.reader_process_count == 0) options.reader_process_count = 50;
  options.reader_process_count = std::min(options.reader_process_count, options.reader_count);
  if (!options.holding_reader_count) {
    const bool is_partial = options.workload.pattern == "partial";
    options.holding_reader_count = is_partial ? std::min(options.reader_count, 4U) : 0;
  }
  if (options.restart_rank_count == 0) {
    options.restart_rank_count = writer_count > 3 ? writer_count * 2 / 3 + 1 : writer_count + 1;
  }
  if (options.writer_timeout_ms == 0 && options.has_writer_fault())
    options.writer_timeout_ms = 3000;
  if (options.fault == Fault::kKillWriter) options.has_ready_successor = true;
}

std::optional<std::string> find_conflict(const CheckpointOptions& options) {
  const bool is_local = options.config_path.empty();
  const bool removes_server = options.fault == Fault::kLoseServer || options.should_measure_rebuild;
  if (options.writer_process_count > options.workload.writer_count) {
    return fmt::format("--writer-processes {} exceeds --writers {}", options.writer_process_count,
                       options.workload.writer_count);
  }
  if (options.host_index >= options.host_count) {
    return fmt::format("--host-index {} is not below --host-count {}", options.host_index,
                       options.host_count);
  }
  if (options.host_count > 1 && (is_local || options.rendezvous_address.empty())) {
    return "--host-count above 1 requires --config and --rendezvous";
  }
  if (options.link_sink_port != 0 && is_local) return "--link-sink-port requires --config";
  if (options.workload.field_count != WorkloadOptions().field_count &&
      options.workload.pattern != "tiles") {
    return "--fields requires --pattern tiles";
  }
  if (!is_local && (options.has_node_fault() || removes_server)) {
    return "node faults and --measure-rebuild require a local cluster: omit --config";
  }
  if (options.has_writer_fault() && options.writer_process_count < 2) {
    return "--fault pause-writer and kill-writer require at least 2 writer processes";
  }
  if (options.has_ready_successor && !options.has_writer_fault()) {
    return "--ready-successor requires --fault pause-writer or kill-writer";
  }
  if (options.fault == Fault::kKillLeader && options.coordinator_count < 3) {
    return "--fault kill-leader requires at least 3 coordinators";
  }
  if (removes_server && options.server_count < 5) {
    return "--fault lose-server and --measure-rebuild require at least 5 servers";
  }
  if (options.min_checkpoint_seconds != 0 &&
      (options.should_corrupt_write || options.workload.pattern == "records")) {
    return "--corrupt-write and --pattern records need a fixed epoch count: omit "
           "--min-checkpoint-seconds";
  }
  if (options.should_measure_rebuild && options.should_skip_restart) {
    return "--measure-rebuild follows the restart phase: omit --skip-restart";
  }
  return std::nullopt;
}

Status add_link_sink_addresses(CheckpointOptions& options) {
  const auto config = load_config(options.config_path);
  RETURN_IF_ERROR(config);
  for (const auto& server : config->servers) {
    if (server.is_removed) continue;
    const auto address = split_address(server.address);
    RETURN_IF_ERROR(address);
    options.link_sink_addresses.push_back(
        fmt::format("{}:{}", address->host, options.link_sink_port));
  }
  if (!options.link_sink_addresses.empty()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "--link-sink-port requires servers, but {} lists none",
                    options.config_path.native());
}

}  // namespace

std::string get_fault_name(Fault fault) {
  return std::ranges::find(get_faults(), fault, [](const auto& entry) { return entry.second; })
      ->first;
}

void add_workload_options(CLI::App& command, CheckpointOptions& options) {
  WorkloadOptions& workload = options.workload;
  command.option_defaults()->always_capture_default();
  command.add_option("--pattern", workload.pattern, "Access pattern")
      ->check(CLI::IsMember(get_patterns()));
  command.add_option("--fields", workload.field_count, "Arrays of tiles: three 3-D per two 2-D")
      ->check(CLI::Range(1U, kMaxFieldCount));
  command.add_option("--writers", workload.writer_count, "Ranks")
      ->check(CLI::Range(1U, kMaxWriterCount));
  command.add_option("--writer-processes", options.writer_process_count, "0: 8 per host")
      ->check(CLI::Range(0U, kMaxProcessCount));
  command.add_option("--readers", options.reader_count, "Readers, one thread each")
      ->check(CLI::Range(0U, kMaxProcessCount));
  command.add_option("--reader-processes", options.reader_process_count, "0: up to 50");
  command.add_option("--holding-readers", options.holding_reader_count,
                     "Readers that also hold an old snapshot (default: 4 for partial, else 0)");
  command.add_option("--reads-per-second", options.reads_per_second, "Rate of each reader")
      ->check(CLI::Range(0.1, 1e9));
  command.add_option("--hot-positions", options.hot_position_count,
                     "All reads go to this many fixed positions; 0: Zipf-distributed positions");
  command
      .add_option("--epoch-interval-seconds", options.epoch_interval_seconds,
                  "Pause after each checkpoint, not counted in the checkpoint time")
      ->check(CLI::Range(0.0, 1e6));
  command.add_option("--epochs", workload.step_count, "Checkpoints to commit")
      ->check(CLI::Range(1U, 10'000'000U));
  command.add_option("--min-checkpoint-seconds", options.min_checkpoint_seconds,
                     "Commit further epochs until the checkpoint times add up to this");
  command.add_option("--idle-read-seconds", options.idle_read_seconds,
                     "Time for which the readers run again once aggregation is idle");
  command.add_option("--series-steps", workload.series_step_count,
                     "Time steps in a read of the append pattern; 0: all");
  command.add_option("--epoch-bytes", workload.epoch_bytes, "User bytes of a full checkpoint")
      ->check(CLI::Range(uint64_t{1}, uint64_t{1} << 50));
  command.add_option("--value-bytes", workload.value_bytes, "Size of each value; 0: 16 to 496")
      ->check(CLI::Range(0U, 1U << 20));
  command.add_option("--chunk-bytes", options.chunk_bytes, "Chunk size; 0: the back end's default")
      ->check(CLI::Range(size_t{0}, kMaxChunkBytes));
  command
      .add_option("--payload-directory", options.payload_directory,
                  "Derive array elements from its .npy files, instead of random bits")
      ->check(CLI::ExistingDirectory);
  command.add_option("--seed", workload.seed, "Seed of the layout, the payload and the reads");
  command.add_option("--restart-ranks", options.restart_rank_count, "0: two thirds of --writers")
      ->check(CLI::Range(0U, kMaxWriterCount));
  command.add_flag("--skip-restart", options.should_skip_restart, "Omit the restart phase");
  command.add_flag("--corrupt-write", options.should_corrupt_write,
                   "Flip one written bit in the last epoch, to show that verification fails");
  command.add_option("--timeout-seconds", options.timeout_seconds, "Limit for each phase or epoch")
      ->check(CLI::Range(0.001, 1e6));
  command.add_flag("--json", options.should_print_json, "Print one JSON object");
  command.add_option("--config", options.config_path, "Use this running cluster")
      ->check(CLI::ExistingFile);
}

void add_cluster_options(CLI::App& command, CheckpointOptions& options) {
  command.add_option("--servers", options.server_count, "Servers of the local cluster");
  command.add_option("--coordinators", options.coordinator_count, "Its coordinators");
  command.add_option("--groups", options.group_count, "Its replica groups; 0: the default");
  command.add_option("--directory", options.directory, "Parent of its temporary data directory");
  command.add_flag("--no-compression", options.should_disable_compression,
                   "Turn the arrays' compression off");
  command.add_flag("--keep-data", options.should_keep_data, "Keep its data and logs");
  command
      .add_option_function<std::string>(
          "--fault", [&options](const std::string& name) { options.fault = get_faults().at(name); },
          "Fault to inject once, in the middle epoch")
      ->check(CLI::IsMember(get_faults()));
  command.add_option("--slow-stop-ms", options.slow_stop_ms, "slow-server: time stopped per cycle");
  command.add_option("--slow-run-ms", options.slow_run_ms, "slow-server: time running per cycle")
      ->check(CLI::PositiveNumber);
  command.add_flag("--ready-successor", options.has_ready_successor,
                   "Write the next epoch before the writer fault aborts; implied by kill-writer");
  command.add_option("--writer-timeout-ms", options.writer_timeout_ms,
                     "0: the container's default, or 3000 with a writer fault");
  command
      .add_option("--replication", options.replication,
                  "Of the container; use deferred with --epoch-interval-seconds")
      ->check(CLI::IsMember({"immediate", "deferred"}));
  command.add_option("--code", options.code, "The container's erasure code, such as 8+2");
  command.add_flag("--measure-rebuild", options.should_measure_rebuild,
                   "Remove the server that is down for the restart phase, and time the rebuild");
  command.add_option("--host-count", options.host_count, "Client hosts that run this command")
      ->check(CLI::Range(1U, 1000U));
  command.add_option("--host-index", options.host_index, "This host's index; 0 prints the result");
  command.add_option("--rendezvous", options.rendezvous_address,
                     "HOST:PORT on which host 0 listens for the other hosts");
  command.add_option(
      "--link-sink-port", options.link_sink_port,
      "Measure the link roofline first, to a link-sink at this port on each server's host");
}

Status complete_options(CheckpointOptions& options) {
  apply_defaults(options);
  const auto conflict = find_conflict(options);
  if (conflict) return {ErrorCode::kInvalidArgument, *conflict};
  // Before the workers fork, so that they share one copy.
  if (!options.payload_directory.empty()) {
    Result<SampledPayload> payload = SampledPayload::load_directory(options.payload_directory);
    RETURN_IF_ERROR(payload);
    options.workload.payload = std::make_shared<SampledPayload>(*std::move(payload));
  }
  return options.link_sink_port == 0 ? Status() : add_link_sink_addresses(options);
}

uint64_t hash_options(const CheckpointOptions& options) {
  const WorkloadOptions& workload = options.workload;
  return hash_numbers(compute_hash64(workload.pattern), workload.writer_count, workload.epoch_bytes,
                      workload.seed, workload.value_bytes, workload.step_count,
                      options.writer_process_count, options.reader_count,
                      options.reader_process_count, options.restart_rank_count, options.chunk_bytes,
                      options.writer_timeout_ms, options.host_count, options.hot_position_count,
                      options.has_ready_successor, workload.series_step_count, workload.field_count,
                      options.link_sink_port, options.should_disable_compression,
                      workload.payload ? workload.payload->get_fingerprint() : 0);
}

}  // namespace epochstore::bench
