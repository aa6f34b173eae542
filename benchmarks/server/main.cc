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

double get_thread_cpu_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

// Keeps the calling thread on its current CPU, and returns the other CPUs that it could use. Linux
// would otherwise wake the senders on the server's CPU, which remote clients cannot share.
cpu_set_t reserve_current_cpu() {
  cpu_set_t other_cpus{};
  sched_getaffinity(0, sizeof other_cpus, &other_cpus);
  const int cpu = sched_getcpu();
  if (cpu < 0 || CPU_COUNT(&other_cpus) < 2) return other_cpus;
  CPU_CLR(cpu, &other_cpus);
  cpu_set_t own_cpu{};
  CPU_SET(cpu, &own_cpu);
  sched_setaffinity(0, sizeof own_cpu, &own_cpu);
  return other_cpus;
}

// Runs the server's loop until every sender has ended. Returns the sum of their results.
Result<uint64_t> run_senders(SystemRuntime& runtime, const Config& config, const Options& options) {
  const uint32_t connection_count = options.connections_per_sender;
  const cpu_set_t sender_cpus = reserve_current_cpu();
  uint32_t running_count = options.sender_count;
  std::vector<std::future<Result<uint64_t>>> senders;
  senders.reserve(options.sender_count);
  for (uint32_t index = 0; index < options.sender_count; ++index) {
    const SenderOptions sender_options{index * connection_count, connection_count,
                                       options.byte_count / options.sender_count / connection_count,
                                       options.record_bytes};
    senders.push_back(std::async(std::launch::async, [&, sender_options] {
      sched_setaffinity(0, sizeof sender_cpus, &sender_cpus);
      Result<uint64_t> result = run_sender(config, sender_options);
      runtime.post([&] {
        if (--running_count == 0) runtime.stop();
      });
      return result;
    }));
  }
  // The senders would wait forever for a server whose loop has failed.
  if (const Status status = runtime.run(); !status.is_ok()) abort_on_missing_value(status);
  uint64_t total_bytes = 0;
  for (auto& sender : senders) {
    const Result<uint64_t> byte_count = sender.get();
    RETURN_IF_ERROR(byte_count);
    total_bytes += *byte_count;
  }
  return total_bytes;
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
  const double start_cpu_seconds = get_thread_cpu_seconds();
  const Result<uint64_t> byte_count = run_senders(runtime, config, options);
  RETURN_IF_ERROR(byte_count);
  RETURN_IF_ERROR(run_task(runtime, (*server)->shut_down()));

  const double cpu_seconds = get_thread_cpu_seconds() - start_cpu_seconds;
  const double seconds = std::chrono::duration<double>(runtime.get_time() - start_time).count();
  const auto record_bytes = static_cast<double>(*byte_count);
  const double written_bytes = runtime.get_metrics().get_series("storage_written_bytes_total");
  if (written_bytes < record_bytes) {
    return make_error(ErrorCode::kCorruption, "the server acknowledged {} bytes and wrote {}",
                      record_bytes, written_bytes);
  }
  const nlohmann::ordered_json report{{"bytes_per_second", record_bytes / seconds},
                                      {"loop_cpu_seconds_per_gb", cpu_seconds / record_bytes * 1e9},
                                      {"loop_utilization", cpu_seconds / seconds},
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
