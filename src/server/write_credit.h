#pragma once

#include <functional>
#include <map>
#include <optional>

#include "protocol/rpc/delivery_window.h"
#include "server/inbound_connection.h"

namespace epochstore::server {

// Grants write credit. Unused credit stays within the delivery window of the server's link, and
// together with the buffered bytes within Limits::write_bytes.
//
// The connection that has been granted the fewest bytes goes first. With equal turns instead, a
// host with a longer round trip falls behind, and then finishes the checkpoint alone.
class WriteCredit {
 public:
  // Without a `window`, only memory limits the credit.
  WriteCredit(ServerContext& context, std::function<size_t()> get_buffered_bytes,
              DeliveryWindow* window = nullptr)
      : context_(context), get_buffered_bytes_(std::move(get_buffered_bytes)), window_(window) {}

  // Grants `min_bytes` to `max_bytes`. The result is empty if the connection closed first. A
  // request for 0 bytes only waits its turn.
  Completion<std::optional<size_t>> acquire_credit(const InboundConnection& connection,
                                                   size_t min_bytes, size_t max_bytes);
  // Records the arrival of a write. Returns whether the connection's credit covered it.
  bool consume_credit(uint64_t connection_id, size_t byte_count);
  void return_credit(uint64_t connection_id, size_t byte_count);
  // Whether a write without credit must wait its turn before it is acknowledged.
  bool is_congested() const { return get_buffered_bytes_() > context_.limits.write_bytes / 2; }
  void remove_connection(uint64_t connection_id);

  void admit_waiters();
  // Called every heartbeat_interval.
  void expire_grants();

  // The total time during which senders have offered more than the server accepted.
  Duration get_backlog_time() const;

 private:
  struct Grant {
    const InboundConnection* connection = nullptr;
    size_t byte_count = 0;
    size_t window_bytes = 0;  // Its share of `transit_bytes_`; 0 once it is overdue.
    Time grant_time;
    Time due_time;
    Time progress_time;
    uint64_t received_bytes = 0;  // By the connection, at `progress_time`.
  };
  struct Waiter {
    const InboundConnection* connection = nullptr;
    size_t min_bytes = 0;
    size_t max_bytes = 0;
    uint64_t tag = 0;
    Callback<std::optional<size_t>> on_result;
  };
  using Key = std::pair<uint64_t, uint64_t>;  // Connection id and ticket.
  using Grants = std::map<Key, Grant>;

  // Returns the size of the grant, or nothing if the request has to wait.
  std::optional<size_t> choose_grant_bytes(const Waiter& waiter) const;
  void add_grant(const Waiter& waiter, size_t byte_count);
  // Returns grants_.end() if the connection has no credit.
  Grants::iterator find_oldest_grant(uint64_t connection_id);
  // Returns the bytes that the connection's credit did not cover.
  size_t subtract_credit(uint64_t connection_id, size_t byte_count);
  void reduce_grant(Grants::iterator entry, size_t byte_count);
  void update_backlog();
  void start_overdue_timer();
  void release_overdue_grants();

  ServerContext& context_;
  std::function<size_t()> get_buffered_bytes_;
  DeliveryWindow* const window_;
  Grants grants_;
  std::map<Key, Waiter> waiters_;
  std::map<std::pair<uint64_t, uint64_t>, uint64_t>
      queue_;  // From tag and ticket to connection id.
  // By connection id: its granted bytes, raised so that it is never far behind `max_tag_`.
  std::map<uint64_t, uint64_t> tags_;
  uint64_t max_tag_ = 0;  // Of the admitted requests.
  uint64_t next_ticket_ = 0;
  size_t granted_bytes_ = 0;
  // The granted bytes that count against the window. Credit without a window adds none.
  size_t& transit_bytes_ = context_.credit_transit_bytes;
  std::unique_ptr<Timer> overdue_timer_;
  Duration backlog_time_{};  // Before `backlog_start_time_`.
  std::optional<Time> backlog_start_time_;
};

}  // namespace epochstore::server
