#pragma once

#include <map>
#include <set>

#include "coordinator/commit/commit_driver.h"
#include "coordinator/commit/commit_publisher.h"
#include "coordinator/leader/contact_table.h"
#include "coordinator/leader/pin_monitor.h"
#include "coordinator/leader/server_profiler.h"

namespace epochstore::coordinator {

// Answers the requests that change nothing, and holds those that wait for an epoch.
class QueryService {
 public:
  QueryService(LeaderContext& context, const ServerMonitor& monitor, ServerSessions& sessions,
               const CommitDriver& commits, CommitPublisher& publisher,
               const ContactTable& contacts, PinMonitor& pins, const ServerProfiler& profiler)
      : context_(context),
        monitor_(monitor),
        sessions_(sessions),
        commits_(commits),
        publisher_(publisher),
        contacts_(contacts),
        pins_(pins),
        profiler_(profiler) {}

  void handle_request(const Requester& requester, wire::Message request);
  void handle_changes(const Changes& changes);
  void handle_close(ConnectionId connection);
  void fail_held_requests(const Status& error);

 private:
  // Requests by the epoch that they wait for.
  class HeldRequests {
   public:
    // Returns false if the connection holds too many.
    bool add_request(EpochId id, const Requester& requester);
    // Removes and returns those from `first` through `last`.
    std::vector<Requester> take_requests(EpochId first, EpochId last);
    void erase_connection(ConnectionId connection);

   private:
    using Key = std::tuple<EpochId, ConnectionId, uint64_t /*request_id*/>;
    std::set<Key> requests_;
    std::map<ConnectionId, std::set<Key>> by_connection_;
  };

  void answer_request(const Requester& requester, const wire::Message& request);
  // Empty if the request is held.
  std::optional<Reply> query_container(const Requester& requester, const Container& container,
                                       const wire::Message& request);
  Reply query_cluster(const Principal& principal, const wire::Message& request);
  void hold_request(HeldRequests& held, EpochId id, const Requester& requester);
  wire::EpochInfo describe_epoch(const Container& container, EpochNumber epoch) const;
  wire::EpochList list_epochs(const Container& container, size_t decision_count) const;
  wire::ContainerDetailsList list_container_details(const Principal& principal,
                                                    uint64_t first_container) const;
  wire::PinList list_pins(const Principal& principal, const Container& container,
                          const wire::ListPinsRequest& request) const;

  LeaderContext& context_;
  const ServerMonitor& monitor_;
  ServerSessions& sessions_;
  const CommitDriver& commits_;
  CommitPublisher& publisher_;
  const ContactTable& contacts_;
  PinMonitor& pins_;
  const ServerProfiler& profiler_;
  HeldRequests decision_requests_;
  HeldRequests commit_requests_;
};

}  // namespace epochstore::coordinator
