#pragma once

#include <map>
#include <optional>
#include <utility>

#include "coordinator/leader/leader_context.h"

namespace epochstore::coordinator {

// When the leader last heard each client. Leases, pins and the verdict on an active run use it.
class ContactTable {
 public:
  // The credential is part of the key, so that no client renews another credential's leases.
  using ClientKey = std::pair<uint64_t /*credential*/, uint64_t /*client_id*/>;
  struct Contact {
    // On get_time(). Zero if no leader has timed the client's silence, and negative if only the
    // previous one has.
    Duration time{};
    Duration active_time{};  // On LeaderContext::get_time(), if there is a `monotonic_time`.
    std::optional<Time> monotonic_time;  // Empty unless this leader has heard the client.
    uint64_t unix_ms = 0;
    ConnectionId connection = 0;  // 0 unless this leader would learn of the client's end.
  };

  explicit ContactTable(LeaderContext& context);

  void record_contact(const Requester& requester, uint64_t client_id);
  // See wire::HeartbeatRequest::disconnected_client.
  void record_disconnection(const Requester& agent, uint64_t client_id);
  // If so, the client has not ended, although its process may be paused or its host down.
  bool is_connected(const ClientKey& client) const {
    return context_.connections.is_open(get_contact(client).connection);
  }
  Contact get_contact(const ClientKey& client) const;
  // Whether the client has been silent for less than Timeouts::min_lease.
  bool may_be_failing_over(const ClientKey& client) const;

  // Passes the silence of a client that is presumed dead after `timeout` on to the next leader.
  void collect_silence(const ClientKey& client, Duration timeout, TimerSet& timers) const;

  // The leader's active time without the periods in which it `is_isolated`, since the silence of
  // clients then proves nothing.
  Duration get_time() const { return context_.get_time() - isolated_duration_; }
  // Every timeout is longer by this time, in which clients may have been leaving a failed gateway.
  Duration get_gateway_allowance() const { return gateway_allowance_; }
  void handle_tick(bool is_isolated);

 private:
  void erase_unused_entries();

  LeaderContext& context_;
  Duration tick_time_{};
  Duration isolated_duration_{};
  Duration gateway_allowance_{};
  std::map<ClientKey, Contact> contacts_;
  size_t cleanup_entry_count_ = 0;
};

}  // namespace epochstore::coordinator
