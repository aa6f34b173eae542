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
  // The connection to one worker of this host, or to all workers of another host.
  struct Link {
    ScopedDescriptor socket;
    uint32_t host_index = 0;
    uint32_t worker_index = 0;  // On host 0.
    // The lowest difference between the receive time and the relay time of a message.
    double clock_offset = std::numeric_limits<double>::infinity();
  };

  explicit WorkerGroup(const CheckpointOptions& options)
      : options_(&options), cpu_seconds_(options.get_worker_count()) {}

  Status accept_hosts();
  Result<Arrival> receive_arrival(Link& link, double deadline);
  std::string describe_link(const Link& link) const;
  std::string describe_worker(uint32_t index) const;

  const CheckpointOptions* options_;
  std::vector<Link> links_;
  std::vector<double> cpu_seconds_;  // By worker index.
  pid_t first_writer_pid_ = 0;
  bool is_first_writer_replaced_ = false;
  uint64_t max_peak_resident_bytes_ = 0;
};

}  // namespace epochstore::bench
