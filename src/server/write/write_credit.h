#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "server/inbound_connection.h"
#include "server/write/piece_memory.h"

namespace epochstore::server {

// Grants write credit by the server's inbound link and its disk, and assembles the writes that
// arrive in pieces. A grant holds no memory. Only a write in pieces reserves its size.
class WriteCredit {
 public:
  explicit WriteCredit(ServerContext& context);

  Task<Result<wire::WriteCreditResponse>> grant_credit(uint64_t connection_id,
                                                       const wire::WriteCreditRequest& request);
  void return_grant(uint64_t connection_id, uint64_t grant_id);
  // Ends the grant of a frame. Returns whether it had one, or kTimeout if the sender must repeat
  // it.
  Result<bool> record_frame(uint64_t connection_id, const Envelope& frame);
  // Passes a sender's report to the link, unless the sender's own queue is the likely cause.
  void record_retransmissions(uint64_t connection_id, size_t byte_count);
  // Returns the whole payload once `piece` completes it.
  Result<std::optional<Buffer>> add_piece(uint64_t connection_id, const wire::WriteRequest& request,
                                          const Buffer& piece);
  // While the disk is behind, delays the acknowledgement of a write that had no grant.
  Task<> wait_for_disk(uint64_t connection_id);
  // Whether the sender has a grant, or has sent only a part of a write.
  bool expects_frame(uint64_t connection_id) const;
  size_t get_max_uncredited_bytes() const;
  // Until a sender's next turn, the server's silence is no sign of a failure. With 100 senders,
  // their pings would outnumber their frames.
  Duration get_ping_delay(uint64_t connection_id);

  // Called every heartbeat_interval.
  void handle_tick();
  void remove_connection(uint64_t connection_id);

 private:
  struct Grant {
    uint64_t id = 0;
    LinkScheduler::Permit permit;
    PieceMemory::ReservationPointer reservation;  // For the first piece of a write.
  };
  struct Sender {
    explicit Sender(Runtime& runtime) : admission(runtime, 1) {}

    // Called after a change of `link_waiter_count`, `grants` or `reservation`.
    void update_rate(Time now);

    SenderRate rate;
    LinkScheduler::Flow flow;
    Semaphore admission;  // Keeps the requests in order while one waits for memory.
    size_t link_waiter_count = 0;
    Duration turn_duration{};  // The estimated time between its grants.
    // Its last frames that took much longer than the fastest ones of all senders.
    size_t delayed_frame_count = 0;
    std::deque<Grant> grants;
    PieceMemory::ReservationPointer reservation;  // Of the write whose pieces are arriving.
    bool is_closed = false;
  };

  std::shared_ptr<Sender> get_sender(uint64_t connection_id);
  void update_unflushed_limit();

  ServerContext& context_;
  PieceMemory piece_memory_;
  std::map<uint64_t, std::shared_ptr<Sender>> senders_;  // By connection id.
  uint64_t next_grant_id_ = 1;
  uint64_t drained_bytes_ = 0;  // The store's total at `tick_time_`.
  Time tick_time_;
};

}  // namespace epochstore::server
