#pragma once

#include <map>
#include <memory>

#include "protocol/rpc/channel.h"

namespace epochstore::coordinator {

using ConnectionId = uint64_t;  // Never reused.

// Where a response goes.
struct Requester {
  ConnectionId connection = 0;
  uint64_t request_id = 0;
  Principal principal;
};

// The accepted connections. Output to one that has closed is dropped.
class ConnectionTable {
 public:
  struct Handlers {
    Callback<Requester, wire::Message> on_message;
    Callback<ConnectionId> on_close;
  };

  ConnectionTable(Runtime& runtime, const Settings& settings, Handlers handlers)
      : runtime_(runtime), settings_(settings), handlers_(std::move(handlers)) {}

  void add_connection(std::unique_ptr<Connection> connection);
  // Null if the connection has closed.
  Channel* find_channel(ConnectionId id) const;
  void send_response(const Requester& requester, Result<wire::Message> response);
  // Sends `message` on every connection, and first on each one that is accepted later.
  void set_announcement(wire::Message message);
  // `on_close` runs later.
  void close_connection(ConnectionId id);
  void close_connections_of(uint64_t credential);

 private:
  Runtime& runtime_;
  const Settings& settings_;
  Handlers handlers_;
  PingPacer ping_pacer_;
  std::optional<wire::Message> announcement_;
  ConnectionId next_id_ = 1;
  std::map<ConnectionId, std::unique_ptr<Channel>> channels_;
};

}  // namespace epochstore::coordinator
