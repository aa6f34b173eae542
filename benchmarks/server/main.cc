// Measures the write rate of one storage server, which runs on the main thread, while other threads
// send it batches over loopback.
#include <sched.h>

#include <CLI/CLI.hpp>
#include <ctime>
#include <future>
#include <nlohmann/json.hpp>

#include "benchmarks/server/null_disk.h"
#include "benchmarks/server/sender.h"
#include "cluster/local_cluster.h"
#include "common/temporary_directory.h"
#include "runtime/cached_operator_new.h"
#include "runtime/process_limits.h"
#include "runtime/run_task.h"
#include "runtime/system_runtime.h"
#include "server/server.h"

namespace epochstore::server_benchmark {
namespace {

struct Options {
  uint64_t byte_count = 20'000'000'000;
  size_t record_bytes = 47'008;
  uint32_t sender_count = 4;
  uint32_t connections_per_sender = 4;
  bool should_use_real_disk = false;
};

double get_cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

// Keeps the calling thread, and those that it starts, on a quarter of its CPUs, and returns the
// others. Linux would otherwise wake the senders on the server's CPUs, which remote clients cannot
// share.
cpu_set_t reserve_cpus() {
  cpu_set_t other_cpus{};
  sched_getaffinity(0, sizeof other_cpus, &other_cpus);
  const int own_count = (CPU_COUNT(&other_cpus) + 2) / 4;
  cpu_set_t own_cpus{};
  for (int cpu = 0; CPU_COUNT(&own_cpus) < own_count; ++cpu) {
    if (CPU_ISSET(cpu, &other_cpus)) CPU_SET(cpu, &own_cpus);
    CPU_CLR(cpu, &other_cpus);
  }
  if (own_count != 0) sched_setaffinity(0, sizeof own_cpus, &own_cpus);
  return other_cpus;
}

struct SenderTotals {
  uint64_t byte_count = 0;
  double cpu_seconds = 0;
};

// Runs the server's loop until every sender has ended.
Result<SenderTotals> run_senders(SystemRuntime& runtime, const Config& config,
                                 const Options& options) {
  const uint32_t connection_count = options.connections_per_sender;
  const cpu_set_t sender_cpus = reserve_cpus();
  uint32_t running_count = options.sender_count;
  SenderTotals totals;
  std::vector<std::future<Result<uint64_t>>> senders;
  senders.reserve(options.sender_count);
  for (uint32_t index = 0; index < options.sender_count; ++index) {
    const SenderOptions sender_options{index * connection_count, connection_count,
                                       options.byte_count / options.sender_count / connection_count,
                                       options.record_bytes};
    senders.push_back(std::async(std::launch::async, [&, sender_options] {
      sched_setaffinity(0, sizeof sender_cpus, &sender_cpus);
      Result<uint64_t> result = run_sender(config, sender_options);
      runtime.post([&, cpu_seconds = get_cpu_seconds(CLOCK_THREAD_CPUTIME_ID)] {
        totals.cpu_seconds += cpu_seconds;
        if (--running_count == 0) runtime.stop();
      });
      return result;
    }));
  }
  // The senders would wait forever for a server whose loop has failed.
  if (const Status status = runtime.run(); !status.is_ok()) abort_on_missing_value(status);
  for (auto& sender : senders) {
    const Result<uint64_t> byte_count = sender.get();
    RETURN_IF_ERROR(byte_count);
    totals.byte_count += *byte_count;
  }
  return totals;
}

Status measure_server(SystemRuntime& runtime, Disk& disk, const Config& config,
                      const Options& options) {
  const auto server =
      run_task(runtime, server::Server::start(runtime, disk,
                                              {.cluster = config.get_cluster_definition(),
                                               .listen_address = config.servers.at(0).address}));
  RETURN_IF_ERROR(server);
  RETURN_IF_ERROR(run_task(runtime, wait_until_ready(runtime, config)));
  const Time start_time = runtime.get_time();
  const double start_loop_seconds = get_cpu_seconds(CLOCK_THREAD_CPUTIME_ID);
  const double start_cpu_seconds = get_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID);
  const Result<SenderTotals> senders = run_senders(runtime, config, options);
  RETURN_IF_ERROR(senders);
  RETURN_IF_ERROR(run_task(runtime, (*server)->shut_down()));

  const double loop_seconds = get_cpu_seconds(CLOCK_THREAD_CPUTIME_ID) - start_loop_seconds;
  const double cpu_seconds =
      get_cpu_seconds(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_seconds - senders->cpu_seconds;
  const double seconds = std::chrono::duration<double>(runtime.get_time() - start_time).count();
  const auto record_bytes = static_cast<double>(senders->byte_count);
  const double written_bytes = runtime.get_metrics().get_series("storage_written_bytes_total");
  if (written_bytes < record_bytes) {
    return make_error(ErrorCode::kCorruption, "the server acknowledged {} bytes and wrote {}",
                      record_bytes, written_bytes);
  }
  const nlohmann::ordered_json report{
      {"bytes_per_second", record_bytes / seconds},
      {"cpu_seconds_per_gb", cpu_seconds / record_bytes * 1e9},
      {"loop_cpu_seconds_per_gb", loop_seconds / record_bytes * 1e9},
      {"loop_utilization", loop_seconds / seconds},
      {"piece_count", runtime.get_metrics().get_series("write_pieces_total")},
      {"write_amplification", written_bytes / record_bytes}};
  fmt::print("{}\n", report.dump(2));
  return {};
}

Status run_benchmark(const Options& options) {
  // With three servers, each is a member of every group.
  const TemporaryDirectory directory;
  const auto cluster =
      cluster::LocalCluster::create({.directory = directory.get_path(), .stop_with_parent = true},
                                    {.server_count = 3, .coordinator_count = 1, .group_count = 64});
  RETURN_IF_ERROR(cluster);
  const cluster::NodeId node{cluster::Role::kServer, 0};
  RETURN_IF_ERROR((*cluster)->start());
  RETURN_IF_ERROR((*cluster)->stop_node(node));

  const Config& config = (*cluster)->get_config();
  retain_freed_memory(config.settings.server_memory_bytes / 4);
  const SmallBlockCache small_block_cache;
  const auto runtime = SystemRuntime::create({config.credentials, get_node_name(node)});
  RETURN_IF_ERROR(runtime);
  const auto disk = (*runtime)->open_disk(config.servers.at(0).data_directory, get_node_name(node));
  RETURN_IF_ERROR(disk);
  NullDisk null_disk(**runtime, **disk);
  return measure_server(**runtime, options.should_use_real_disk ? **disk : null_disk, config,
                        options);
}

}  // namespace
}  // namespace epochstore::server_benchmark

int main(int argument_count, char** arguments) {
  epochstore::server_benchmark::Options options;
  CLI::App command("Measures one server's write rate, in a temporary directory under TMPDIR");
  command.option_defaults()->always_capture_default();
  command.add_option("--bytes", options.byte_count, "Record bytes to write")
      ->check(CLI::Range(uint64_t{1} << 20, uint64_t{1} << 40));
  command.add_option("--record-bytes", options.record_bytes, "Size of each batch's record")
      ->check(CLI::Range(256, 16 << 20));
  command.add_option("--senders", options.sender_count, "Sending threads")
      ->check(CLI::Range(1, 64));
  command.add_option("--connections", options.connections_per_sender, "Connections per sender")
      ->check(CLI::Range(1, 256));
  command.add_flag("--real-disk", options.should_use_real_disk,
                   "Write the segments instead of discarding them");
  CLI11_PARSE(command, argument_count, arguments);

  const epochstore::Status status = epochstore::server_benchmark::run_benchmark(options);
  if (!status.is_ok()) fmt::print(stderr, "error: {}\n", status.to_string());
  return status.is_ok() ? 0 : 1;
}
