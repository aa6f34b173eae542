#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client/read/cyclic_queue.h"
#include "client/read/inbound_window.h"
#include "client/read/read_call.h"
#include "client/read/read_latency.h"
#include "client/read/read_window.h"
#include "client/read/replica_selector.h"
#include "client/session/cluster_monitor.h"
#include "client/session/server_link.h"
#include "protocol/timeouts.h"

namespace epochstore::client {

class TickingClock;

// Reads items from replicas, for one process or for all processes of an agent's thread. Used on the
// loop only. See journal/design/restart-reads.md.
//
// An item waits in the queue of its preferred replica until that server's ReadWindow and the
// client's InboundWindow have room. One request then takes the waiting items of all objects and
// processes. A server whose own queue is empty steals the items that have waited long elsewhere, so
// each gets work at its own pace. The items of a late request are hedged: sent again to a replica
// that is idle. The request that loses is cancelled.
//
// The preferred replica of an item with a CellFilter is the owner of those cells. At any other
// member the item is *degraded*: it costs k fragments, and waits for that member's peers. Degraded
// items therefore have a queue and a window of their own, and their delay is no evidence against
// their server. Cells leave an owner that is not down only if k other members are far ahead of it,
// so an even overload causes no decoding. See journal/design/restart-balancing.md.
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
    // Whole items have their process as the key, so that processes take turns. Cells have their
    // chunk. The queue keeps the entries of items that have left it, until it visits those.
    CyclicQueue<ItemPointer> own_items;
    CyclicQueue<ItemPointer> stealable_items;  // Like `own_items`, but the oldest is first.
    size_t queued_bytes = 0;                   // The window cost of `own_items`.
    ReadWindow window;
    std::list<Time> send_times;   // Of the requests in `window`, oldest first.
    int stuck_request_count = 0;  // See Request::is_stuck.
    Time served_time;             // Of the last response that completed an item.
    Duration latency{};           // Of that response.

    // These estimate how long one request takes now, and how long all items do.
    Duration get_delay(Time now) const;
    Duration get_backlog(Time now) const;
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
    Time response_time;
    // The latest `send_time` of a request that it has answered, and that was not degraded.
    Time answered_send_time;
    std::unique_ptr<Timer> steal_timer;
    uint64_t peak_bytes_per_second = 0;  // As stated at `response_time`; see wire::ReadResponse.
    Time slow_end_time = Time::min();    // Before it, that rate is far below the other servers'.
    bool is_changed = false;
    bool has_lagged = false;  // Since its last timely response.
    bool is_blocked = false;  // It is in `blocked_servers_`.
  };
  // The time that an owner needs for its requests and its queue.
  struct Backlog {
    Duration duration{};
    ServerId server;
  };
  struct Hedge {
    Items items;
    size_t byte_count = 0;  // Their window cost, if they come from a queue.
  };
  using Hedges = std::map<Route, Hedge>;

  // Assigns `unassigned_items_`, and fills the windows of `changed_servers_`, in the next loop
  // step.
  void schedule_dispatch();
  void dispatch_items();
  void fill_windows(ServerId server, bool should_steal);
  void mark_changed(ServerId server);
  Route get_route(ServerId server, const Item& item) const;
  Queue& get_queue(Route route);
  void assign_item(const ItemPointer& item, Time now);
  void enqueue_item(const ItemPointer& item, Route route, Time now);
  void dequeue_item(Item& item);
  void reassign_queue(Route route);
  std::optional<ServerId> choose_replica(const Item& item, ReplicaPolicy policy,
                                         ReplicaSelector::Predicate is_avoided, Time now);
  bool is_silent(ServerId server) { return links_.get_link(server).is_bypassed(); }
  // Whether `server` is down, or has been silent for longer than an overload explains.
  bool is_bypassed(ServerId server);
  // False if the server is bypassed, or if fewer than k members remain for a degraded item.
  bool is_reachable(Route route, const Item& item);
  // Returns the items of the next request, or none.
  Items take_items(Route route, bool should_steal);
  void start_steal_timer(ServerId server, Duration delay);

  void send_request(Route route, Items items, RequestKind kind);
  void release_window(Request& request);
  void release_inbound_bytes(Request& request);

  // These move work away from slow servers, and are in read_balancing.cc.
  void start_request_timer(Request& request, Duration delay);
  void check_request(Request& request);
  bool should_abandon(const Request& request, Time now);
  void abandon_request(Request& request);
  // Whether `member` is healthy, and answers within `max_delay`.
  bool is_prompt(ServerId member, Duration max_delay, Time now);
  bool is_idle(ServerId member, Duration max_delay, Time now);
  bool is_slow(ServerId server, Time now) const {
    return now < servers_[server.value].slow_end_time;
  }
  // Than a server whose request has been outstanding for `delay`.
  bool is_faster(ServerId idle_member, Duration delay, Time now) const;
  bool has_stated_rate(ServerId server, Time now) const;
  void find_slow_servers();
  // Returns the slot that `decoder` should ask last for the fragments of `item`.
  std::optional<uint8_t> choose_slow_slot(const Item& item, ServerId decoder);
  // Whether `is_usable` holds for as many members other than `server` as `item` needs.
  bool has_other_members(const Item& item, ServerId server, ReplicaSelector::Predicate is_usable);
  Duration get_decoding_latency() const;
  // Returns the wait for an owner beyond which k times the work is worth it.
  Duration get_max_owner_delay() const;
  Duration get_hedge_delay(const Request& request) const;
  void hedge_items(const Request& request);
  void delay_next_probe();
  void schedule_balancing();
  // Returns the owners whose cells other members might take, the longest backlog first.
  std::vector<Backlog> list_backlogs();
  void balance_owners();
  // Moves cells into `hedges`, until `backlog` has fallen to `target_duration`. Returns false
  // if no cells have k idle members.
  bool move_cells(Backlog backlog, Duration target_duration, Hedges& hedges);

  void handle_response(Request& request, const Response& response);
  void record_latency(const Request& request);
  // Returns the number of items that the server has served.
  size_t accept_results(const Request& request, const Envelope& response);
  // Returns false if a stored block fails its checksum.
  bool accept_result(ServerId server, Item& item, const wire::ReadResponse::Item& result,
                     const Buffer& bytes);
  void cancel_duplicates(const Request& winner);
  void cancel_if_useless(Request& request);
  // Returns whether it has failed the item's call.
  bool enforce_timeout(Item& item);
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
  std::weak_ptr<TickingClock> clock_;  // It runs while any item exists.

  // A fraction of the last call's unreachable_timeout. No request waits longer for a silent server.
  Duration max_wait_{};

  InboundWindow inbound_window_{timeouts_.max_hedge_delay};
  std::deque<ServerId> blocked_servers_;  // They wait for room in `inbound_window_`.
  size_t queued_cell_count_ = 0;          // The queued items with a CellFilter.
  std::unique_ptr<Timer> balancing_timer_;
  size_t balancing_cost_ = 0;  // The chunks and groups that the last step has visited.

  ReadLatency latency_{timeouts_};
  Duration decoding_latency_{};  // An average of the degraded requests.
  Time decoding_time_;           // Of its last sample.
  // Set from a declined hedge until an accepted one. Meanwhile hedges go out one at a time.
  std::optional<Time> next_probe_time_;
  Duration decline_latency_{};  // Of the last declined hedge.

  std::deque<ItemPointer> retry_items_;
  bool has_deferred_items_ = false;  // Since the last retry.
  int retry_delay_factor_ = 1;
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace epochstore::client
