#include "benchmarks/checkpoint/host_relay.h"

#include <poll.h>

#include <ranges>

#include "benchmarks/checkpoint/clock.h"
#include "benchmarks/checkpoint/socket.h"
#include "benchmarks/checkpoint/supervisor.h"
#include "benchmarks/checkpoint/worker.h"
#include "common/error.h"

namespace epochstore::bench {
namespace {

// Returns whether the driver reported a passed run.
Result<bool> relay_messages(const CheckpointOptions& options, const ScopedDescriptor& driver,
                            const std::vector<WorkerProcess>& workers) {
  std::vector<pollfd> requests;
  requests.reserve(workers.size() + 1);
  for (const WorkerProcess& worker : workers) {
    requests.push_back({.fd = worker.socket.get(), .events = POLLIN});
  }
  requests.push_back({.fd = driver.get(), .events = POLLIN});
  double deadline = get_release_deadline(options);
  while (get_time() < deadline) {
    if (::poll(requests.data(), requests.size(), get_poll_timeout(deadline)) <= 0) continue;
    for (size_t index = 0; index < workers.size(); ++index) {
      if (requests[index].revents == 0) continue;
      Arrival arrival;
      const Status status = receive_message(workers[index].socket, arrival, deadline);
      if (!status.is_ok()) {
        arrival.set_error(status.message());
        requests[index].fd = -1;
      }
      arrival.set_worker_index(workers[index].worker_index);
      arrival.set_relay_time(get_time());
      RETURN_IF_ERROR(send_message(driver, arrival));
    }
    if (requests.back().revents == 0) continue;
    Release release;
    RETURN_IF_ERROR(receive_message(driver, release, deadline));
    // Readers come first, as on host 0. The next poll() reports a worker that has exited.
    for (const WorkerProcess& worker : std::views::reverse(workers)) {
      std::ignore = send_message(worker.socket, release);
    }
    if (release.phase() == Release::EXIT) return release.has_passed();
    deadline = get_release_deadline(options);
  }
  return Status(ErrorCode::kTimeout, "host 0 has not started the next phase in time");
}

Result<bool> run_workers(const CheckpointOptions& options, const Backend& backend) {
  const auto workers = fork_workers(options, backend);
  RETURN_IF_ERROR(workers);
  const auto driver = connect_to(options.rendezvous_address, get_time() + options.timeout_seconds);
  RETURN_IF_ERROR(driver);
  HostGreeting greeting;
  greeting.set_host_index(options.host_index);
  greeting.set_options_hash(hash_options(options));
  RETURN_IF_ERROR(send_message(*driver, greeting));
  return relay_messages(options, *driver, *workers);
}

}  // namespace

int run_secondary_host(const CheckpointOptions& options, const Backend& backend) {
  const auto has_passed = run_workers(options, backend);
  if (!has_passed.is_ok()) return print_error(has_passed.status());
  return *has_passed ? 0 : kViolationExitCode;
}

}  // namespace epochstore::bench
