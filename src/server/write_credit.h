#pragma once

#include <functional>
#include <list>
#include <map>

#include "server/context.h"

namespace epochstore::server {

// Grants write credit in FIFO order, so that unused credit plus the buffered bytes stay
// within Limits::write_bytes.
class WriteCredit {
 public:
  WriteCredit(ServerContext& context, std::function<size_t()> get_buffered_bytes)
      : context_(context), get_buffered_bytes_(std::move(get_buffered_bytes)) {}

  // The result is false if the connection closed first. A `byte_count` of 0 only waits its turn.
  Completion<bool> acquire_credit(uint64_t connection_id, size_t byte_count);
  // Returns whether the connection's credit covered `byte_count`.
  bool consume_credit(uint64_t connection_id, size_t byte_count);
  // Whether a write without credit must wait its turn before it is acknowledged.
  bool is_congested() const { return get_buffered_bytes_() > context_.limits.write_bytes / 2; }
  void remove_connection(uint64_t connection_id);

  void admit_waiters();
  // Called every heartbeat_interval.
  void expire_grants();

 private:
  struct Grant {
    size_t byte_count = 0;
    Time time;
  };
  struct Waiter {
    size_t byte_count = 0;
    Callback<bool> on_result;
  };
  struct Account {
    std::list<Grant> grants;             // Oldest first.
    std::map<uint64_t, Waiter> waiters;  // By ticket.
  };

  bool has_capacity(size_t byte_count) const;
  void add_grant(uint64_t connection_id, size_t byte_count);

  ServerContext& context_;
  std::function<size_t()> get_buffered_bytes_;
  std::map<uint64_t, Account> accounts_;  // By connection id; idle ones are removed.
  std::map<uint64_t, uint64_t> queue_;    // From ticket to connection id.
  uint64_t next_ticket_ = 0;
  size_t granted_bytes_ = 0;
};

}  // namespace epochstore::server
