#pragma once

#include <functional>
#include <limits>
#include <vector>

#include "benchmarks/checkpoint/backend.h"
#include "common/file.h"

namespace epochstore::bench {

// The driver's side of the barrier. Worker n runs on host n % host_count.
class WorkerGroup {
 public:
  // Times in the arrival are converted to the driver's clock.
  using ArrivalHandler = std::function<void(const Arrival&)>;

  // Forks this host's workers and accepts the others. The caller must have no other thread.
  static Result<WorkerGroup> start(const CheckpointOptions& options, const Backend& backend);

  // Releases all workers, and waits until those that take part in the phase have arrived.
  Status run_phase(const Release& release, const ArrivalHandler& handle_arrival);
  void release_exit(bool has_passed);
  // Ends the pause of --fault pause-writer.
  void resume_first_writer() const;
  // Ends writer process 0, and gives its index to the replacement.
  void replace_first_writer();

  double sum_cpu_seconds(Range worker_indexes) const;
  uint64_t get_max_peak_resident_bytes() const { return max_peak_resident_bytes_; }

 private:
  struct Worker {
    ScopedDescriptor socket;
    pid_t pid = 0;  // 0 on another host.
    // The lowest difference between the receive time and the send time of a message.
    double clock_offset = std::numeric_limits<double>::infinity();
    double cpu_seconds = 0;
  };

  explicit WorkerGroup(const CheckpointOptions& options)
      : options_(&options), workers_(options.get_worker_count()) {}

  Status fork_worker(const Backend& backend, uint32_t index);
  Status accept_workers(double deadline);
  Result<Arrival> receive_arrival(uint32_t index, double deadline);
  std::string describe_worker(uint32_t index) const;

  const CheckpointOptions* options_;
  std::vector<Worker> workers_;
  uint64_t max_peak_resident_bytes_ = 0;
};

// Runs the workers of a host other than host 0, and returns the exit code.
int run_secondary_host(const CheckpointOptions& options, const Backend& backend);

}  // namespace epochstore::bench
