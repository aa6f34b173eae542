#pragma once

#include <deque>
#include <map>
#include <memory>
#include <string>
#include <utility>

#include "coordinator/gateway/leader_link.h"

namespace epochstore::coordinator {

// Lets every coordinator, the leader included, serve clients. It queues their requests, relays them
// in batches as fast as the leader takes them, and passes the responses back. It answers no request
// itself, so no guarantee depends on this coordinator's state. It sends unanswered requests again
// to a new leader, so that an election causes no client to reconnect.
class Gateway {
 public:
  Gateway(Runtime& runtime, const Settings& settings, ConnectionTable& connections,
          LeaderLink::Connector connect);

  void set_leader(uint32_t coordinator) { link_.set_leader(coordinator); }
  // Returns whether an established link to a leader has ended since the last call.
  bool take_link_loss() { return std::exchange(has_lost_link_, false); }
  void relay_message(const Requester& requester, const wire::Message& message);
  void handle_close(ConnectionId connection);

 private:
  struct Request {
    std::string encoded;
    bool is_urgent = false;  // It was sent ahead of the queue.
  };
  struct Session {
    Principal principal;
    // A server's session is with one leader, and ends with the link.
    bool is_server = false;
    bool has_more_pages = false;  // The last message to the server was such a page.
    bool is_queued = false;
    Time min_refusal_time = Time::min();
    std::map<uint64_t, Request> requests;  // Unanswered, by request id.
    size_t request_bytes = 0;
    uint64_t sent_request_id = 0;  // All requests up to this one were sent on the current link.
  };

  void relay_server_message(const Requester& requester, Session& session,
                            const wire::Message& message);
  void enqueue_session(ConnectionId connection, Session& session);
  void add_to_batch(ConnectionId connection, const Session& session, std::string encoded);
  void fill_batch();
  void deliver_message(ConnectionId connection, uint64_t request_id,
                       const ResponsePacer::EncodedMessage& message);
  void deliver_server_message(ConnectionId connection, Session& session, uint64_t request_id,
                              const std::string& message);
  void handle_link_loss();
  // May erase the session.
  void refuse_session_without_leader(ConnectionId connection, const Session& session);
  void close_sessions_after_stall();
  void handle_tick();

  Runtime& runtime_;
  const Settings& settings_;
  const Timeouts timeouts_{settings_};
  ConnectionTable& connections_;
  ResponsePacer responses_;
  LeaderLink link_;
  std::map<ConnectionId, Session> sessions_;
  std::deque<ConnectionId> queued_sessions_;  // With unsent requests; served in turn.
  bool is_link_new_ = true;                   // The next batch begins with all unanswered requests.
  bool has_lost_link_ = false;
  size_t request_bytes_ = 0;
  int64_t refusal_budget_ = 0;  // Sessions that may still be refused until the next tick.
  Time tick_time_;
  std::unique_ptr<Timer> tick_timer_;
};

}  // namespace epochstore::coordinator
