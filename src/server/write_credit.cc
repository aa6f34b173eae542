#include "server/write_credit.h"

#include <algorithm>

namespace epochstore::server {
namespace {

// The unflushed bytes are what the disk writes in this time, and at least two disk requests.
constexpr Duration kMaxFlushDuration = std::chrono::milliseconds(125);
constexpr size_t kMinUnflushedBytes = size_t{2} << 20;

}  // namespace

void WriteCredit::Sender::drop_pieces() {
  reservation.reset();
  pieces.clear();
  piece_bytes = 0;
}

bool WriteCredit::Sender::has_reservation(bool is_slow) const {
  const auto is_match = [is_slow](const std::optional<Reservation>& held) {
    return held && held->is_slow == is_slow;
  };
  return is_match(reservation) || std::ranges::any_of(grants, is_match, &Grant::reservation);
}

WriteCredit::WriteCredit(ServerContext& context)
    : context_(context),
      piece_memory_(context.runtime, 4 * context.limits.write_bytes),
      slow_piece_memory_(context.runtime, 2 * context.limits.write_bytes),
      max_unflushed_bytes_(context.limits.write_bytes),
      tick_time_(context.runtime.get_time()) {
  update_client_limit();
}

Task<Result<wire::WriteCreditResponse>> WriteCredit::grant_credit(
    uint64_t connection_id, const wire::WriteCreditRequest& request) {
  const std::shared_ptr<Sender> sender = get_sender(connection_id);
  std::optional admission(co_await sender->admission.acquire_permit());
  std::optional<Reservation> reservation;
  if (const size_t write_bytes = request.write_bytes(); write_bytes != 0 && !sender->is_closed) {
    const bool is_slow_sender = is_slow(*sender);
    Semaphore& memory = is_slow_sender ? slow_piece_memory_ : piece_memory_;
    reservation.emplace(co_await memory.acquire_permit(write_bytes), write_bytes, is_slow_sender);
  }
  auto turn = context_.inbound_link.acquire_permit(sender->flow, TrafficClass::kClient,
                                                   request.byte_count());
  admission.reset();
  if (!turn.await_ready()) context_.increment_metric("write_credit_waits_total");
  ++sender->link_waiter_count;
  LinkScheduler::Permit permit = co_await turn;
  --sender->link_waiter_count;
  if (sender->is_closed) co_return make_closed_error();

  // Only a sender that abandoned its grants has more.
  if (sender->grants.size() > 2 * LinkScheduler::kTransfersPerWindow) sender->grants.pop_front();
  sender->grants.push_back({next_grant_id_, std::move(permit), std::move(reservation)});
  sender->activity_time = context_.runtime.get_time();
  wire::WriteCreditResponse response;
  response.set_grant_id(next_grant_id_++);
  response.set_next_byte_count(context_.inbound_link.get_transfer_bytes());
  co_return response;
}

void WriteCredit::return_grant(uint64_t connection_id, uint64_t grant_id) {
  Sender& sender = *get_sender(connection_id);
  while (!sender.grants.empty() && sender.grants.front().id <= grant_id) sender.grants.pop_front();
  sender.drop_pieces();
}

bool WriteCredit::record_frame(uint64_t connection_id, const Envelope& frame) {
  Sender& sender = *get_sender(connection_id);
  std::deque<Grant>& grants = sender.grants;
  const uint64_t grant_id = frame.message.write().grant_id();
  while (!grants.empty() && grants.front().id < grant_id) grants.pop_front();
  if (grants.empty() || grants.front().id != grant_id) return false;

  Grant& grant = grants.front();
  sender.activity_time = context_.runtime.get_time();
  const Duration latency =
      grant.permit.record_delivery(frame.payload.size(), frame.message.retransmitted_bytes());
  if (latency < LinkScheduler::kClientQueueDelay) {
    sender.late_time.reset();
  } else if (!sender.late_time) {
    sender.late_time = sender.activity_time;
  }
  if (grant.reservation) {
    sender.drop_pieces();
    sender.reservation.emplace(*std::move(grant.reservation));
  }
  grants.pop_front();
  return true;
}

Result<std::optional<Buffer>> WriteCredit::add_piece(uint64_t connection_id,
                                                     const wire::WriteRequest& request,
                                                     Buffer piece) {
  Sender& sender = *get_sender(connection_id);
  if (!sender.reservation || sender.reservation->byte_count != request.write_bytes() ||
      sender.piece_bytes != request.piece_offset()) {
    return make_error(ErrorCode::kTimeout,
                      "the server holds no pieces before piece_offset {} of a write of {} bytes",
                      request.piece_offset(), request.write_bytes());
  }
  if (piece.empty() || piece.size() > request.write_bytes() - sender.piece_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a piece of {} bytes at piece_offset {} is empty or exceeds write_bytes {}",
                      piece.size(), request.piece_offset(), request.write_bytes());
  }
  context_.increment_metric("write_pieces_total");
  sender.piece_bytes += piece.size();
  sender.pieces.push_back(std::move(piece));
  if (sender.piece_bytes < request.write_bytes()) return std::optional<Buffer>();

  // From the pool, like a received frame, so that the disk can write from it.
  const Buffer payload = context_.runtime.get_buffer_pool().allocate(sender.piece_bytes);
  char* output = payload.data();
  for (const Buffer& part : sender.pieces) output = std::copy_n(part.data(), part.size(), output);
  sender.drop_pieces();
  return std::optional(payload);
}

Task<> WriteCredit::wait_for_disk(uint64_t connection_id) {
  if (context_.store.get_buffered_bytes() < max_unflushed_bytes_) co_return;
  co_await context_.inbound_link.acquire_permit(get_sender(connection_id)->flow,
                                                TrafficClass::kClient, 0);
}

size_t WriteCredit::get_max_uncredited_bytes() const {
  return std::min(kUncreditedWriteBytes,
                  context_.inbound_link.get_window_bytes() / std::max<size_t>(senders_.size(), 1));
}

void WriteCredit::update_client_limit() {
  context_.inbound_link.set_client_limit(
      max_unflushed_bytes_ - std::min(max_unflushed_bytes_, context_.store.get_buffered_bytes()));
}

void WriteCredit::handle_tick() {
  reclaim_reservations();
  update_unflushed_limit();
}

void WriteCredit::remove_connection(uint64_t connection_id) {
  const auto entry = senders_.extract(connection_id);
  if (!entry) return;
  entry.mapped()->is_closed = true;
  entry.mapped()->grants.clear();
  entry.mapped()->drop_pieces();
}

std::shared_ptr<WriteCredit::Sender> WriteCredit::get_sender(uint64_t connection_id) {
  std::shared_ptr<Sender>& sender = senders_[connection_id];
  if (!sender) sender = std::make_shared<Sender>(context_.runtime);
  return sender;
}

// For how long the server has waited for the sender, and not the sender for the server.
Duration WriteCredit::get_idle_duration(const Sender& sender) const {
  const bool is_awaited =
      !sender.grants.empty() || (sender.reservation && sender.link_waiter_count == 0);
  return is_awaited ? context_.runtime.get_time() - sender.activity_time : Duration::zero();
}

bool WriteCredit::is_slow(const Sender& sender) const {
  const Duration late_duration =
      sender.activity_time - sender.late_time.value_or(sender.activity_time);
  return late_duration + get_idle_duration(sender) >= context_.settings.suspect_timeout;
}

// While others wait, a sender that has turned out slow loses its memory, and repeats the write
// within the slow senders' budget. It loses that only if it stops.
void WriteCredit::reclaim_reservations() {
  const bool has_waiter = piece_memory_.get_blocked_duration() != Duration::zero();
  const bool has_slow_waiter = slow_piece_memory_.get_blocked_duration() != Duration::zero();
  if (!has_waiter && !has_slow_waiter) return;
  for (const auto& [id, sender] : senders_) {
    if ((has_waiter && is_slow(*sender) && sender->has_reservation(/*is_slow=*/false)) ||
        (has_slow_waiter && get_idle_duration(*sender) >= context_.settings.lag_timeout &&
         sender->has_reservation(/*is_slow=*/true))) {
      context_.increment_metric("write_reclaimed_reservations_total");
      sender->drop_pieces();
      for (Grant& grant : sender->grants) grant.reservation.reset();
    }
  }
}

void WriteCredit::update_unflushed_limit() {
  const Time now = context_.runtime.get_time();
  const Duration elapsed = std::max(now - std::exchange(tick_time_, now), Duration(1));
  const uint64_t total_bytes = context_.store.get_drained_bytes();
  const auto new_bytes =
      static_cast<double>(total_bytes - std::exchange(drained_bytes_, total_bytes));
  const auto flushable_bytes = static_cast<size_t>(new_bytes * (1.0 * kMaxFlushDuration / elapsed));
  // Only a busy disk shows its rate.
  if (context_.store.get_buffered_bytes() > max_unflushed_bytes_ / 2) {
    max_unflushed_bytes_ -= max_unflushed_bytes_ / 4;
  }
  max_unflushed_bytes_ =
      std::min(std::max({max_unflushed_bytes_, flushable_bytes, kMinUnflushedBytes}),
               context_.limits.write_bytes);
  update_client_limit();
}

}  // namespace epochstore::server
