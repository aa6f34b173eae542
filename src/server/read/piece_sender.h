#pragma once

#include <memory>
#include <string>

#include "server/read/read_memory.h"
#include "server/read/reply_scheduler.h"

namespace epochstore::server {

// Sends the payload of one large response in pieces, ahead of that response. Between two pieces, a
// slow reader's response can give its memory to other reads. The caller then assembles it again,
// and it continues at the same offset (journal/design/read-memory.md).
class PieceSender {
 public:
  PieceSender(ServerContext& context, ReadMemory& memory, ReplyScheduler& replies,
              InboundConnection& connection, uint64_t request_id, uint64_t read_id)
      : context_(context),
        memory_(memory),
        replies_(replies),
        connection_(connection),
        request_id_(request_id),
        read_id_(read_id) {}

  // Returns false if it has stopped for another read's sake, and true if nothing remains to be
  // sent, also after a cancellation. The payload is freed in either case.
  Task<bool> send_payload(Reply& reply, ReadMemory::Reservation reservation);
  // Waits until the reader can take another piece, or no longer needs any.
  Task<> wait_for_window();

 private:
  // Shared with the callbacks of the pings that confirm the pieces.
  struct Window {
    size_t delivered_bytes = 0;
    Time delivery_time;
    Callback<bool> on_delivery;
  };

  bool is_abandoned() const {
    return connection_.is_closed() || connection_.is_read_cancelled(read_id_);
  }
  size_t get_max_piece_bytes() const;
  bool is_queue_full() const;
  bool should_stop(ReadMemory::Reservation& reservation, size_t total_bytes);
  // What the reader receives in `duration`, at its rate since `start_time_`.
  double estimate_delivered_bytes(Duration duration) const;
  Task<> wait_for_delivery();
  void send_piece(const BufferList& payload, size_t byte_count);

  ServerContext& context_;
  ReadMemory& memory_;
  ReplyScheduler& replies_;
  InboundConnection& connection_;
  const uint64_t request_id_;
  const uint64_t read_id_;
  const std::shared_ptr<Window> window_ = std::make_shared<Window>();
  std::string encoded_items_;  // With their checksums, they identify the payload.
  size_t offset_ = 0;
  Time start_time_;  // Of the last call of send_payload().
};

}  // namespace epochstore::server
