#include "benchmarks/checkpoint/worker_group.h"

#include <poll.h>

#include <algorithm>
#include <csignal>
#include <ranges>
#include <set>

#include "benchmarks/checkpoint/clock.h"
#include "benchmarks/checkpoint/socket.h"
#include "benchmarks/checkpoint/worker.h"
#include "common/error.h"

namespace epochstore::bench {
namespace {

void shift_times(Arrival& arrival, double offset) {
  arrival.set_send_time(arrival.send_time() + offset);
  arrival.set_connect_time(arrival.connect_time() + offset);
  arrival.set_acknowledgement_time(arrival.acknowledgement_time() + offset);
  arrival.set_decision_time(arrival.decision_time() + offset);
  if (arrival.has_join_time()) arrival.set_join_time(arrival.join_time() + offset);
  if (arrival.has_abort_time()) arrival.set_abort_time(arrival.abort_time() + offset);
  for (double& time : *arrival.mutable_read_start_times()) time += offset;
}

}  // namespace

Result<WorkerGroup> WorkerGroup::start(const CheckpointOptions& options, const Backend& backend) {
  auto workers = fork_workers(options, backend);
  RETURN_IF_ERROR(workers);
  WorkerGroup group(options);
  group.first_writer_pid_ = workers->front().pid;
  for (WorkerProcess& worker : *workers) {
    group.links_.push_back(
        {.socket = std::move(worker.socket), .worker_index = worker.worker_index});
  }
  if (options.host_count > 1) RETURN_IF_ERROR(group.accept_hosts());
  return group;
}

Status WorkerGroup::accept_hosts() {
  const double deadline = get_time() + options_->timeout_seconds;
  const auto listener = listen_at(options_->rendezvous_address);
  RETURN_IF_ERROR(listener);
  std::set<uint32_t> missing_hosts;
  for (uint32_t index = 1; index < options_->host_count; ++index) missing_hosts.insert(index);
  while (!missing_hosts.empty()) {
    auto socket = accept_connection(*listener, deadline);
    if (!socket.is_ok()) {
      return make_error(socket.status().code(), "host {} has not connected: {}",
                        *missing_hosts.begin(), socket.status().message());
    }
    HostGreeting greeting;
    RETURN_IF_ERROR(receive_message(*socket, greeting, deadline));
    if (greeting.options_hash() != hash_options(*options_) ||
        missing_hosts.erase(greeting.host_index()) == 0) {
      return {ErrorCode::kConflict, "another host has different options, or a used --host-index"};
    }
    links_.push_back({.socket = *std::move(socket), .host_index = greeting.host_index()});
  }
  return {};
}

Status WorkerGroup::run_phase(const Release& release, const ArrivalHandler& handle_arrival) {
  const double deadline = get_time() + options_->timeout_seconds;
  // Readers come first, so that they rarely wait to learn of an epoch that they observe.
  for (const Link& link : std::views::reverse(links_)) {
    if (send_message(link.socket, release).is_ok()) continue;
    return make_error(ErrorCode::kUnavailable, "{} has exited", describe_link(link));
  }
  std::vector<pollfd> requests;
  requests.reserve(links_.size());
  for (const Link& link : links_) requests.push_back({.fd = link.socket.get(), .events = POLLIN});
  const bool is_checkpoint = release.phase() == Release::CHECKPOINT;
  const auto indexes = std::views::iota(
      0U, is_checkpoint ? options_->writer_process_count : options_->get_replacement_index());
  std::set<uint32_t> awaited_workers(indexes.begin(), indexes.end());
  if (is_checkpoint ? release.abandoned_epoch() != 0
                    : options_->has_ready_successor && !is_first_writer_replaced_) {
    awaited_workers.insert(options_->get_replacement_index());
  }
  while (!awaited_workers.empty()) {
    if (get_time() >= deadline) {
      return make_error(
          ErrorCode::kTimeout, "{} has not finished phase {} after {} s; {} workers have not",
          describe_worker(*awaited_workers.begin()), Release::Phase_Name(release.phase()),
          options_->timeout_seconds, awaited_workers.size());
    }
    if (::poll(requests.data(), requests.size(), get_poll_timeout(deadline)) <= 0) continue;
    for (size_t index = 0; index < requests.size(); ++index) {
      if (requests[index].revents == 0) continue;
      const auto arrival = receive_arrival(links_[index], deadline);
      RETURN_IF_ERROR(arrival);
      if (!arrival->is_failing() || options_->fault == Fault::kKillWriter) {
        awaited_workers.erase(arrival->worker_index());
        if (links_[index].host_index == 0) requests[index].fd = -1;
      }
      handle_arrival(*arrival);
    }
  }
  return {};
}

Result<Arrival> WorkerGroup::receive_arrival(Link& link, double deadline) {
  Arrival arrival;
  if (const Status status = receive_message(link.socket, arrival, deadline); !status.is_ok()) {
    return make_error(ErrorCode::kUnavailable, "{} failed: {}", describe_link(link),
                      status.message());
  }
  uint32_t index = link.host_index == 0 ? link.worker_index : arrival.worker_index();
  if (!arrival.error().empty()) {
    return make_error(ErrorCode::kUnavailable, "{} failed: {}", describe_worker(index),
                      arrival.error());
  }
  if (index >= cpu_seconds_.size()) {
    return make_error(ErrorCode::kCorruption, "{} sent worker_index {}: worker_count is {}",
                      describe_link(link), index, cpu_seconds_.size());
  }
  if (link.host_index != 0) {
    link.clock_offset = std::min(link.clock_offset, get_time() - arrival.relay_time());
    shift_times(arrival, link.clock_offset);
  }
  if (is_first_writer_replaced_ && index == options_->get_replacement_index()) index = 0;
  arrival.set_worker_index(index);
  cpu_seconds_[index] = arrival.cpu_seconds();
  max_peak_resident_bytes_ = std::max(max_peak_resident_bytes_, arrival.peak_resident_bytes());
  return arrival;
}

void WorkerGroup::release_exit(bool has_passed) {
  Release release;
  release.set_phase(Release::EXIT);
  release.set_has_passed(has_passed);
  for (const Link& link : links_) std::ignore = send_message(link.socket, release);
}

void WorkerGroup::resume_first_writer() const { ::kill(first_writer_pid_, SIGCONT); }

void WorkerGroup::replace_first_writer() {
  ::kill(first_writer_pid_, SIGKILL);
  links_.erase(links_.begin());
  is_first_writer_replaced_ = true;
}

double WorkerGroup::sum_cpu_seconds(Range worker_indexes) const {
  double seconds = 0;
  for (uint64_t index = worker_indexes.begin; index < worker_indexes.end; ++index) {
    seconds += cpu_seconds_[index];
  }
  return seconds;
}

std::string WorkerGroup::describe_worker(uint32_t index) const {
  const bool is_writer =
      index < options_->writer_process_count || index == options_->get_replacement_index();
  return fmt::format("worker {} (a {} process on host {})", index, is_writer ? "writer" : "reader",
                     index % options_->host_count);
}

std::string WorkerGroup::describe_link(const Link& link) const {
  return link.host_index == 0 ? describe_worker(link.worker_index)
                              : fmt::format("host {}", link.host_index);
}

}  // namespace epochstore::bench
