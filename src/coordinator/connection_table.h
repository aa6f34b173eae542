#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <memory>
#include <span>
#include <unordered_map>

#include "coordinator/gateway/response_batcher.h"
#include "protocol/rpc/channel.h"
#include "protocol/timeouts.h"

namespace epochstore::coordinator {

using ConnectionId = uint64_t;  // Never reused.

// Where a response goes.
struct Requester {
  ConnectionId connection = 0;
  uint64_t request_id = 0;
  Principal principal;
};

// A log entry or a relayed batch with a permitted request fits in one frame between coordinators.
Status check_request_size(const wire::Message& request);

// The accepted connections and, on the leader, those that gateways relay. Output to a connection
// that has closed is dropped.
class ConnectionTable {
 public:
  struct Handlers {
    Callback<Requester, wire::Message> on_message;
    Callback<Requester, wire::Message> on_relayed_message;
    Callback<ConnectionId> on_close;
    std::function<wire::LogPosition()> get_log_position;  // May be empty.
  };

  ConnectionTable(Runtime& runtime, const Settings& settings, uint32_t own_index, Handlers handlers)
      : runtime_(runtime),
        settings_(settings),
        own_index_(own_index),
        handlers_(std::move(handlers)) {}

  void add_connection(std::unique_ptr<Connection> connection);
  // `link_id` is an accepted connection from a gateway.
  void receive_relayed_messages(ConnectionId link_id, const wire::RelayRequests& batch);
  // Ends all relayed connections. Their gateways send the unanswered requests to the next leader.
  void close_relay_links();

  // A gateway with clients has just failed or fallen silent, and they need time to find another.
  bool is_relay_interrupted() const;

  // Counts the accepted connections whose peer lacks this build's protocol version.
  uint32_t count_previous_version_connections() const;
  bool is_open(ConnectionId id) const { return find_transport(id) != nullptr; }
  // For a relayed connection, those of its link.
  size_t get_queued_bytes(ConnectionId id) const;
  // Null if the connection has closed or is relayed.
  Channel* find_channel(ConnectionId id) const;
  void send_response(const Requester& requester, const Result<wire::Message>& response) {
    send_responses({&requester, 1}, response);
  }
  // Sends `message` on every connection, and first on each one that is accepted later.
  void set_announcement(wire::Message message);
  void send_responses(std::span<const Requester> requesters, const Result<wire::Message>& response);
  // See Channel::send_encoded().
  void send_encoded(ConnectionId id, uint64_t request_id, const std::string& message);
  // Sends encoded messages in order. Only the last one has `request_id`.
  void send_pages(ConnectionId id, uint64_t request_id, std::span<const std::string> pages);
  // `on_close` runs later.
  void close_connection(ConnectionId id);
  // The peer repeats its requests on a new connection, after a delay.
  void close_overloaded_connection(ConnectionId id);
  void close_connections_of(uint64_t credential);

 private:
  struct RelayLink {
    RelayLink(Runtime& runtime, Channel& link_channel)
        : channel(link_channel), responses(runtime, link_channel) {}

    Channel& channel;
    ResponseBatcher responses;
    uint64_t received_sequence = 0;
    std::map<uint64_t, ConnectionId> connections;  // By the gateway's id.
  };
  struct RelayedConnection {
    RelayLink* link = nullptr;
    uint64_t gateway_id = 0;
    Principal principal;
    // It remains until the gateway confirms, so that requests in transit are dropped.
    bool is_closed = false;
  };

  // The channel that carries the connection, or null if either has closed.
  Channel* find_transport(ConnectionId id) const;
  void receive_relayed_message(RelayLink& link, const wire::RelayRequests::Entry& entry);
  void erase_relayed_connection(ConnectionId id);
  void handle_close(ConnectionId id);

  Runtime& runtime_;
  const Settings& settings_;
  const Timeouts timeouts_{settings_};
  const uint32_t own_index_;
  Handlers handlers_;
  // Every rank of an open epoch pings all the time. 10,000 pings a second saturated coordinators
  // with two cores (journal/design/flow-control.md).
  PingPacer ping_pacer_{std::chrono::microseconds(500)};
  std::optional<wire::Message> announcement_;
  ConnectionId next_id_ = 1;
  Time relay_recovery_time_ = Time::min();  // Follows the close of a link with clients.
  // Its order depends only on the ids, so a simulation is still reproducible.
  boost::unordered_flat_map<ConnectionId, std::unique_ptr<Channel>> channels_;
  std::map<ConnectionId, RelayLink> relay_links_;
  std::unordered_map<ConnectionId, RelayedConnection> relayed_connections_;  // Never iterated.
};

}  // namespace epochstore::coordinator
