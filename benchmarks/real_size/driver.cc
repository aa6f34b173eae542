#include "benchmarks/real_size/driver.h"

#include <sys/socket.h>
#include <sys/wait.h>

#include <ctime>

#include "benchmarks/checkpoint/clock.h"
#include "benchmarks/checkpoint/report.h"
#include "benchmarks/checkpoint/socket.h"
#include "benchmarks/checkpoint/supervisor.h"
#include "benchmarks/real_size/model_state.h"
#include "benchmarks/real_size/rank.h"
#include "cluster/local_cluster.h"
#include "common/error.h"

namespace epochstore::rank_benchmark {
namespace {

using bench::Json;

constexpr double kPhaseTimeoutSeconds = 600;
constexpr double kCopyCount = 3;

double get_cpu_seconds(std::span<const pid_t> pids) {
  double seconds = 0;
  for (const pid_t pid : pids) {
    clockid_t clock{};
    timespec time{};
    if (::clock_getcpuclockid(pid, &clock) == 0) ::clock_gettime(clock, &time);
    seconds += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
  }
  return seconds;
}

double count_file_bytes(const std::filesystem::path& directory) {
  double byte_count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    std::error_code error;
    const uint64_t size = entry.file_size(error);
    if (!error && entry.path().extension() == ".segment") byte_count += static_cast<double>(size);
  }
  return byte_count;
}

class Driver {
 public:
  Driver(const Options& options, const std::filesystem::path& directory)
      : options_(options), directory_(directory), config_path_(directory / kConfigFileName) {}

  Result<Json> measure_phases() {
    RETURN_IF_ERROR(start_ranks());
    RETURN_IF_ERROR(start_cluster());
    Json report{{"byte_count", byte_count_}};
    RETURN_IF_ERROR(run_phase({Phase::kAllocate}));
    RETURN_IF_ERROR(measure_phase({Phase::kCopyMemory}, report["memcpy"]));
    RETURN_IF_ERROR(measure_tcp(Phase::kSendTcp, report["tcp"]));
    RETURN_IF_ERROR(measure_tcp(Phase::kStoreTcp, report["stored_tcp"]));
    RETURN_IF_ERROR(run_phase({Phase::kGenerate}));
    for (uint32_t epoch = 1; epoch <= options_.epoch_count; ++epoch) {
      if (epoch > 1) bench::sleep_seconds(options_.epoch_interval_seconds);
      // A null disk loses the catalog, which a second epoch of the container would read.
      if (epoch == 1 || options_.has_null_disk()) RETURN_IF_ERROR(create_container(epoch));
      if (options_.should_touch_free_memory) RETURN_IF_ERROR(run_phase({Phase::kTouchFreeMemory}));
      Json& write = report["write"] = Json::object();
      RETURN_IF_ERROR(measure_phase({.phase = Phase::kWrite, .epoch = epoch}, write));
      write["blocked_seconds"] =
          std::ranges::max(replies_, {}, &Reply::blocked_seconds).blocked_seconds;
      write["blocked_cpu_seconds"] =
          std::ranges::max(replies_, {}, &Reply::blocked_cpu_seconds).blocked_cpu_seconds;
      write["blocked_memcpy_count"] =
          write["blocked_seconds"].get<double>() / report["memcpy"]["seconds"].get<double>();
      write["roofline_share"] =
          kCopyCount * report["tcp"]["seconds"].get<double>() / write["seconds"].get<double>();
      write["min_copy_count"] = replies_.front().min_copy_count;
      if (epoch != 1) continue;
      report["first_write"] = Json(write);
      report["file_bytes_per_byte"] = count_file_bytes(directory_) / byte_count_;
    }
    if (options_.has_null_disk()) return report;
    RETURN_IF_ERROR(run_phase({Phase::kClear}));
    RETURN_IF_ERROR(measure_phase({Phase::kRestart}, report["restart"]));
    RETURN_IF_ERROR(run_phase({Phase::kVerify}));
    return report;
  }

 private:
  Status start_ranks() {
    for (uint32_t rank = 0; rank < options_.rank_count; ++rank) {
      std::array<int, 2> ends{};
      if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) != 0) {
        return make_system_error(errno, "socketpair");
      }
      sockets_.emplace_back(ends[0]);
      const ScopedDescriptor rank_socket(ends[1]);
      const Result<pid_t> pid = bench::fork_child([&] {
        sockets_.clear();
        const Status status = run_rank(options_, rank, config_path_, rank_socket);
        return status.is_ok() ? 0 : bench::print_error(status);
      });
      RETURN_IF_ERROR(pid);
      pids_["ranks"].push_back(*pid);
    }
    return {};
  }

  Status start_cluster() {
    const std::filesystem::path executable = options_.has_null_disk()
                                                 ? std::filesystem::read_symlink("/proc/self/exe")
                                                 : find_epochstore_executable();
    auto cluster = cluster::LocalCluster::create(
        {.directory = directory_, .executable = executable, .stop_with_parent = true},
        {.server_count = options_.server_count, .coordinator_count = 1});
    RETURN_IF_ERROR(cluster);
    cluster_ = *std::move(cluster);
    RETURN_IF_ERROR(cluster_->start());
    for (uint32_t index = 0; index < options_.server_count; ++index) {
      pids_["servers"].push_back(cluster_->get_pid({cluster::Role::kServer, index}).value_or(-1));
    }
    return {};
  }

  // The command line takes the options of any version, so this file builds against all of them.
  Status create_container(uint32_t index) {
    std::vector<std::string> arguments{find_epochstore_executable(),
                                       "container",
                                       "create",
                                       get_container_name(index),
                                       "--config",
                                       config_path_,
                                       "--retain-count=1"};
    arguments.insert(arguments.end(), options_.container_options.begin(),
                     options_.container_options.end());
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
    const Result<pid_t> pid = bench::fork_child([&] {
      ::dup2(STDERR_FILENO, STDOUT_FILENO);
      return ::execv(pointers.front(), pointers.data());
    });
    RETURN_IF_ERROR(pid);
    if (int exit_status = 0; ::waitpid(*pid, &exit_status, 0) != *pid || exit_status != 0) {
      return {ErrorCode::kInvalidArgument, "`epochstore container create` failed"};
    }
    RETURN_IF_ERROR(run_phase({Phase::kOpenContainer, index}));
    if (const pid_t agent = replies_.front().agent_pid; agent != 0) pids_["agent"] = {agent};
    return {};
  }

  Status run_phase(const Command& command) {
    for (const ScopedDescriptor& socket : sockets_) {
      RETURN_IF_ERROR(
          bench::send_bytes(socket, {reinterpret_cast<const char*>(&command), sizeof command}));
    }
    replies_.assign(sockets_.size(), {});
    for (size_t rank = 0; rank < sockets_.size(); ++rank) {
      RETURN_IF_ERROR(bench::receive_bytes(
          sockets_[rank], {reinterpret_cast<char*>(&replies_[rank]), sizeof(Reply)},
          bench::get_time() + kPhaseTimeoutSeconds));
    }
    return {};
  }

  Status measure_phase(const Command& command, Json& report) {
    std::map<std::string, double> start_seconds;
    for (const auto& [role, pids] : pids_) start_seconds[role] = get_cpu_seconds(pids);
    const double start_time = bench::get_time();
    RETURN_IF_ERROR(run_phase(command));
    const double seconds = bench::get_time() - start_time;
    report = {{"seconds", seconds}, {"bytes_per_second", byte_count_ / seconds}};
    double total = 0;
    for (const auto& [role, pids] : pids_) {
      const double cost = (get_cpu_seconds(pids) - start_seconds[role]) / byte_count_ * 1e9;
      report["cpu_seconds_per_gb"][role] = cost;
      total += cost;
    }
    report["cpu_seconds_per_gb"]["total"] = total;
    return {};
  }

  Status measure_tcp(Phase phase, Json& report) {
    RETURN_IF_ERROR(measure_phase({phase}, report));
    double seconds = 0;
    for (const Reply& reply : replies_) seconds += reply.receiver_cpu_seconds;
    report["receiver_cpu_seconds_per_gb"] = seconds / byte_count_ * 1e9;
    return {};
  }

  const Options& options_;
  const std::filesystem::path directory_;
  const std::filesystem::path config_path_;
  const double byte_count_ = static_cast<double>(
      options_.rank_count * ModelState::count_fields(options_.rank_bytes) * ModelState::kTileBytes);
  std::unique_ptr<cluster::LocalCluster> cluster_;
  std::vector<ScopedDescriptor> sockets_;           // By rank.
  std::vector<Reply> replies_;                      // To the last command, by rank.
  std::map<std::string, std::vector<pid_t>> pids_;  // By role.
};

}  // namespace

std::filesystem::path find_epochstore_executable() {
  return std::filesystem::read_symlink("/proc/self/exe").replace_filename("epochstore");
}

Status run_benchmark(const Options& options, const std::filesystem::path& directory) {
  // A real client host has enough ranks to start an agent.
  ::setenv("EPOCHSTORE_AGENT", "on", /*replace=*/0);
  const Result<Json> report = Driver(options, directory).measure_phases();
  RETURN_IF_ERROR(report);
  bench::print_report(*report, options.should_print_json);
  return {};
}

}  // namespace epochstore::rank_benchmark
