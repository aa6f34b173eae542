#pragma once

#include <set>

#include "coordinator/connection_table.h"

namespace epochstore::coordinator {

// Tells the storage servers of each new leader. Every coordinator does so, since an idle server
// would notice a silent leader only at its next heartbeat.
class LeaderAnnouncer {
 public:
  explicit LeaderAnnouncer(ConnectionTable& connections) : connections_(connections) {
    announcement_.mutable_leader_announcement();
  }

  // Answers a watch_leader request, and subscribes its connection.
  void add_watcher(const Requester& requester) {
    watchers_.insert(requester.connection);
    connections_.send_response(requester, announcement_);
  }

  void handle_close(ConnectionId connection) { watchers_.erase(connection); }

  void set_leader(uint32_t leader, uint64_t term) {
    wire::LeaderAnnouncement& announcement = *announcement_.mutable_leader_announcement();
    if (announcement.term() == term) return;
    announcement.set_leader(leader);
    announcement.set_term(term);
    const std::string encoded = announcement_.SerializeAsString();
    for (const ConnectionId connection : watchers_)
      connections_.send_encoded(connection, /*request_id=*/0, encoded);
  }

 private:
  ConnectionTable& connections_;
  wire::Message announcement_;
  std::set<ConnectionId> watchers_;
};

}  // namespace epochstore::coordinator
