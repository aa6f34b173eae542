#include "benchmarks/checkpoint/epochstore/ensemble.h"

#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <numeric>

#include "benchmarks/checkpoint/report.h"
#include "benchmarks/checkpoint/run_concurrently.h"
#include "benchmarks/checkpoint/supervisor.h"
#include "cluster/local_cluster.h"
#include "epochstore/client.h"

namespace epochstore::bench {
namespace {

using cluster::LocalCluster;
using cluster::NodeId;

constexpr uint32_t kCoordinatorCount = 3;
constexpr uint32_t kJobsPerClient = 40;  // A client has one thread.
constexpr uint64_t kChunksPerGroup = 2;  // A checkpoint then reaches 86% of the groups.
// Below the minute for which a node remembers its longest step.
constexpr auto kSampleInterval = std::chrono::seconds(20);
constexpr const char* kArrayName = "field";

// No two elements of any jobs and epochs are equal.
std::vector<uint64_t> make_values(uint64_t job, EpochNumber epoch, uint64_t element_count) {
  std::vector<uint64_t> values(element_count);
  std::iota(values.begin(), values.end(), job << 48 | epoch << 32);
  return values;
}

// Returns the seconds from the last acknowledged write to the decision.
Result<double> write_checkpoint(const Container& container, EpochNumber number,
                                const std::vector<uint64_t>& values) {
  auto epoch = container.open_epoch(number, {.run_id = "ensemble"});
  RETURN_IF_ERROR(epoch);
  auto array = epoch->require_array(kArrayName, {DataType::kUint64, {values.size()}, {1}});
  RETURN_IF_ERROR(array);
  RETURN_IF_ERROR(array->write(Hyperslab{{0}, {values.size()}},
                               {values.data(), std::span(values).size_bytes()}));
  const auto commit = epoch->commit();
  RETURN_IF_ERROR(commit);
  return get_time() - convert_to_seconds(commit->acknowledgement_time);
}

Result<bool> has_values(const Container& container, const std::vector<uint64_t>& expected) {
  const auto snapshot = container.acquire_snapshot();
  RETURN_IF_ERROR(snapshot);
  const auto array = snapshot->open_array(kArrayName);
  RETURN_IF_ERROR(array);
  std::vector<uint64_t> values(expected.size());
  RETURN_IF_ERROR(array->read(Hyperslab{{0}, {values.size()}},
                              {values.data(), std::span(values).size_bytes()}));
  return values == expected;
}

class Ensemble {
 public:
  Ensemble(const EnsembleOptions& options, LocalCluster& cluster)
      : options_(options), cluster_(cluster) {}

  Status run_phases(Json& report) {
    RETURN_IF_ERROR(cluster_.start(convert_to_duration(options_.timeout_seconds)));
    const auto status = cluster_.get_admin_client().get_cluster_status(kSampleInterval);
    RETURN_IF_ERROR(status);
    report["group_count"] = status->group_count();
    RETURN_IF_ERROR(create_containers());
    for (uint32_t server = 0; server < options_.down_server_count; ++server) {
      RETURN_IF_ERROR(cluster_.kill_node({cluster::Role::kServer, server}));
    }
    RETURN_IF_ERROR(measure_checkpoints(report));
    RETURN_IF_ERROR(measure_idle_leader(report));
    RETURN_IF_ERROR(measure_failover(report));
    return verify_checkpoints(report);
  }

 private:
  struct Sample {
    double time = 0;
    NodeId leader;
    double cpu_seconds = 0;     // Of that coordinator.
    double election_count = 0;  // Of all coordinators.
  };

  // The last container is for the commit after the failover.
  Status create_containers() {
    for (uint32_t job = 0; job <= options_.job_count; ++job) {
      if (job % kJobsPerClient == 0) {
        auto client = Client::connect(cluster_.get_config().path);
        RETURN_IF_ERROR(client);
        clients_.push_back(*std::move(client));
      }
      wire::Message request;
      const std::string& name = *request.mutable_get_container()->mutable_name() =
          fmt::format("job-{}", job);
      auto container = clients_.back().create_container(
          name, {.code = options_.codes[job % options_.codes.size()],
                 .group_count = options_.container_group_count});
      RETURN_IF_ERROR(container);
      containers_.push_back(*std::move(container));
      const auto response = cluster_.get_admin_client().call_leader(request, kSampleInterval);
      RETURN_IF_ERROR(response);
      group_counts_.push_back(response->container_info().layout().group_count());
    }
    return {};
  }

  Result<Sample> sample_coordinators() {
    wire::Message request;
    request.mutable_get_node_status();
    Sample sample{.time = get_time()};
    for (uint32_t index = 0; index < kCoordinatorCount; ++index) {
      const auto response = cluster_.get_admin_client().call_node(
          cluster_.get_config().coordinators[index].address, request);
      RETURN_IF_ERROR(response);
      std::map<std::string, double> metrics;
      for (const auto& metric : response->node_status().metrics()) {
        metrics[metric.name()] = metric.value();
      }
      sample.election_count += metrics["raft_elections_total"];
      if (!response->node_status().is_leader()) continue;
      sample.leader = {cluster::Role::kCoordinator, index};
      sample.cpu_seconds = metrics["process_cpu_seconds_total"];
      step_seconds_ = std::max(step_seconds_, metrics["longest_step_seconds"]);
      step_cpu_seconds_ = std::max(step_cpu_seconds_, metrics["longest_step_cpu_seconds"]);
    }
    return sample;
  }

  Status measure_checkpoints(Json& report) {
    const Result<Sample> start = sample_coordinators();
    RETURN_IF_ERROR(start);
    std::vector<double> commit_seconds(size_t{options_.job_count} * options_.epoch_count);
    const auto run_job = [&](size_t job) -> Status {
      for (EpochNumber epoch = 1; epoch <= options_.epoch_count; ++epoch) {
        const Result<double> seconds = write_checkpoint(
            containers_[job], epoch, make_values(job, epoch, kChunksPerGroup * group_counts_[job]));
        RETURN_IF_ERROR(seconds);
        commit_seconds[job * options_.epoch_count + epoch - 1] = *seconds;
      }
      return {};
    };
    auto jobs = std::async(std::launch::async,
                           [&] { return run_concurrently(options_.job_count, run_job); });
    while (jobs.wait_for(kSampleInterval) != std::future_status::ready) {
      std::ignore = sample_coordinators();  // Only for the longest step.
    }
    const Result<double> seconds = jobs.get();
    RETURN_IF_ERROR(seconds);
    sleep_seconds(options_.idle_seconds);  // The reports about the last commits follow.
    const Result<Sample> end = sample_coordinators();
    RETURN_IF_ERROR(end);
    report["checkpoint_seconds"] = *seconds;
    report["commit_seconds"] = summarize_values(commit_seconds);
    report["election_count"] = std::lround(end->election_count - start->election_count);
    if (end->election_count != start->election_count) return {};
    const double mean_group_count =
        std::reduce(group_counts_.begin(), group_counts_.end() - 1, 0.0) / options_.job_count;
    report["leader_cpu_seconds_per_group"] = (end->cpu_seconds - start->cpu_seconds) /
                                             static_cast<double>(commit_seconds.size()) /
                                             mean_group_count;
    return {};
  }

  Status measure_idle_leader(Json& report) {
    const Result<Sample> start = sample_coordinators();
    RETURN_IF_ERROR(start);
    sleep_seconds(options_.idle_seconds);
    const Result<Sample> end = sample_coordinators();
    RETURN_IF_ERROR(end);
    report["idle_leader_cpu_fraction"] =
        (end->cpu_seconds - start->cpu_seconds) / (end->time - start->time);
    return cluster_.get_admin_client().get_cluster_status(kSampleInterval).status();
  }

  Status measure_failover(Json& report) {
    const Result<Sample> sample = sample_coordinators();
    RETURN_IF_ERROR(sample);
    report["longest_step_seconds"] = step_seconds_;
    report["longest_step_cpu_seconds"] = step_cpu_seconds_;
    const double start_time = get_time();
    RETURN_IF_ERROR(cluster_.kill_node(sample->leader));
    RETURN_IF_ERROR(write_checkpoint(containers_.back(), 1, make_values(options_.job_count, 1, 1)));
    report["failover_seconds"] = get_time() - start_time;
    return {};
  }

  Status verify_checkpoints(Json& report) {
    uint32_t violation_count = 0;
    for (uint32_t job = 0; job < options_.job_count; ++job) {
      const Result<bool> is_correct =
          has_values(containers_[job],
                     make_values(job, options_.epoch_count, kChunksPerGroup * group_counts_[job]));
      RETURN_IF_ERROR(is_correct);
      violation_count += !*is_correct;
    }
    report["violation_count"] = violation_count;
    return {};
  }

  const EnsembleOptions& options_;
  LocalCluster& cluster_;
  std::vector<uint32_t> group_counts_;  // Parallel to `containers_`.
  std::vector<Client> clients_;
  std::vector<Container> containers_;  // By job.
  double step_seconds_ = 0;            // The longest of a leader so far.
  double step_cpu_seconds_ = 0;
};

int run_ensemble(const EnsembleOptions& options, const std::filesystem::path& directory) {
  // A commit has no deadline. The supervisor cleans up after this process.
  std::thread([timeout_seconds = options.timeout_seconds] {
    sleep_seconds(timeout_seconds);
    _exit(print_error(
        make_error(ErrorCode::kTimeout, "the run exceeded --timeout-seconds {}", timeout_seconds)));
  }).detach();
  const auto cluster = LocalCluster::create({.directory = directory, .stop_with_parent = true},
                                            {.server_count = options.server_count,
                                             .coordinator_count = kCoordinatorCount,
                                             .group_count = options.group_count});
  if (!cluster.is_ok()) return print_error(cluster.status());
  Json report = {{"server_count", options.server_count}, {"job_count", options.job_count}};
  const Status status = Ensemble(options, **cluster).run_phases(report);
  print_report(report, options.should_print_json);
  if (!status.is_ok()) return print_error(status);
  return report["violation_count"] == 0 ? 0 : kViolationExitCode;
}

}  // namespace

void add_ensemble_options(CLI::App& command, EnsembleOptions& options) {
  command.option_defaults()->always_capture_default();
  command.add_option("--servers", options.server_count, "Servers of the local cluster");
  command.add_option("--groups", options.group_count, "Its replica groups; 0: the default");
  command.add_option("--codes", options.codes, "The jobs' erasure codes in turn, such as 1+2,8+2")
      ->delimiter(',');
  command.add_option("--container-groups", options.container_group_count,
                     "Groups of each job's container; default: all");
  command.add_option("--jobs", options.job_count, "Each has one rank, thread and container")
      ->check(CLI::Range(1U, 10'000U));
  command.add_option("--epochs", options.epoch_count, "Checkpoints per job")
      ->check(CLI::Range(1U, 65'535U));
  command.add_option("--down-servers", options.down_server_count,
                     "Servers to kill before the first checkpoint");
  command.add_option("--idle-seconds", options.idle_seconds, "Duration of the idle measurement")
      ->check(CLI::Range(0.001, 1e6));
  command.add_option("--timeout-seconds", options.timeout_seconds, "Limit for the whole run")
      ->check(CLI::Range(0.001, 1e6));
  command.add_option("--directory", options.directory, "Parent of the temporary data directory");
  command.add_flag("--json", options.should_print_json, "Print one JSON object");
}

int run_ensemble_command(const EnsembleOptions& options) {
  return supervise_with_directory(
      options.directory, /*should_keep=*/false,
      [&](const std::filesystem::path& directory) { return run_ensemble(options, directory); });
}

}  // namespace epochstore::bench
