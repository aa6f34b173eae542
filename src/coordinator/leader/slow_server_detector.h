#pragma once

#include <map>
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
// saturated at a lower rate than the median host is known to sustain for each of its servers, and
// that rate is much lower or has put it far behind. It stays slow while it is behind.
//
// The size of its backlog is no evidence: with full write buffers, the server with the largest
// share has all of it. Nor is a low rate on a host whose other servers fill the link.
// journal/design/slow-servers.md has the measurements.
class SlowServerDetector {
 public:
  explicit SlowServerDetector(Duration timeout) : timeout_(timeout) {}

  // Servers with the same `host_name` share a link.
  void start_session(ServerId id, const std::string& host_name);
  // The server has a session.
  // `fetched_bytes` is the part of the load that its own catch-up and repairs have fetched.
  void record_load(ServerId id, const wire::InboundLoad& load, uint64_t fetched_bytes);
  void end_session(ServerId id);
  // Continues the previous leader's verdict, before the server's first session.
  void restore_verdict(ServerId id);

  bool is_slow(ServerId server) const;
  // The time in which the server would receive what it has fallen behind in its current backlog.
  Duration estimate_delay(ServerId server) const;
  const std::vector<ServerId>& get_slow_servers() const { return slow_servers_; }
  // What a healthy server receives in `duration`. Zero if that is unknown.
  double estimate_received_bytes(Duration duration) const {
    return median_bytes_per_second_ * std::chrono::duration<double>(duration).count();
  }
  // The time in which a healthy server would receive that many batches of the recent mean size.
  // Zero if its rate is unknown, because most servers were never saturated.
  Duration estimate_transfer_time(uint64_t batch_count) const;

 private:
  // Consecutive samples that change a verdict.
  static constexpr int kSampleCount = 8;

  // The rate during the last backlog, or a higher one since.
  struct KnownRate {
    double bytes_per_second = 0;

    void add_sample(double rate, double backlog_fraction);
  };
  struct Host {
    size_t server_count = 0;  // With a session.
    double sample_rate = 0;   // The sum of those servers' last samples.
    KnownRate rate_per_server;
    bool was_saturated = false;
  };
  // Sums over the saturated samples of a server's current backlog. Large batches arrive in bursts,
  // so the ratios of single samples would be mostly noise.
  struct Backlog {
    Duration duration{};
    Duration late_duration{};
    double byte_count = 0;
    double median_byte_count = 0;

    void add_sample(Duration sample_duration, Duration evidence_duration, double rate,
                    double median_rate);
    // Whether the median would have received these bytes much earlier, and by `min_delay`.
    bool is_behind(std::chrono::duration<double> min_delay) const;
  };
  struct Server {
    Host* host = nullptr;  // Null without a session.
    std::optional<wire::InboundLoad> sample_start;
    uint64_t fetched_bytes = 0;  // At `sample_start`.
    double sample_rate = 0;
    Duration contrary_duration{};
    Backlog backlog;
    Backlog write_backlog;  // Its end, since the server last received mostly its own catch-up.
  };

  Duration get_sample_interval() const { return timeout_ / kSampleCount; }
  Duration limit_evidence(Duration sample_duration) const;
  void update_verdict(ServerId id, Duration sample_duration, bool is_sample_slow);
  bool is_worth_skipping(const Server& server) const;
  void add_verdicts(ServerId first_id);
  void update_median();

  const Duration timeout_;
  std::map<std::string, Host> hosts_;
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
