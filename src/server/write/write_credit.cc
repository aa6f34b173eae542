#include "server/write/write_credit.h"

#include <algorithm>

#include "protocol/rpc/credit_window.h"

namespace epochstore::server {
namespace {

// The unflushed bytes are what the disk writes in this time, and at least two disk requests.
constexpr Duration kMaxFlushDuration = std::chrono::milliseconds(125);
constexpr size_t kMinUnflushedBytes = size_t{2} << 20;
// Frames with overdue grants can raise the unflushed bytes to this multiple of the write budget.
constexpr size_t kMaxOverdueFactor = 3;
// A waiting sender's next ping is due a little after its next turn.
constexpr double kPingDelayTurnCount = 1.25;
// A sender has a queue of its own if this many successive frames are later than the others' by this
// delay. A retransmission timeout delays fewer frames.
constexpr size_t kMinDelayedFrameCount = 2 * LinkScheduler::kTransfersPerWindow;
constexpr Duration kMinSenderQueueDelay = LinkScheduler::kNodeQueueDelay / 2;

}  // namespace

void WriteCredit::Sender::update_rate(Time now) {
  rate.set_awaited(now, !grants.empty() || (reservation && link_waiter_count == 0));
}

WriteCredit::WriteCredit(ServerContext& context)
    : context_(context), piece_memory_(context), tick_time_(context.runtime.get_time()) {
  context_.update_inbound_limits();
}

Task<Result<wire::WriteCreditResponse>> WriteCredit::grant_credit(
    uint64_t connection_id, const wire::WriteCreditRequest& request) {
  const std::shared_ptr<Sender> sender = get_sender(connection_id);
  std::optional admission(co_await sender->admission.acquire_permit());
  PieceMemory::ReservationPointer reservation;
  if (request.write_bytes() != 0 && !sender->is_closed) {
    reservation = co_await piece_memory_.reserve_memory(
        sender->rate, ContainerId(request.container()), request.write_bytes());
  }
  // Only then, because the grants of a connection must stay in order.
  if (sender->link_waiter_count == 0) sender->flow.set_job(request.container());
  auto turn = context_.inbound_link.acquire_permit(sender->flow, TrafficClass::kClient,
                                                   request.byte_count());
  admission.reset();
  const Time request_time = context_.runtime.get_time();
  ++sender->link_waiter_count;
  if (!turn.await_ready()) {
    context_.increment_metric("write_credit_waits_total");
    sender->update_rate(context_.runtime.get_time());
  }
  LinkScheduler::Permit permit = co_await turn;
  // The request has waited one turn for each of the sender's requests.
  sender->turn_duration = (context_.runtime.get_time() - request_time) / sender->link_waiter_count;
  --sender->link_waiter_count;
  if (sender->is_closed) co_return make_closed_error();

  // Only a sender that abandoned its grants has more.
  if (sender->grants.size() > 2 * CreditWindow::kMaxUnsentFrameCount) sender->grants.pop_front();
  sender->grants.push_back({next_grant_id_, std::move(permit), std::move(reservation)});
  sender->update_rate(context_.runtime.get_time());
  wire::WriteCreditResponse response;
  response.set_grant_id(next_grant_id_++);
  response.set_next_byte_count(context_.inbound_link.get_transfer_bytes());
  co_return response;
}

void WriteCredit::return_grant(uint64_t connection_id, uint64_t grant_id) {
  Sender& sender = *get_sender(connection_id);
  while (!sender.grants.empty() && sender.grants.front().id <= grant_id) sender.grants.pop_front();
  sender.reservation.reset();
  sender.update_rate(context_.runtime.get_time());
}

Result<bool> WriteCredit::record_frame(uint64_t connection_id, const Envelope& frame) {
  Sender& sender = *get_sender(connection_id);
  std::deque<Grant>& grants = sender.grants;
  const uint64_t grant_id = frame.message.write().grant_id();
  while (!grants.empty() && grants.front().id < grant_id) grants.pop_front();
  if (grants.empty() || grants.front().id != grant_id) {
    sender.update_rate(context_.runtime.get_time());
    return false;
  }

  Grant& grant = grants.front();
  context_.record_granted_frame(grant.permit.get_start_time());
  const Duration latency = grant.permit.record_delivery(frame.payload.size());
  const bool is_delayed =
      latency - kMinSenderQueueDelay > context_.inbound_link.get_lowest_latency();
  sender.delayed_frame_count = is_delayed ? sender.delayed_frame_count + 1 : 0;
  if (grant.reservation) sender.reservation = std::move(grant.reservation);
  grants.pop_front();
  const Time now = context_.runtime.get_time();
  sender.rate.record_frame(now, frame.payload.size());
  sender.update_rate(now);
  // Overdue grants count against no limit, and senders that resume use them all at once.
  const size_t buffered_bytes = context_.store.get_buffered_bytes();
  if (latency >= LinkScheduler::kClientQueueDelay && frame.message.write().write_bytes() == 0 &&
      buffered_bytes > kMaxOverdueFactor * context_.limits.write_bytes) {
    context_.increment_metric("write_overdue_frames_dropped_total");
    return make_error(ErrorCode::kTimeout, "grant {} is overdue, and {} bytes wait for the disk",
                      grant_id, buffered_bytes);
  }
  return true;
}

void WriteCredit::record_retransmissions(uint64_t connection_id, size_t byte_count) {
  const auto sender = senders_.find(connection_id);
  if (sender != senders_.end() && sender->second->delayed_frame_count >= kMinDelayedFrameCount) {
    return;
  }
  context_.inbound_link.record_retransmissions(byte_count);
}

Result<std::optional<Buffer>> WriteCredit::add_piece(uint64_t connection_id,
                                                     const wire::WriteRequest& request,
                                                     const Buffer& piece) {
  Sender& sender = *get_sender(connection_id);
  const Time now = context_.runtime.get_time();
  if (sender.reservation && sender.reservation->is_revoked) {
    sender.reservation.reset();
    sender.update_rate(now);
  }
  PieceMemory::Reservation* const write = sender.reservation.get();
  if (write == nullptr || write->byte_count != request.write_bytes() ||
      write->piece_bytes != request.piece_offset()) {
    return make_error(ErrorCode::kTimeout,
                      "the server holds no pieces before piece_offset {} of a write of {} bytes",
                      request.piece_offset(), request.write_bytes());
  }
  if (piece.empty() || piece.size() > request.write_bytes() - write->piece_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a piece of {} bytes at piece_offset {} is empty or exceeds write_bytes {}",
                      piece.size(), request.piece_offset(), request.write_bytes());
  }
  context_.increment_metric("write_pieces_total");
  // From the pool, like a received frame, so that the disk can write from it.
  if (write->piece_bytes == 0)
    write->payload = context_.runtime.get_buffer_pool().allocate(write->byte_count);
  std::copy_n(piece.data(), piece.size(), write->payload.data() + write->piece_bytes);
  write->piece_bytes += piece.size();
  if (write->piece_bytes < request.write_bytes()) return std::optional<Buffer>();

  const Buffer payload = std::move(write->payload);
  sender.reservation.reset();
  sender.update_rate(now);
  return std::optional(payload);
}

Task<> WriteCredit::wait_for_disk(uint64_t connection_id) {
  if (context_.store.get_buffered_bytes() < context_.max_unflushed_bytes) co_return;
  co_await context_.inbound_link.acquire_permit(get_sender(connection_id)->flow,
                                                TrafficClass::kClient, 0);
}

bool WriteCredit::expects_frame(uint64_t connection_id) const {
  const auto sender = senders_.find(connection_id);
  return sender != senders_.end() &&
         (!sender->second->grants.empty() || sender->second->reservation);
}

size_t WriteCredit::get_max_uncredited_bytes() const {
  return std::min(kUncreditedWriteBytes,
                  context_.inbound_link.get_window_bytes() / std::max<size_t>(senders_.size(), 1));
}

Duration WriteCredit::get_ping_delay(uint64_t connection_id) {
  const Sender& sender = *get_sender(connection_id);
  if (sender.link_waiter_count == 0 || !sender.grants.empty()) return {};
  return std::chrono::duration_cast<Duration>(kPingDelayTurnCount * sender.turn_duration);
}

void WriteCredit::handle_tick() {
  piece_memory_.schedule_admission();
  update_unflushed_limit();
}

void WriteCredit::remove_connection(uint64_t connection_id) {
  const auto entry = senders_.extract(connection_id);
  if (!entry) return;
  entry.mapped()->is_closed = true;
  entry.mapped()->grants.clear();
  entry.mapped()->reservation.reset();
}

std::shared_ptr<WriteCredit::Sender> WriteCredit::get_sender(uint64_t connection_id) {
  std::shared_ptr<Sender>& sender = senders_[connection_id];
  if (!sender) sender = std::make_shared<Sender>(context_.runtime);
  return sender;
}

void WriteCredit::update_unflushed_limit() {
  const Time now = context_.runtime.get_time();
  const Duration elapsed = std::max(now - std::exchange(tick_time_, now), Duration(1));
  const uint64_t total_bytes = context_.store.get_drained_bytes();
  const auto new_bytes =
      static_cast<double>(total_bytes - std::exchange(drained_bytes_, total_bytes));
  const auto flushable_bytes = static_cast<size_t>(new_bytes * (1.0 * kMaxFlushDuration / elapsed));
  // Only a busy disk shows its rate.
  if (context_.store.get_buffered_bytes() > context_.max_unflushed_bytes / 2) {
    context_.max_unflushed_bytes -= context_.max_unflushed_bytes / 4;
  }
  context_.max_unflushed_bytes =
      std::min(std::max({context_.max_unflushed_bytes, flushable_bytes, kMinUnflushedBytes}),
               context_.limits.write_bytes);
  context_.update_inbound_limits();
}

}  // namespace epochstore::server
