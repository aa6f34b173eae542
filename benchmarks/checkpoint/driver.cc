#include "benchmarks/checkpoint/driver.h"

#include <algorithm>
#include <cmath>
#include <condition_variable>
#include <random>
#include <set>
#include <thread>

#include "benchmarks/checkpoint/clock.h"
#include "benchmarks/checkpoint/host_relay.h"
#include "benchmarks/checkpoint/report.h"
#include "benchmarks/checkpoint/restart_profile.h"
#include "benchmarks/checkpoint/supervisor.h"
#include "benchmarks/checkpoint/verifier.h"
#include "benchmarks/checkpoint/worker_group.h"
#include "cli/output.h"
#include "common/error.h"
#include "runtime/process_limits.h"

namespace epochstore::bench {
namespace {

constexpr uint32_t kMaxAttemptCount = 10;
constexpr double kUsageTimeoutSeconds = 10;
// Aggregation counts as idle once nothing is pending and no byte count has changed for this long.
constexpr double kIdleSeconds = 1.5;

// The arrivals of all writer processes for one attempt.
struct AttemptOutcome {
  uint32_t commit_count = 0;
  std::optional<std::string> abort_reason;
  uint32_t min_copy_count = UINT32_MAX;
  double start_time = 0;
  double join_seconds = 0;
  double blocked_seconds = 0;
  double acknowledgement_time = 0;
  double decision_time = 0;
  uint64_t written_bytes = 0;
  std::map<uint32_t, HostMeasurement> hosts;

  void add_arrival(const Arrival& arrival, uint32_t host_index) {
    if (arrival.has_join_time()) {
      join_seconds = std::max(join_seconds, arrival.join_time() - start_time);
    }
    if (arrival.is_aborted()) {
      abort_reason = arrival.abort_reason();
      return;
    }
    ++commit_count;
    blocked_seconds = std::max(blocked_seconds, arrival.blocked_seconds());
    min_copy_count = std::min(min_copy_count, arrival.min_copy_count());
    acknowledgement_time = std::max(acknowledgement_time, arrival.acknowledgement_time());
    decision_time = std::max(decision_time, arrival.decision_time());
    written_bytes += arrival.written_bytes();
    HostMeasurement& host = hosts[host_index];
    host.acknowledgement_seconds =
        std::max(host.acknowledgement_seconds, arrival.acknowledgement_time() - start_time);
    host.user_bytes += arrival.written_bytes();
  }
};

// The times of a writer fault, as the other writer processes observe them.
struct WriterFault {
  std::optional<double> time;
  std::optional<double> abort_time;  // The earliest.
  std::string abort_reason;
};

class Driver {
 public:
  Driver(const CheckpointOptions& options, WorkerGroup& workers, Deployment& deployment,
         Measurements& measurements)
      : options_(options),
        workload_(create_workload(options.workload)),
        workers_(workers),
        deployment_(deployment),
        measurements_(measurements),
        container_name_(fmt::format("bench-{:08x}", std::random_device()())) {}

  Status run_benchmark() {
    RETURN_IF_ERROR(deployment_.create_container(container_name_));
    if (options_.link_sink_port != 0) RETURN_IF_ERROR(measure_link_roofline());
    measurements_.launch_usage = deployment_.sample_usage(kUsageTimeoutSeconds);
    Status status = connect_workers();
    if (status.is_ok()) status = run_checkpoints();
    // The counts of elections and repairs also help to explain a failure.
    measurements_.checkpoint_usage = deployment_.sample_usage(kUsageTimeoutSeconds);
    RETURN_IF_ERROR(status);
    RETURN_IF_ERROR(deployment_.finish_checkpoints(measurements_.details, start_time_));
    measure_idle_usage();
    if (options_.idle_read_seconds != 0) RETURN_IF_ERROR(run_idle_reads());
    check_observed_epochs();
    RETURN_IF_ERROR(run_phase(Release::RELEASE_SNAPSHOTS));
    if (!options_.should_skip_restart) RETURN_IF_ERROR(run_restart());
    if (options_.should_measure_rebuild) {
      RETURN_IF_ERROR(deployment_.measure_rebuild(measurements_.details));
    }
    return deployment_.delete_container();
  }

 private:
  Release make_release(Release::Phase phase) {
    Release release;
    release.set_phase(phase);
    release.set_container_name(container_name_);
    if (unannounced_commit_) *release.mutable_commit() = *std::exchange(unannounced_commit_, {});
    return release;
  }

  Status run_phase(Release::Phase phase) {
    return workers_.run_phase(make_release(phase), [this](const Arrival& arrival) {
      merge_results(measurements_.reads, arrival);
    });
  }

  Status measure_link_roofline() {
    RETURN_IF_ERROR(run_phase(Release::CONNECT_TO_SINKS));
    const double start_time = get_time();
    RETURN_IF_ERROR(run_phase(Release::SEND_TO_SINKS));
    measurements_.link_roofline_bytes_per_second =
        static_cast<double>(options_.workload.epoch_bytes) / (get_time() - start_time);
    return {};
  }

  Status connect_workers() {
    const double start_time = get_time();
    double connect_time = start_time;
    RETURN_IF_ERROR(workers_.run_phase(make_release(Release::CONNECT), [&](const Arrival& arrival) {
      connect_time = std::max(connect_time, arrival.connect_time());
    }));
    measurements_.connect_seconds = connect_time - start_time;
    return {};
  }

  uint32_t get_step_count() const { return measurements_.steps.size(); }

  // A sample queries every node, so the interval grows with the cluster.
  double get_sample_interval() const {
    return 0.08 + 0.002 * measurements_.initial_usage.servers.node_count;
  }

  void record_timeline(const std::stop_token& stop) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stopped;
    const auto interval = convert_to_duration(get_sample_interval());
    while (!stopped.wait_for(lock, stop, interval, [&] { return stop.stop_requested(); })) {
      const double time = get_time() - start_time_;
      add_sample(time, deployment_.sample_usage(2 * get_sample_interval()));
    }
  }

  void add_sample(double time, const Usage& usage) {
    measurements_.timeline.push_back(
        {time, usage.servers.written_bytes, usage.servers.used_bytes, usage.by_server});
  }

  Status run_checkpoints() {
    const Range writers{0, options_.writer_process_count};
    const double initial_writer_cpu_seconds = workers_.sum_cpu_seconds(writers);
    measurements_.initial_usage = deployment_.sample_usage(kUsageTimeoutSeconds);
    add_sample(0, measurements_.initial_usage);
    start_time_ = measurements_.start_time = get_time();
    measurements_.details["start_unix_time"] = get_unix_time();
    std::jthread sampler([this](const std::stop_token& stop) { record_timeline(stop); });
    double checkpoint_seconds = 0;
    while (get_step_count() < options_.workload.step_count ||
           checkpoint_seconds < options_.min_checkpoint_seconds) {
      RETURN_IF_ERROR(run_step(get_step_count()));
      checkpoint_seconds += measurements_.steps.back().get_seconds();
    }
    sampler.request_stop();
    RETURN_IF_ERROR(run_phase(Release::STOP_READING));
    measurements_.writer_cpu_seconds =
        workers_.sum_cpu_seconds(writers) - initial_writer_cpu_seconds;
    measurements_.client_peak_resident_bytes = workers_.get_max_peak_resident_bytes();
    return {};
  }

  Status run_step(uint32_t step) {
    const bool has_fault = step == options_.get_fault_step();
    if (has_fault) {
      const double expected_seconds = step == 0 ? 1 : measurements_.steps.back().get_seconds();
      RETURN_IF_ERROR(deployment_.begin_fault(last_epoch_ + 1, expected_seconds));
    }
    const double start_time = get_time();
    const auto outcome = repeat_attempts(has_fault && options_.has_ready_successor);
    RETURN_IF_ERROR(outcome);
    const auto commit = deployment_.complete_epoch(last_epoch_);
    RETURN_IF_ERROR(commit);
    // A snapshot that the driver takes is part of the commit.
    const double end_time = commit->snapshot_id() != 0 ? get_time() : outcome->decision_time;
    unannounced_commit_ = *commit;
    measurements_.steps.push_back({.epoch = last_epoch_,
                                   .start_time = start_time - start_time_,
                                   .end_time = end_time - start_time_,
                                   .join_seconds = outcome->join_seconds,
                                   .blocked_seconds = outcome->blocked_seconds,
                                   .commit_seconds = end_time - outcome->acknowledgement_time,
                                   .user_bytes = outcome->written_bytes,
                                   .min_copy_count = outcome->min_copy_count,
                                   .hosts = outcome->hosts});
    if (outcome->min_copy_count < 2) {
      record_violation(measurements_.reads, fmt::format("epoch {} committed with {} copies",
                                                        last_epoch_, outcome->min_copy_count));
    }
    if (!options_.should_print_json) {
      fmt::print(stderr, "epoch {} committed: {} in {:.3f} s, {} copies\n", last_epoch_,
                 cli::format_bytes(static_cast<double>(outcome->written_bytes)),
                 end_time - start_time, outcome->min_copy_count);
    }
    if (has_fault) RETURN_IF_ERROR(deployment_.end_fault());
    sleep_seconds(options_.epoch_interval_seconds);
    return {};
  }

  Result<AttemptOutcome> repeat_attempts(bool has_successor) {
    for (uint32_t attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
      auto outcome = run_attempt(has_successor && attempt == 0);
      if (!outcome.is_ok() || !outcome->abort_reason) return outcome;
      measurements_.abort_reasons.push_back(*outcome->abort_reason);
      if (outcome->commit_count == 0) continue;
      record_violation(
          measurements_.reads,
          fmt::format("epoch {} committed for some ranks and aborted for others", last_epoch_));
    }
    return make_error(ErrorCode::kEpochAborted, "{} successive attempts aborted; the last: {}",
                      kMaxAttemptCount, measurements_.abort_reasons.back());
  }

  // With `has_successor`, the outcome is that of the second of two epochs.
  Result<AttemptOutcome> run_attempt(bool has_successor) {
    Release release = make_release(Release::CHECKPOINT);
    if (has_successor) release.set_abandoned_epoch(++last_epoch_);
    release.set_epoch(++last_epoch_);
    AttemptOutcome outcome{.start_time = get_time()};
    WriterFault fault;
    RETURN_IF_ERROR(workers_.run_phase(release, [&](const Arrival& arrival) {
      if (arrival.is_failing()) {
        fault.time = arrival.send_time();
      } else if (!has_successor || arrival.worker_index() != 0) {
        outcome.add_arrival(arrival, arrival.worker_index() % options_.host_count);
      } else if (!arrival.is_aborted()) {
        record_violation(measurements_.reads, fmt::format("epoch {} committed for a paused writer",
                                                          release.abandoned_epoch()));
      }
      if (!fault.time || !arrival.has_abort_time()) return;
      if (!fault.abort_time) workers_.resume_first_writer();
      fault.abort_time = std::min(fault.abort_time.value_or(INFINITY), arrival.abort_time());
      fault.abort_reason = arrival.abort_reason();
    }));
    if (has_successor) {
      workers_.replace_first_writer();
      measurements_.abort_reasons.push_back(fault.abort_reason);
    }
    if (!measurements_.launch_seconds) {
      measurements_.launch_seconds =
          measurements_.connect_seconds.value_or(0) + outcome.join_seconds;
    }
    describe_writer_fault(fault, outcome);
    return outcome;
  }

  void describe_writer_fault(const WriterFault& fault, const AttemptOutcome& outcome) {
    if (!fault.time || !fault.abort_time) return;
    Json& details = measurements_.details["fault"];
    details["time"] = *fault.time - start_time_;
    details["end_time"] = std::max(*fault.abort_time, outcome.decision_time) - start_time_;
    details["abort_seconds"] = *fault.abort_time - *fault.time;
    details["abort_delay_seconds"] =
        *fault.abort_time - *fault.time - options_.writer_timeout_ms / 1000.0;
    if (outcome.abort_reason) return;
    details["is_successor_ready"] = outcome.acknowledgement_time < *fault.abort_time;
    details["successor_commit_seconds"] = outcome.decision_time - *fault.abort_time;
  }

  void check_observed_epochs() {
    const auto& epochs = measurements_.reads.observed_epochs();
    std::set<EpochNumber> observed_epochs(epochs.begin(), epochs.end());
    for (const StepMeasurement& step : measurements_.steps) observed_epochs.erase(step.epoch);
    for (const EpochNumber epoch : observed_epochs) {
      record_violation(measurements_.reads,
                       fmt::format("a reader observed epoch {}, which did not commit", epoch));
    }
  }

  std::vector<uint32_t> list_retained_steps() const {
    const auto& held_steps = measurements_.reads.held_steps();
    std::set<uint32_t> steps(held_steps.begin(), held_steps.end());
    for (uint32_t age = 1; age <= std::min(kRetainCount, get_step_count()); ++age) {
      steps.insert(get_step_count() - age);
    }
    return {steps.begin(), steps.end()};
  }

  void measure_idle_usage() {
    const double start_time = get_time();
    double change_time = start_time;
    Usage usage = deployment_.sample_usage(kUsageTimeoutSeconds);
    while (get_time() < change_time + kIdleSeconds &&
           get_time() < start_time + options_.timeout_seconds) {
      sleep_seconds(get_sample_interval());
      const RoleUsage previous =
          std::exchange(usage, deployment_.sample_usage(kUsageTimeoutSeconds)).servers;
      if (usage.servers.pending_aggregation_count != 0 ||
          usage.servers.used_bytes != previous.used_bytes) {
        change_time = get_time();
      }
    }
    measurements_.details["is_aggregation_idle"] = get_time() >= change_time + kIdleSeconds;
    measurements_.details["aggregation_drain_seconds"] = change_time - start_time;
    measurements_.idle_usage = usage;
    measurements_.idle_time = change_time - start_time_;
    measurements_.retained_bytes = workload_->count_visible_bytes(list_retained_steps());
  }

  Status run_idle_reads() {
    measurements_.idle_read_time = get_time() - start_time_;
    RETURN_IF_ERROR(run_phase(Release::RESUME_READING));
    sleep_seconds(options_.idle_read_seconds);
    return run_phase(Release::STOP_READING);
  }

  Status run_restart() {
    RETURN_IF_ERROR(deployment_.prepare_restart(measurements_.details));
    RETURN_IF_ERROR(run_phase(Release::RECONNECT));
    const Range writers{0, options_.writer_process_count};
    RestartProfile profile(options_.host_count);
    const auto collect_counters = [&](ReadCounterSums& sums) {
      return workers_.run_phase(make_release(Release::REPORT_READ_COUNTERS),
                                [&](const Arrival& arrival) { sums.add_arrival(arrival); });
    };
    RETURN_IF_ERROR(collect_counters(profile.initial_counters));
    const Usage before = deployment_.sample_usage(get_sample_interval());
    const double initial_client_cpu_seconds = workers_.sum_cpu_seconds(writers);
    const double start_time = get_time();
    RETURN_IF_ERROR(workers_.run_phase(make_release(Release::RESTART), [&](const Arrival& arrival) {
      merge_results(measurements_.reads, arrival);
      profile.add_process(arrival);
    }));
    measurements_.restart_seconds = get_time() - start_time;
    measurements_.details["restart_start_time"] = start_time - start_time_;
    const Usage after = deployment_.sample_usage(get_sample_interval());
    const double client_cpu_seconds =
        workers_.sum_cpu_seconds(writers) - initial_client_cpu_seconds;
    RETURN_IF_ERROR(collect_counters(profile.final_counters));
    measurements_.details["restart_usage"] =
        summarize_restart_usage(client_cpu_seconds, before.servers, after.servers);
    measurements_.details["restart_profile"] = profile.summarize(before, after);
    measurements_.restart_bytes = workload_->count_visible_bytes(std::vector{get_step_count() - 1});
    return {};
  }

  const CheckpointOptions& options_;
  const std::unique_ptr<Workload> workload_;
  WorkerGroup& workers_;
  Deployment& deployment_;
  Measurements& measurements_;
  const std::string container_name_;
  EpochNumber last_epoch_ = 0;
  std::optional<Commit> unannounced_commit_;
  double start_time_ = 0;
};

}  // namespace

int run_checkpoint_benchmark(const CheckpointOptions& options, const Backend& backend) {
  raise_descriptor_limit();
  if (options.host_index != 0) return run_secondary_host(options, backend);
  auto workers = WorkerGroup::start(options, backend);
  if (!workers.is_ok()) return print_error(workers.status());
  const auto deployment = backend.deploy();
  if (!deployment.is_ok()) return print_error(deployment.status());

  Measurements measurements;
  measurements.details["system"] = backend.name;
  const Status status = Driver(options, *workers, **deployment, measurements).run_benchmark();
  if (!status.is_ok()) measurements.details["error"] = status.to_string();
  const bool has_violation = measurements.reads.violation_count() != 0;
  workers->release_exit(status.is_ok() && !has_violation);
  const Json report = build_report(options, measurements);
  if (options.should_print_json) {
    print_report(report, /*as_json=*/true);
  } else {
    print_summary(report);
  }
  if (!status.is_ok()) return print_error(status);
  return has_violation ? kViolationExitCode : 0;
}

}  // namespace epochstore::bench
