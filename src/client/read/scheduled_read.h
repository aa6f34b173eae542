#pragma once

// The items and requests of a ReadScheduler, for its own source files.

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "client/read/read_scheduler.h"
#include "client/read/ticking_clock.h"

namespace epochstore::client {

struct ReadScheduler::Item {
  // A server that has failed an item this often is not expected to serve it. An outage explains
  // two.
  static constexpr int kMaxFailureCount = 4;

  const std::shared_ptr<ReadCall> call;
  const TickingClock& clock;
  const uint32_t index;
  const ReplicaPolicy policy;
  const std::optional<ReplicaSelector::CellSlots> cell_slots;
  const uint64_t queue_key;  // In `own_items`.

  std::optional<Route> queue_route;  // In whose `own_items` it waits.
  absl::InlinedVector<ServerId, 4> tried_servers;
  absl::InlinedVector<Request*, 2> requests;  // Those without a response, oldest first.
  Time queue_time;
  std::optional<Duration> timeout_start_time;  // On `clock`.
  Time progress_check_time;                    // Responses after it may restart the timeout.
  std::vector<ServerId> failed_servers;        // Each up to kMaxFailureCount times.
  Status last_error;
  bool is_awaiting_retry = false;
  bool has_failed_decoding = false;  // A member has answered that it cannot decode the item.

  const ReadTarget& get_target() const { return call->request.target; }
  const ReadItem& get_request() const { return call->request.items[index]; }
  uint64_t get_process_id() const { return call->request.process_id; }
  uint32_t get_data_count() const { return get_request().cells.grid.data_count; }
  size_t get_cost() const { return get_request().get_cost(); }
  size_t get_window_cost(Route route) const {
    return get_cost() * (route.is_degraded ? get_data_count() : 1);
  }
  bool is_pending() const { return call->is_pending(index); }
  bool is_lookup() const { return get_target().object == kCatalogObject; }
  // A process that opens its objects does not wait behind the reads of those that already have.
  bool is_urgent() const { return is_lookup() || call->request.is_urgent; }
  bool can_share_request(const Item& other) const {
    return get_target().has_same_view(other.get_target()) && is_urgent() == other.is_urgent() &&
           is_lookup() == other.is_lookup();
  }
  // The member that answers for a whole coded value fetches its other cells.
  bool needs_peers(Route route) const {
    return route.is_degraded || (!cell_slots && get_target().grid.data_count > 1);
  }
  bool repeats_failed_decoding(Route route) const {
    return has_failed_decoding && needs_peers(route);
  }
  bool has_tried(ServerId server) const { return std::ranges::count(tried_servers, server) != 0; }
  bool is_failing_at(ServerId server) const {
    return std::ranges::count(failed_servers, server) == kMaxFailureCount;
  }
  void record_failure(ServerId server) {
    if (!is_failing_at(server)) failed_servers.push_back(server);
  }
};

struct ReadScheduler::Request {
  // Up to this cost, saving a request is worth more than an even load, and a hedge is cheap.
  static constexpr size_t kSmallBytes = size_t{64} << 10;

  Route route;
  Items items;  // They have one view.
  RequestKind kind = RequestKind::kOrdinary;
  Time send_time;
  std::optional<ReadWindow::Ticket> ticket;  // Empty once the request is abandoned.
  std::list<Time>::iterator position;        // In Queue::send_times, while it has a ticket.
  size_t cost = 0;
  size_t inbound_bytes = 0;  // What it still counts for in the InboundWindow.
  std::unique_ptr<Timer> timer;
  bool was_unreachable = false;  // Its route, at `send_time`.
  bool has_silence = false;      // Its connection has lagged since then.
  // It was abandoned, and either has cells or went to a bypassed server. Until its response, its
  // route is the last choice.
  bool is_stuck = false;
  uint64_t read_id = 0;  // 0 once the request is cancelled, or if it cannot be.
};

}  // namespace epochstore::client
