#pragma once

#include <map>
#include <vector>

#include "protocol/rpc/delivery_window.h"
#include "server/inbound_connection.h"

namespace epochstore::server {

// In a restart, the replies to all readers together would queue for seconds on the server's link,
// ahead of its heartbeats and its answers to pings. This class holds them back, so that the bytes
// in transit fit a delivery window. A ping behind a reply tells when it has arrived. Connections
// get equal shares of the bytes, so a small read overtakes the backlog of large ones.
class ReplyScheduler {
 public:
  explicit ReplyScheduler(ServerContext& context) : context_(context) {}

  // The caller sends its reply of `byte_count` in the loop step in which this returns.
  Task<> wait_for_turn(InboundConnection& connection, size_t byte_count);

 private:
  struct Transfer {
    std::shared_ptr<InboundConnection> connection;
    size_t byte_count = 0;
  };
  struct Waiter {
    Transfer transfer;
    Callback<bool> on_turn;
  };
  struct Transit {
    size_t byte_count = 0;
    Time progress_time;
  };

  void admit_waiters();
  bool has_capacity(size_t byte_count);
  void start_transfer(Transfer transfer);
  void send_pings();
  void finish_transfer(uint64_t connection_id, size_t byte_count, Time start_time);

  ServerContext& context_;
  DeliveryWindow window_;
  std::map<uint64_t, Transit> transits_;  // By connection id, without the overdue ones.
  // Self-clocked fair queueing: a tag is the previous one of its connection plus the reply's size.
  std::multimap<uint64_t, Waiter> waiters_;
  uint64_t admitted_tag_ = 0;
  std::vector<Transfer> started_transfers_;  // Their pings are not yet sent.
  std::unique_ptr<Timer> ping_timer_;
  std::unique_ptr<Timer> overdue_timer_;
  Time period_end_time_ = Time::min();
  size_t period_bytes_ = 0;
};

}  // namespace epochstore::server
