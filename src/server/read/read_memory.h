#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "server/inbound_connection.h"

namespace epochstore::server {

// An upper estimate of the memory that a read takes.
struct ReadCost {
  size_t response_bytes = 0;  // Until the response is sent.
  size_t work_bytes = 0;      // Disk buffers and run lists, until the response is assembled.
};

// Keeps the memory of reads within a budget (journal/design/read-memory.md).
//
// A response holds its memory until it has left the connection's send queue, which must not delay
// other readers. Small, ordinary and large responses therefore have separate budgets. A response
// that its reader receives slowly moves to a further one, and slow readers together get only half
// of the others. Connections that stop receiving are closed when a read waits for their memory; a
// client then repeats its requests, and its pins are not affected.
class ReadMemory {
 public:
  struct Reservation {
    std::vector<Semaphore::Permit> connection_permits;
    std::vector<Semaphore::Permit> shared_permits;
    ContainerId container;
    bool includes_work = false;
    bool is_large = false;  // It has a permit of `large_pool_`.
    bool is_slow = false;   // It has moved to a budget for slow readers.

    void shrink_to(size_t byte_count);
  };

  // `gauge_name` is a literal, under which the unsent bytes are reported.
  ReadMemory(ServerContext& context, size_t budget_bytes, std::string_view gauge_name);

  // Containers take turns, and so do the connections of each. Small reads do not wait for large
  // ones of other connections.
  Task<Result<Reservation>> reserve_response(InboundConnection& connection, ContainerId container,
                                             ReadCost cost);
  // For one step of an admitted read. The caller releases it before it waits for other memory.
  Task<std::optional<Semaphore::Permit>> reserve_work(const Reservation& reservation,
                                                      size_t byte_count);
  // For values whose size was unknown at admission. At most once per reservation.
  Task<> reserve_large_values(InboundConnection& connection, Reservation& reservation,
                              size_t byte_count);
  // Call in the loop step that queues `reply` on `connection`, before it does.
  void hold_until_sent(InboundConnection& connection, Reservation reservation, const Reply& reply);

  // These serve PieceSender.
  bool is_large(size_t response_bytes) const;
  // Returns whether the reservation is in that budget afterwards.
  bool try_move_to_slow_budget(Reservation& reservation, size_t byte_count);
  // Whether a read waits for the memory of large responses.
  bool has_large_waiter(bool includes_slow) const;
  // Keeps of `reservation` what the connection has queued, but at most `max_bytes`.
  void hold_queued_pieces(InboundConnection& connection, Reservation reservation, size_t max_bytes);

 private:
  struct UnsentResponse {
    size_t byte_count = 0;
    Reservation reservation;
    Time queue_time;
  };
  struct SendQueue {
    std::shared_ptr<InboundConnection> connection;
    std::deque<UnsentResponse> responses;
    size_t held_bytes = 0;    // Of `responses`.
    size_t queued_bytes = 0;  // What the connection has queued at least, unless it made progress.
    Time progress_time;
    Time dequeue_time;  // The last progress that was not only in the kernel's buffer.
    Time check_time;    // Of `acknowledged_bytes`.
    std::optional<uint64_t> acknowledged_bytes;
  };
  struct Budget {
    Semaphore memory;
    // Each is held by the container's one read that waits for `memory`.
    std::map<ContainerId, std::weak_ptr<Semaphore>> admissions;
  };
  // The memory for one size class of responses.
  struct Pool {
    Pool(ServerContext& context, size_t byte_count)
        : responses{{context.runtime, byte_count, &context.memory}},
          slow_share{{context.runtime, byte_count / 2}} {}

    Budget responses;
    Budget slow_share;  // A slow reader acquires it first.
    size_t waiter_count = 0;
    size_t slow_waiter_count = 0;  // Not included in `waiter_count`.
  };

  Task<> acquire_pool_memory(Pool& pool, const InboundConnection& connection,
                             Reservation& reservation, size_t byte_count);
  std::shared_ptr<Semaphore> get_admission(Budget& budget, ContainerId container) const;
  static bool try_move_reservation(Reservation& reservation, size_t byte_count, Semaphore& budget);
  SendQueue& add_unsent_response(InboundConnection& connection, Reservation reservation,
                                 size_t byte_count);
  void release_sent_responses(SendQueue& queue);
  void check_acknowledged_bytes(SendQueue& queue) const;
  void move_slow_responses(SendQueue& queue);
  void schedule_poll(Duration delay);
  void poll_queues();
  void close_stalled_connections();
  void close_excess_slow_connections();

  ServerContext& context_;
  const size_t budget_bytes_;
  const std::string_view gauge_name_;
  Semaphore small_reads_;  // Their responses and work.
  Pool ordinary_pool_;
  Pool large_pool_;
  // These two are acquired while one of the above is held; a second permit of it could deadlock.
  Semaphore large_values_;
  Semaphore work_;
  Semaphore slow_responses_;
  Semaphore queued_pieces_;  // Of the responses that have ended, or have given up their memory.
  std::map<uint64_t /*connection id*/, SendQueue> queues_;
  Duration poll_delay_{};
  std::unique_ptr<Timer> poll_timer_;
};

}  // namespace epochstore::server
