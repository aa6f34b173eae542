#include "benchmarks/checkpoint/worker_group.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>

#include "benchmarks/checkpoint/clock.h"
#include "benchmarks/checkpoint/socket.h"
#include "benchmarks/checkpoint/supervisor.h"
#include "benchmarks/checkpoint/worker.h"
#include "common/error.h"

namespace epochstore::bench {
namespace {

int run_remote_worker(const CheckpointOptions& options, const Backend& backend, uint32_t index) {
  const auto socket = connect_to(options.rendezvous_address, get_time() + options.timeout_seconds);
  if (!socket.is_ok()) return print_error(socket.status());
  const auto has_passed = run_worker(options, backend, *socket, index);
  if (!has_passed.is_ok()) return print_error(has_passed.status());
  return *has_passed ? 0 : kViolationExitCode;
}

}  // namespace

Result<WorkerGroup> WorkerGroup::start(const CheckpointOptions& options, const Backend& backend) {
  WorkerGroup group(options);
  const double deadline = get_time() + options.timeout_seconds;
  for (uint32_t index = 0; index < options.get_worker_count(); index += options.host_count) {
    RETURN_IF_ERROR(group.fork_worker(backend, index));
  }
  for (uint32_t index = 0; index < options.get_worker_count(); index += options.host_count) {
    RETURN_IF_ERROR(group.receive_arrival(index, deadline));
  }
  if (options.host_count > 1) RETURN_IF_ERROR(group.accept_workers(deadline));
  return group;
}

Status WorkerGroup::fork_worker(const Backend& backend, uint32_t index) {
  std::array<int, 2> descriptors{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) != 0) {
    return make_system_error(errno, "socketpair");
  }
  workers_[index].socket = ScopedDescriptor(descriptors[0]);
  const ScopedDescriptor child_socket(descriptors[1]);
  const auto pid = fork_child([&] {
    workers_.clear();
    return run_worker(*options_, backend, child_socket, index).is_ok() ? 0 : kErrorExitCode;
  });
  RETURN_IF_ERROR(pid);
  workers_[index].pid = *pid;
  return {};
}

Status WorkerGroup::accept_workers(double deadline) {
  const auto listener = listen_at(options_->rendezvous_address);
  RETURN_IF_ERROR(listener);
  for (uint32_t missing = 0; missing < workers_.size();) {
    if (workers_[missing].socket.is_open()) {
      ++missing;
      continue;
    }
    auto socket = accept_connection(*listener, deadline);
    if (!socket.is_ok()) {
      return make_error(socket.status().code(), "{} has not connected: {}",
                        describe_worker(missing), socket.status().message());
    }
    Arrival greeting;
    RETURN_IF_ERROR(receive_message(*socket, greeting, deadline));
    const uint32_t index = greeting.worker_index();
    if (greeting.options_hash() != hash_options(*options_) || index >= workers_.size() ||
        workers_[index].socket.is_open()) {
      return {ErrorCode::kConflict, "another host has different options, or a used --host-index"};
    }
    workers_[index].socket = *std::move(socket);
  }
  return {};
}

Status WorkerGroup::run_phase(const Release& release, const ArrivalHandler& handle_arrival) {
  const double deadline = get_time() + options_->timeout_seconds;
  std::vector<pollfd> requests(workers_.size());
  // Readers come first, so that they rarely wait to learn of an epoch that they observe.
  for (uint32_t index = workers_.size(); index-- > 0;) {
    if (!send_message(workers_[index].socket, release).is_ok()) {
      return make_error(ErrorCode::kUnavailable, "{} has exited", describe_worker(index));
    }
    const bool is_awaited =
        release.phase() != Release::CHECKPOINT || index < options_->writer_process_count ||
        (release.abandoned_epoch() != 0 && index == options_->get_replacement_index());
    requests[index] = {.fd = is_awaited ? workers_[index].socket.get() : -1, .events = POLLIN};
  }
  while (true) {
    const auto missing = std::ranges::find_if(requests, [](pollfd entry) { return entry.fd >= 0; });
    if (missing == requests.end()) return {};
    if (get_time() >= deadline) {
      return make_error(ErrorCode::kTimeout, "{} has not finished phase {} after {} s",
                        describe_worker(missing - requests.begin()),
                        Release::Phase_Name(release.phase()), options_->timeout_seconds);
    }
    if (::poll(requests.data(), requests.size(), get_poll_timeout(deadline)) <= 0) continue;
    for (uint32_t index = 0; index < requests.size(); ++index) {
      if (requests[index].revents == 0) continue;
      const auto arrival = receive_arrival(index, deadline);
      RETURN_IF_ERROR(arrival);
      if (!arrival->is_failing() || options_->fault == Fault::kKillWriter) requests[index].fd = -1;
      handle_arrival(*arrival);
    }
  }
}

Result<Arrival> WorkerGroup::receive_arrival(uint32_t index, double deadline) {
  Worker& worker = workers_[index];
  Arrival arrival;
  const Status status = receive_message(worker.socket, arrival, deadline);
  if (!status.is_ok() || !arrival.error().empty()) {
    return make_error(ErrorCode::kUnavailable, "{} failed: {}", describe_worker(index),
                      status.is_ok() ? arrival.error() : status.message());
  }
  worker.clock_offset = std::min(worker.clock_offset, get_time() - arrival.send_time());
  const double offset = worker.pid != 0 ? 0 : worker.clock_offset;
  arrival.set_send_time(arrival.send_time() + offset);
  arrival.set_acknowledgement_time(arrival.acknowledgement_time() + offset);
  arrival.set_decision_time(arrival.decision_time() + offset);
  if (arrival.has_abort_time()) arrival.set_abort_time(arrival.abort_time() + offset);
  for (double& time : *arrival.mutable_read_start_times()) time += offset;
  arrival.set_worker_index(index);
  worker.cpu_seconds = arrival.cpu_seconds();
  max_peak_resident_bytes_ = std::max(max_peak_resident_bytes_, arrival.peak_resident_bytes());
  return arrival;
}

void WorkerGroup::release_exit(bool has_passed) {
  Release release;
  release.set_phase(Release::EXIT);
  release.set_has_passed(has_passed);
  for (const Worker& worker : workers_) std::ignore = send_message(worker.socket, release);
}

void WorkerGroup::resume_first_writer() const { ::kill(workers_.front().pid, SIGCONT); }

void WorkerGroup::replace_first_writer() {
  ::kill(workers_.front().pid, SIGKILL);
  workers_.front() = std::move(workers_.back());
  workers_.pop_back();
}

double WorkerGroup::sum_cpu_seconds(Range worker_indexes) const {
  double seconds = 0;
  for (uint64_t index = worker_indexes.begin; index < worker_indexes.end; ++index) {
    seconds += workers_[index].cpu_seconds;
  }
  return seconds;
}

std::string WorkerGroup::describe_worker(uint32_t index) const {
  const bool is_writer =
      index < options_->writer_process_count || index == options_->get_replacement_index();
  return fmt::format("worker {} (a {} process on host {})", index, is_writer ? "writer" : "reader",
                     index % options_->host_count);
}

int run_secondary_host(const CheckpointOptions& options, const Backend& backend) {
  for (uint32_t index = options.host_index; index < options.get_worker_count();
       index += options.host_count) {
    const auto pid = fork_child([&] { return run_remote_worker(options, backend, index); });
    if (!pid.is_ok()) return print_error(pid.status());
  }
  for (int status = 0; ::wait(&status) > 0;) {
    if (status != 0) return WIFEXITED(status) ? WEXITSTATUS(status) : kErrorExitCode;
  }
  return 0;
}

}  // namespace epochstore::bench
