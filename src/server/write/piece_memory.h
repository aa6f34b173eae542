#pragma once

#include <list>
#include <memory>

#include "server/context.h"
#include "server/write/sender_rate.h"

namespace epochstore::server {

// The memory for writes that arrive in pieces. A write holds it for as long as its sender takes, so
// writes that are much slower than the fastest one have a smaller budget of their own. There they
// make progress and delay only each other. See journal/design/piece-memory.md.
class PieceMemory {
 public:
  struct Reservation {
    SenderRate& sender;
    ContainerId container;
    size_t byte_count = 0;
    Time start_time;
    MemoryBudget::Charge charge;
    Buffer payload;  // Allocated with the first piece.
    size_t piece_bytes = 0;
    bool is_slow = false;     // It counts against the budget of the slow writes.
    bool is_revoked = false;  // It holds no memory any more, and the sender must repeat the write.
  };
  struct Releaser {
    void operator()(Reservation* reservation) const { memory->release_memory(*reservation); }
    PieceMemory* memory = nullptr;
  };
  using ReservationPointer = std::unique_ptr<Reservation, Releaser>;

  explicit PieceMemory(ServerContext& context) : context_(context) {}

  // Completes from the event loop. `sender` outlives the request and the reservation. A write above
  // a budget takes all of it. The result is null if the sender has to show its rate before it may
  // compete for memory: its pieces are then dropped, and it repeats the write.
  Completion<ReservationPointer> reserve_memory(SenderRate& sender, ContainerId container,
                                                size_t byte_count);
  // Also called every heartbeat_interval, because senders become slow as time passes.
  void schedule_admission();

 private:
  struct Waiter {
    SenderRate& sender;
    ContainerId container;
    size_t byte_count = 0;
    Callback<ReservationPointer> on_reservation;
    size_t preceding_bytes = 0;  // What its container holds, or has requested before it.
  };

  void release_memory(const Reservation& reservation);
  void sort_waiters();
  void admit_waiters();
  double find_min_seconds_per_byte() const;
  bool is_slow(const SenderRate& sender, size_t byte_count, double min_seconds_per_byte) const;
  bool has_room(bool is_slow, const Waiter& waiter) const;
  bool is_stalled(const SenderRate& sender) const;
  // Takes memory of the budget `for_slow_write` from the writes that may not keep it. Returns
  // whether the sender of one of them has stalled.
  bool reclaim_memory(bool for_slow_write, double min_seconds_per_byte);

  ServerContext& context_;
  Time now_;  // Of the running admit_waiters(), which visits thousands of waiters.
  std::list<Waiter> waiters_;
  std::list<Reservation> reservations_;
  std::unique_ptr<Timer> admission_timer_;
};

}  // namespace epochstore::server
