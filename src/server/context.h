#pragma once

#include <algorithm>
#include <functional>

#include "common/error.h"
#include "protocol/rpc/link_scheduler.h"
#include "protocol/schema/replication_service.pb.h"
#include "protocol/settings.h"
#include "protocol/timeouts.h"
#include "runtime/runtime.h"
#include "server/cluster_state.h"
#include "server/disk_monitor.h"
#include "server/freed_views.h"
#include "server/read/peak_send_rate.h"
#include "server/state_recorder.h"
#include "storage/store.h"

namespace epochstore::server {

// The most that each user may take of server_memory_bytes. The queues also share one MemoryBudget.
struct Limits {
  explicit Limits(const Settings& settings)
      : store_bytes(settings.server_memory_bytes / 2),
        write_bytes(std::clamp<size_t>(settings.server_memory_bytes / 32, 4096, size_t{256} << 20)),
        read_bytes(std::max<size_t>(settings.server_memory_bytes / 8, 4096)),
        fragment_bytes(read_bytes / 2),
        part_bytes(std::clamp<size_t>(settings.server_memory_bytes / 256, 4096, size_t{4} << 20)),
        page_range_count(part_bytes / 2048) {}

  size_t store_bytes;       // Indexes and caches.
  size_t write_bytes;       // Granted bytes in transit plus bytes not yet on disk.
  size_t read_bytes;        // Responses being assembled.
  size_t fragment_bytes;    // The same, for the other members of coded groups.
  size_t part_bytes;        // One response of a repair or a transfer.
  size_t page_range_count;  // One request of a repair.
};

// What the last salvage of a replica found no intact copy of.
struct MissingData {
  wire::LossReport report;
  std::vector<uint32_t> awaited_servers;  // If any, they may have it, and `report` is partial.
  std::optional<wire::AcceptLossRequest> acceptance;  // Until the next salvage has used it.
};

// The state that the components of one server share.
struct ServerContext {
  Runtime& runtime;
  storage::Store& store;
  DiskMonitor& disk;
  const Settings settings;
  const ServerId id;
  const size_t link_server_count = 1;  // The servers that share this one's link, itself included.
  const Limits limits{settings};
  const Timeouts timeouts{settings};
  MemoryBudget& memory = store.get_memory_budget();
  MemoryBudget::Charge unflushed_charge{&memory};
  ClusterState cluster{id};
  StateRecorder recorder{store, cluster, id};
  FreedViews freed_views{store};

  std::function<void()> request_directive = [] {};          // See LeaderSession.
  std::function<bool()> has_leader = [] { return false; };  // Likewise.
  // Notified after each directive, and every heartbeat_interval so that waiters see timeouts.
  Notifier state_changed;
  // Notified when the store's buffered bytes fell, and every heartbeat_interval.
  Notifier store_drained;
  std::map<ReplicaId, MissingData> missing_data;
  // For write credit and fetches from peers.
  LinkScheduler inbound_link{
      runtime, {.queue_delay = LinkScheduler::kNodeQueueDelay, .max_bytes = limits.write_bytes}};
  // For replies to reads.
  LinkScheduler outbound_link{
      runtime, {.queue_delay = LinkScheduler::kNodeQueueDelay, .max_bytes = limits.read_bytes}};
  PeakSendRate send_rate{10 * settings.heartbeat_interval};  // Of those replies.
  // Bounds the buffered bytes plus each class's bytes in transit, and thereby the flush at seal.
  // WriteCredit adapts it to the disk's rate.
  size_t max_unflushed_bytes = limits.write_bytes;
  Time last_frame_time = Time::min();  // Both are set by record_granted_frame().
  Time shared_writes_end_time = Time::min();
  uint64_t progress_counter = 0;
  uint64_t awaited_log_index = 0;   // Until `cluster` has reached it, each tick sends a heartbeat.
  uint64_t client_write_bytes = 0;  // Since the process started.
  uint64_t fetched_bytes = 0;       // The same, from peers.
  uint64_t fragment_bytes = 0;      // The same, to decode them for a reader or a peer.
  size_t link_wait_count = 0;  // Unanswered calls for fragments, and replies that wait their turn.

  void increment_metric(std::string_view name, size_t amount = 1) const {
    runtime.get_metrics().increment(name, static_cast<double>(amount));
  }

  // Called after the store's buffered bytes have changed. Writes and batch streams fill the same
  // buffer, so on a slow disk the class with a higher limit would starve the other.
  void update_inbound_limits() {
    unflushed_charge.set_size(store.get_buffered_bytes());
    const size_t free_bytes =
        max_unflushed_bytes - std::min(max_unflushed_bytes, store.get_buffered_bytes());
    // Where writers cannot skip a slow server, it alone sets the duration of a checkpoint.
    constexpr uint64_t kSlowServerCostFactor = 5;
    inbound_link.set_background_cost(LinkScheduler::kBackgroundCost *
                                     (cluster.is_slow(id) ? kSlowServerCostFactor : 1));
    inbound_link.set_transit_limit(TrafficClass::kClient, free_bytes);
    inbound_link.set_transit_limit(TrafficClass::kUrgent, free_bytes);
    inbound_link.set_transit_limit(TrafficClass::kBackground,
                                   std::min(free_bytes, get_max_background_bytes()));
  }

  // The writes of the host's other servers are taken to last up to twice as long as this one's, so
  // frequent small epochs leave the link to a catch-up.
  void record_granted_frame(Time grant_time) {
    const Time now = runtime.get_time();
    const Duration duration = now - std::max(grant_time, std::exchange(last_frame_time, now));
    shared_writes_end_time =
        std::min(std::max(shared_writes_end_time, now - duration) + 2 * duration,
                 now + settings.lag_timeout);
  }

  // The scheduler's weights protect only this server's writes. When those end, the other servers of
  // the host may still be receiving the same checkpoint. A small part of the window adds little to
  // their queue, and yet nearly fills a link that has none.
  size_t get_max_background_bytes() const {
    constexpr size_t kWindowDivisor = 10;
    if (link_server_count == 1 || inbound_link.has_client_transfers() ||
        runtime.get_time() >= shared_writes_end_time) {
      return SIZE_MAX;
    }
    return std::max(LinkScheduler::kMinTransferBytes,
                    inbound_link.get_window_bytes() / (kWindowDivisor * link_server_count));
  }

  // Returns false if `timeout` passes first. A true result is returned in the loop step that
  // evaluated `condition`, which depends on `cluster` only.
  template <typename Condition>
  Task<bool> wait_until(Condition condition, Duration timeout) {
    const Time deadline = runtime.get_time() + timeout;
    while (!condition()) {
      if (runtime.get_time() >= deadline) co_return false;
      co_await state_changed.wait();
    }
    co_return true;
  }

  // Waits until the known commits up to `epoch` are published. A peer must not copy any other,
  // since its own log may have reused the epoch number.
  Task<Status> wait_for_publication(ContainerId container, EpochNumber epoch) {
    const auto is_published = [&] {
      const ContainerState* state = cluster.find_container(container);
      return !state || !state->first_unpublished_epoch || epoch < *state->first_unpublished_epoch;
    };
    if (is_published()) co_return Status();
    request_directive();
    // After a majority restart, the commit may be lost instead.
    const uint64_t restart_count = recorder.get_revision().majority_restart_count();
    if (co_await wait_until(is_published, timeouts.commit_notice) &&
        recorder.get_revision().majority_restart_count() == restart_count) {
      co_return Status();
    }
    co_return make_error(ErrorCode::kUnavailable,
                         "server {} has not seen the publication of epoch {} of container {}", id,
                         epoch, container);
  }

  // Whether the replica holds every committed write up to `epoch`. `container` describes
  // `replica.container`.
  bool is_replica_complete(const ContainerState& container, ReplicaId replica,
                           EpochNumber epoch) const {
    if (!cluster.is_member(replica.group) || freed_views.contains_view(replica, epoch))
      return false;
    const wire::GroupHistory& history = container.get_history(replica.group);
    const storage::ReplicaState state = store.get_replica_state(replica);
    return is_complete_through(history, state.installed_through, epoch) &&
           !has_missed_loss(history, state, epoch);
  }
};

}  // namespace epochstore::server
