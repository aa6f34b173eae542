#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "client/session/cluster_monitor.h"
#include "client/session/server_link.h"
#include "client/write/pending_batch.h"
#include "client/write/relay_policy.h"
#include "protocol/failure_domains.h"
#include "protocol/rpc/credit_window.h"
#include "protocol/timeouts.h"
#include "runtime/active_clock.h"

namespace epochstore::client {

// Delivers batches to the members of their groups, in frames that are shared by all ranks. Used on
// the loop only.
class BatchSender {
 public:
  BatchSender(Runtime& runtime, const Settings& settings, const CoreOptions& options,
              ClusterMonitor& monitor, BatchHandler on_done);

  void send_batches(std::vector<OutgoingBatch> batches);
  void apply_map_change();

 private:
  struct ServerQueue {
    std::deque<PendingPointer> batches;    // Entries that are not kQueued are skipped.
    std::vector<PendingPointer> retries;   // Join the front of `batches` after their backoff.
    std::unique_ptr<CreditWindow> window;  // Null before the first write.
    bool is_blocking = false;  // Silent, and the writer has had nothing else to wait for.
    bool is_skipped = false;   // Slow, and the writer has finished with most other servers.
    Time lagging_until;

    bool has_unacknowledged_frames() const { return window && window->has_unacknowledged_frames(); }
    bool has_work() const {
      return !batches.empty() || has_unacknowledged_frames() ||
             (window && window->has_unsent_frames());
    }
    Time get_progress_time() const { return window ? window->get_progress_time() : Time::min(); }
  };

  void assign_targets(const PendingPointer& pending);
  void defer_target(PendingBatch& pending);
  void update_deferral(PendingBatch& pending);
  bool can_reach_quorum_without_deferred(const PendingBatch& pending);
  void send_all_queued();
  void send_queued(ServerId server);
  CreditWindow& get_window(ServerId server);
  bool has_queued_bytes(ServerId server, size_t byte_count);
  // Passes a prefix of the queue to the window: at most `max_bytes`, or one batch.
  void send_write(ServerId server, size_t max_bytes);
  // Takes batches from the front of the queue: at most `max_bytes`, but at least `min_count`.
  std::vector<PendingPointer> fill_frame(ServerId server, size_t max_bytes, size_t min_count,
                                         wire::WriteRequest& request, BufferList& payload);
  void refill_frame(ServerId server, std::vector<PendingPointer>& batches,
                    wire::WriteRequest& request, BufferList& payload);
  void handle_write_response(ServerId server, const std::vector<PendingPointer>& batches,
                             const Response& response);
  void record_failure(ServerId server, const PendingPointer& pending, const Status& error);
  Duration get_backoff(int failure_count) const;
  void queue_due_retries(ServerId server);

  void relay_for_quorum(const PendingPointer& pending, Time now);
  bool is_relay_only_route(const PendingBatch& pending);
  bool has_relay_failed(PendingBatch& pending, Time now);
  // Queues the batch for the targets that its relay did not reach. Returns whether there are any.
  bool end_relay(const PendingPointer& pending);

  bool is_unreachable(const BatchTarget& target);
  // The same, except for a silence that does not yet block the writer.
  bool has_failed(const BatchTarget& target);
  // This client's frames to it make no progress.
  bool is_stalled(ServerId server) const;
  void mark_stalled(ServerId server);
  bool is_lagging(const BatchTarget& target) const {
    return monitor_.is_slow(target.server) || is_stalled(target.server);
  }
  bool is_impaired(const BatchTarget& target) {
    return is_unreachable(target) || is_lagging(target);
  }
  // The connection has failed, or is silent while the writer has nothing else to wait for.
  bool is_link_blocked(ServerId server);
  bool may_give_up(const PendingBatch& pending, const BatchTarget& target) const;
  bool can_replace(const BatchTarget& member, const BatchTarget& skipped_member,
                   GroupId group) const;
  bool can_skip(const PendingBatch& pending, const BatchTarget& target);
  void report_skipped_members(const PendingBatch& pending);
  bool is_awaited(const PendingBatch& pending, const BatchTarget& lagging_member);
  void prioritize_awaited_batches(ServerId lagging_server);
  bool has_current_map(const PendingBatch& pending) const;
  void evaluate_batch(PendingBatch& pending);
  void complete_batch(PendingBatch& pending, const Status& status);

  void start_tick_timer();
  void handle_tick();
  void mark_blocking_servers();
  void mark_skipped_servers();
  bool has_impaired_server();
  void scan_batches();
  void detect_stalled_members(PendingBatch& pending, Time now);
  void check_quorum_timeout(PendingBatch& pending);

  Runtime& runtime_;
  const Settings& settings_;
  const Timeouts timeouts_{settings_};
  const CoreOptions& options_;
  ClusterMonitor& monitor_;
  BatchHandler on_done_;
  PendingList pending_;  // In order of submission.
  PendingList::iterator scan_position_ = pending_.end();
  LinkScheduler outbound_link_;
  RelayPolicy relay_policy_{runtime_, outbound_link_};
  ServerPool links_;
  std::vector<ServerQueue> queues_;  // Indexed by server id.
  ServerDomains domains_;
  uint32_t tick_count_ = 0;
  Time tick_time_ = runtime_.get_time();
  ActiveClock clock_{runtime_, timeouts_.write_tick_interval};
  std::unique_ptr<Timer> tick_timer_;
  double& frame_count_;
  double& sent_byte_count_;
};

}  // namespace epochstore::client
