#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "client/read/read_target.h"
#include "client/read/replica_selector.h"
#include "client/session/cluster_monitor.h"
#include "client/session/dispatcher.h"
#include "client/session/server_transport.h"
#include "protocol/timeouts.h"

namespace epochstore::client {

struct ReadItem {
  GroupId group;
  std::string key;
  std::string region;       // Empty to get the value of `key`.
  uint32_t byte_count = 0;  // Of the region's data, or of the value if that is known.
};

// Reads items from replicas, with per-server requests, bounded bytes in flight, hedging and
// failover.
//
// One client cannot see the load of the others, so each request states the largest backlog at which
// its server should accept it. A declined item goes to the next replica, and at last to the one
// with the smallest backlog. Only an idle server accepts a hedge, so hedges add to no overload.
class ReadScheduler {
 public:
  // Returns false after the last item. Items are numbered from 0.
  using ItemSource = absl::FunctionRef<bool(ReadItem&)>;
  // Receives an item's number and verified bytes, in any order. An absent key has no bytes, and an
  // unwritten region may have none.
  using ItemSink = absl::FunctionRef<void(uint64_t, std::optional<std::string_view>)>;

  ReadScheduler(Runtime& runtime, const Settings& settings, const CoreOptions& options,
                ClusterMonitor& monitor, ServerTransport& transport)
      : runtime_(runtime),
        settings_(settings),
        options_(options),
        monitor_(monitor),
        transport_(transport),
        selector_(settings.lag_timeout) {}

  // Runs on the caller's side, as do `source` and `sink`.
  Task<Status> read_items(Dispatcher& dispatcher, ReadTarget target, ItemSource source,
                          ItemSink sink);
  // Returns the value of one key, or nothing if it is absent.
  Task<Result<std::optional<std::string>>> get_value(Dispatcher& dispatcher, ReadTarget target,
                                                     std::string key);

 private:
  struct Operation;
  struct Item;
  struct Request;
  using ItemPointer = std::shared_ptr<Item>;
  using Items = std::vector<ItemPointer>;
  struct UnsentRequest {
    Items items;
    size_t byte_count = 0;
    size_t max_backlog_bytes = 0;
  };
  using UnsentRequests = std::map<ServerId, UnsentRequest>;

  // Adds `items` to `operation`, then replaces them with items that are done.
  Task<Status> exchange_items(std::shared_ptr<Operation> operation, Items& items);
  void admit_items();
  // Sends each item, all of one operation, to a replica that it has not tried.
  void dispatch_items(const Items& items, bool is_hedge = false);
  std::optional<ServerId> choose_replica(const Item& item, const UnsentRequests& requests,
                                         Time now);
  size_t get_max_backlog_bytes(const Item& item, ServerId server) const;
  void send_request(ServerId server, UnsentRequest unsent, bool is_hedge);
  Duration get_hedge_delay() const;
  void start_hedge_timer(Request& request, Duration delay);
  void handle_response(Request& request, const Response& response);
  void handle_decline(const Request& request, size_t backlog_bytes);
  // Returns the items that need another attempt.
  Items accept_results(Request& request, const Envelope& response);
  void handle_exhausted_item(const ItemPointer& item);
  // Retries the `max_count` items that have waited longest.
  void retry_items(size_t max_count);
  void complete_item(const ItemPointer& item);
  static void fail_operation(Operation& operation, Status error);
  void wake_caller(const std::shared_ptr<Operation>& operation);

  Runtime& runtime_;
  const Settings& settings_;
  const Timeouts timeouts_{settings_};
  const CoreOptions& options_;
  ClusterMonitor& monitor_;
  ServerTransport& transport_;
  ReplicaSelector selector_;

  std::deque<ItemPointer> waiting_items_;
  size_t admitted_bytes_ = 0;
  Duration average_latency_{};
  std::map<ServerId, Time> response_times_;      // The last of each server.
  std::optional<size_t> average_backlog_bytes_;  // Of the servers that answered recently.
  size_t last_backlog_bytes_ = 0;
  size_t hedge_count_ = 0;  // Unanswered ones.
  std::deque<ItemPointer> retry_items_;
  bool has_deferred_items_ = false;  // Since the last retry.
  int retry_delay_factor_ = 1;
  std::unique_ptr<Timer> retry_timer_;
};

}  // namespace epochstore::client
