#include "benchmarks/checkpoint/worker.h"

#include <sys/resource.h>
#include <sys/socket.h>

#include "benchmarks/checkpoint/clock.h"
#include "benchmarks/checkpoint/socket.h"
#include "benchmarks/checkpoint/supervisor.h"
#include "common/error.h"

namespace epochstore::bench {
namespace {

// Between two releases the driver can run several phases of its own, each with the full timeout.
constexpr double kReleaseTimeoutFactor = 5;

double convert_to_seconds(timeval time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
}

Status run_phase(WorkerContext& context, WorkerRole& role, const Release& release,
                 Arrival& result) {
  if (release.phase() == Release::CONNECT || release.phase() == Release::RECONNECT) {
    auto session = context.backend.connect(release.container_name());
    RETURN_IF_ERROR(session);
    result.set_connect_time(get_time());
    context.session = *std::move(session);
  }
  return role.run_phase(release, result);
}

Status run_worker(const CheckpointOptions& options, const Backend& backend,
                  const ScopedDescriptor& socket, uint32_t worker_index) {
  const bool is_replacement = worker_index == options.get_replacement_index();
  const uint32_t index = is_replacement ? 0 : worker_index;
  const bool is_writer = index < options.writer_process_count;
  // Never destroyed: the process exits next, and a destructor can block on a failed cluster.
  auto& context =
      *new WorkerContext{.options = options,
                         .backend = backend,
                         .socket = socket,
                         .process_index = is_writer ? index : index - options.writer_process_count,
                         .is_replacement = is_replacement,
                         .workload = create_workload(options.workload)};
  WorkerRole& role = *(is_writer ? create_writer_role : create_reader_role)(context).release();

  RETURN_IF_ERROR(send_arrival(socket, {}));
  // Readers and an unused replacement do not take part in the barrier between checkpoints.
  bool is_writing = is_writer && !is_replacement;
  while (true) {
    Release release;
    RETURN_IF_ERROR(receive_message(socket, release, get_release_deadline(options)));
    if (release.phase() == Release::EXIT) return {};
    context.progress.apply_release(release);
    if (is_replacement && release.abandoned_epoch() != 0) is_writing = true;
    if (!is_writing && release.phase() == Release::CHECKPOINT) continue;
    Arrival result;
    const Status status = run_phase(context, role, release, result);
    if (!status.is_ok()) result.set_error(status.to_string());
    // The first worker of each host accounts for its agent.
    if (worker_index == options.host_index && context.session) {
      result.set_cpu_seconds(context.session->get_agent_cpu_seconds());
    }
    RETURN_IF_ERROR(send_arrival(socket, std::move(result)));
  }
}

}  // namespace

void Progress::apply_release(const Release& release) {
  const std::lock_guard lock(mutex_);
  if (release.has_commit()) commits_.push_back(release.commit());
  if (release.phase() == Release::CHECKPOINT) attempt_epoch_ = release.epoch();
  changed_.notify_all();
}

std::vector<Commit> Progress::list_commits() const {
  const std::lock_guard lock(mutex_);
  return commits_;
}

uint32_t Progress::get_commit_count() const {
  const std::lock_guard lock(mutex_);
  return commits_.size();
}

Commit Progress::get_last_commit() const {
  const std::lock_guard lock(mutex_);
  return commits_.empty() ? Commit() : commits_.back();
}

Result<std::vector<EpochNumber>> Progress::get_history(EpochNumber epoch,
                                                       double timeout_seconds) const {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, convert_to_duration(timeout_seconds),
                    [&] { return attempt_epoch_ >= epoch; });
  std::vector<EpochNumber> history;
  for (const Commit& commit : commits_) {
    history.push_back(commit.epoch());
    if (commit.epoch() == epoch) return history;
  }
  if (epoch != attempt_epoch_) {
    return make_error(ErrorCode::kCorruption, "a snapshot has epoch {}, which did not commit",
                      epoch);
  }
  // The driver checks afterwards that this attempt committed.
  history.push_back(epoch);
  return history;
}

Status send_arrival(const ScopedDescriptor& socket, Arrival arrival) {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  arrival.set_cpu_seconds(arrival.cpu_seconds() + convert_to_seconds(usage.ru_utime) +
                          convert_to_seconds(usage.ru_stime));
  arrival.set_peak_resident_bytes(usage.ru_maxrss * 1024);
  arrival.set_send_time(get_time());
  return send_message(socket, arrival);
}

double get_release_deadline(const CheckpointOptions& options) {
  return get_time() + kReleaseTimeoutFactor * options.timeout_seconds;
}

Result<std::vector<WorkerProcess>> fork_workers(const CheckpointOptions& options,
                                                const Backend& backend) {
  std::vector<WorkerProcess> workers;
  for (uint32_t index = options.host_index; index < options.get_worker_count();
       index += options.host_count) {
    std::array<int, 2> descriptors{};
    if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) != 0) {
      return make_system_error(errno, "socketpair");
    }
    workers.push_back({.worker_index = index, .socket = ScopedDescriptor(descriptors[0])});
    const ScopedDescriptor child_socket(descriptors[1]);
    const auto pid = fork_child([&] {
      workers.clear();
      return run_worker(options, backend, child_socket, index).is_ok() ? 0 : kErrorExitCode;
    });
    RETURN_IF_ERROR(pid);
    workers.back().pid = *pid;
  }
  const double deadline = get_time() + options.timeout_seconds;
  for (const WorkerProcess& worker : workers) {
    Arrival arrival;
    const Status status = receive_message(worker.socket, arrival, deadline);
    if (status.is_ok()) continue;
    return make_error(status.code(), "worker {} has not started: {}", worker.worker_index,
                      status.message());
  }
  return workers;
}

}  // namespace epochstore::bench
