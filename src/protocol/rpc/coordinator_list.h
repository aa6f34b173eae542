#pragma once

#include <map>
#include <optional>

#include "protocol/rpc/peer_connection.h"

namespace epochstore {

// The coordinators as one caller searches them: their addresses, the order in which it tries them,
// and the failures since a leader last answered. Coordinators are identified by their index.
class CoordinatorList {
 public:
  CoordinatorList(Runtime& runtime, const ClusterDefinition& cluster);

  size_t get_count() const { return search_order_.size(); }
  // The configured addresses, or the announced ones. Those of removed coordinators stay at the end.
  const std::vector<std::string>& get_addresses() const { return addresses_; }
  std::optional<size_t> find_index(const std::string& address) const;
  std::unique_ptr<Connection> connect_coordinator(size_t index) const;
  // Has no effect unless `message` announces replacements or a resize.
  void update_addresses(const wire::Message& message);

  // The order is random, so that the callers of a failed coordinator spread over all others.
  size_t get_first() const { return search_order_.front(); }
  size_t get_successor(size_t index) const;
  // The next one that is not avoided, or else the successor.
  size_t find_next(size_t index) const;
  bool is_avoided(size_t index) const { return runtime_.get_time() < avoid_until_[index]; }
  void avoid_coordinator(size_t index);  // For suspect_timeout.

  // A closed connection costs little to try again, but a silent coordinator is avoided.
  void record_silence(size_t index);
  // Fails once a majority has refused the handshake. A refusal does not show which side has the
  // wrong key or version, and a minority counts as down, since the others can still elect a leader.
  Status record_close(size_t index, const Status& reason);
  // `error` is kNotLeader.
  void record_redirect(size_t index, const Status& error);
  void forget_failures();
  std::string describe_failures() const;

  // Counts an attempt, and returns the time to wait before it. The first two are immediate. Later
  // ones are spread, since every process searches at once: `quick_attempt_count` of them over a
  // heartbeat_interval, and then each over twice as long, up to suspect_timeout.
  Duration choose_attempt_delay(uint32_t quick_attempt_count = kAttemptsPerElection);
  // The next attempt has a good chance, so the backoff starts again.
  void shorten_backoff();

 private:
  static constexpr uint32_t kAttemptsPerElection = 24;

  void set_count(size_t count);

  Runtime& runtime_;
  const Settings& settings_;
  std::vector<std::string> addresses_;
  std::vector<uint64_t> generations_;  // Of the addresses that coordinators announced; else 0.
  uint64_t resize_count_ = 0;          // Likewise.
  std::vector<size_t> search_order_;
  std::vector<Time> avoid_until_;
  uint32_t attempt_count_ = 0;
  std::string last_failure_ = "no answer";
  std::map<size_t, std::string> refusals_by_index_;
};

}  // namespace epochstore
