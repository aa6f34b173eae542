#pragma once

#include <optional>
#include <vector>

#include "common/id_vector.h"
#include "protocol/schema/control_service.pb.h"
#include "runtime/runtime.h"

namespace epochstore::coordinator {

// One slow link or disk sets the duration of a whole checkpoint. A writer cannot tell such a server
// from one with a long queue of other writers, so the leader compares the servers' rates.
//
// A server is saturated while senders wait for its credit. It is slow if, for `timeout`, it is
// saturated at a much lower rate than the median server is known to sustain. The size of its
// backlog is no evidence: with full write buffers, the server with the largest share has all of it.
class SlowServerDetector {
 public:
  explicit SlowServerDetector(Duration timeout) : sample_interval_(timeout / kSampleCount) {}

  void record_load(ServerId id, const wire::InboundLoad& load);
  // Its next load may come from another process.
  void end_session(ServerId server);

  bool is_slow(ServerId server) const;
  const std::vector<ServerId>& get_slow_servers() const { return slow_servers_; }
  // The time in which the server would receive that many batches of the recent mean size. Zero if
  // its rate is unknown, because most servers were never saturated.
  Duration estimate_transfer_time(ServerId server, uint64_t batch_count) const;

 private:
  // Consecutive samples that change a verdict.
  static constexpr int kSampleCount = 8;

  struct Server {
    std::optional<wire::InboundLoad> sample_start;
    // Its rate during its last backlog, or a higher one since.
    double bytes_per_second = 0;
    bool was_saturated = false;
    Duration contrary_duration{};
  };

  void update_verdict(ServerId id, Duration sample_duration, bool is_sample_slow);
  void update_median();

  const Duration sample_interval_;
  IdVector<ServerId, Server> servers_;
  std::vector<ServerId> slow_servers_;
  double median_bytes_per_second_ = 0;
  double peak_median_bytes_per_second_ = 0;  // Slow writers lower the median, but slow no repair.
  bool is_median_saturated_ = false;
  size_t new_sample_count_ = 0;  // Since the median was computed.
  // Sums over all servers, with exponential decay.
  double recent_bytes_ = 0;
  double recent_batch_count_ = 0;
};

}  // namespace epochstore::coordinator
