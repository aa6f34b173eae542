#pragma once

#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <vector>

#include "client/read/read_call.h"
#include "client/read/read_latency.h"
#include "client/read/read_window.h"
#include "client/read/replica_selector.h"
#include "client/read/round_robin_queue.h"
#include "client/session/cluster_monitor.h"
#include "client/session/server_link.h"
#include "protocol/timeouts.h"

namespace epochstore::client {

class TickingClock;

// Reads items from replicas, for one process or for all processes of an agent's thread. Used on the
// loop only. See journal/design/restart-reads.md.
//
// An item waits in the queue of its preferred replica until that server's ReadWindow has room, and
// one request then takes the waiting items of all objects and processes, which take turns at the
// front. A server whose own queue is empty steals the items that have waited long elsewhere, so
// each gets work at its own pace. The items of a late request are hedged: sent again to a replica
// that is idle. The request that loses is cancelled.
//
// The preferred replica of an item with a CellFilter is the owner of those cells. At any other
// member the item is *degraded*: it costs k fragments, and waits for that member's peers. Degraded
// items therefore have a queue and a window of their own, and their delay is no evidence against
// their server. Cells are hedged later, and only their owner steals them. While the owners of many
// failure domains are late, cells leave only those that are down, since each degraded item would
// add to the overload. See journal/design/coded-reads.md.
class ReadScheduler {
 public:
  ReadScheduler(Runtime& runtime, const Settings& settings, ClusterMonitor& monitor,
                ServerPool& links)
      : runtime_(runtime),
        settings_(settings),
        monitor_(monitor),
        links_(links),
        selector_(settings.lag_timeout) {}

  // See ServerTransport::start_read().
  void start_read(const std::shared_ptr<ReadCall>& call);

 private:
  struct Item;
  struct Request;
  using ItemPointer = std::shared_ptr<Item>;
  using Items = std::vector<ItemPointer>;
  enum class RequestKind : uint8_t {
    kOrdinary,
    kHedge,
    // Repeats items whose stored blocks have failed their checksums, so that the server verifies
    // them, and repairs its replica if they are damaged.
    kVerification,
  };
  struct Queue {
    // It keeps the entries of items that have left it, until those reach the front.
    RoundRobinQueue<ItemPointer> own_items;
    RoundRobinQueue<ItemPointer> stealable_items;  // Like `own_items`, but the oldest is first.
    ReadWindow window;
  };
  // Names a Queue.
  struct Route {
    ServerId server;
    bool is_degraded = false;

    auto operator<=>(const Route&) const = default;
  };
  struct ServerState {
    Queue queue;
    std::unique_ptr<Queue> degraded_queue;  // Null until it is needed.
    size_t queued_bytes = 0;                // Of the `own_items` of both.
    Time response_time;
    // The latest `send_time` of a request that it has answered, and that was not degraded.
    Time answered_send_time;
    std::unique_ptr<Timer> steal_timer;
    int stuck_request_count = 0;  // Abandoned requests for its own cells, without a response yet.
    bool is_changed = false;
  };

  // Assigns `unassigned_items_`, and fills the windows of `changed_servers_`, in the next loop
  // step.
  void schedule_dispatch();
  void dispatch_items();
  void mark_changed(ServerId server);
  Route get_route(ServerId server, const Item& item) const;
  Queue& get_queue(Route route);
  void queue_item(const ItemPointer& item, Time now);
  void dequeue_item(Item& item);
  void reassign_queue(ServerId server);
  std::optional<ServerId> choose_replica(const Item& item, ReplicaPolicy policy,
                                         ReplicaSelector::Predicate is_avoided, Time now);
  bool is_bypassed(ServerId server);
  // Returns the items of the next request, or none.
  Items take_items(Route route, bool should_steal);
  void start_steal_timer(ServerId server, Duration delay);

  void send_request(Route route, Items items, RequestKind kind);
  void start_request_timer(Request& request, Duration delay);
  Duration get_hedge_delay(const Item& item) const;
  bool are_many_owners_late(Duration min_delay) const;
  bool are_owners_overloaded() const;
  void hedge_items(const Request& request);
  void delay_next_probe();
  void abandon_request(Request& request);
  void release_window(Request& request);

  void handle_response(Request& request, const Response& response);
  void record_latency(const Request& request);
  // Returns the number of items that the server has served.
  size_t accept_results(const Request& request, const Envelope& response);
  // Returns false if a stored block fails its checksum.
  bool accept_result(ServerId server, Item& item, const wire::ReadResponse::Item& result,
                     const Buffer& bytes);
  void cancel_duplicates(const Request& winner);
  static void record_failure(Item& item, const Request& request);
  void update_timeout_start(Item& item);
  void handle_exhausted_item(const ItemPointer& item);
  // Retries the `max_count` items that have waited longest.
  void retry_items(size_t max_count);

  Runtime& runtime_;
  const Settings& settings_;
  const Timeouts timeouts_{settings_};
  ClusterMonitor& monitor_;
  ServerPool& links_;
  ReplicaSelector selector_;

  std::deque<ServerState> servers_;
  Items unassigned_items_;
  std::vector<ServerId> changed_servers_;
  std::unique_ptr<Timer> dispatch_timer_;
  uint64_t next_read_id_ = 1;
  std::list<const Request*> owner_requests_;  // Those for cells in a window, oldest first.
  std::weak_ptr<TickingClock> clock_;         // It runs while any item exists.

  ReadLatency latency_{timeouts_};
  // Set from a declined hedge until an accepted one. Meanwhile hedges go out one at a time.
  std::optional<Time> next_probe_time_;

  std::deque<ItemPointer> retry_items_;
  bool has_deferred_items_ = false;  // Since the last retry.
  int retry_delay_factor_ = 1;
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace epochstore::client
