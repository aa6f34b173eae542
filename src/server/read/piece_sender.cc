#include "server/read/piece_sender.h"

#include <algorithm>

namespace epochstore::server {
namespace {

constexpr size_t kMaxQueuedPieceCount = 4;
// The queued pieces together are no larger than an ordinary response.
constexpr size_t kPiecesPerBudget = 64;

}  // namespace

Task<bool> PieceSender::send_payload(Reply& reply, ReadMemory::Reservation reservation) {
  const BufferList payload = std::exchange(reply.payload, {});
  const size_t total_bytes = get_total_size(payload);
  reservation.shrink_to(total_bytes);
  // Aggregation can have changed the encoding.
  std::string encoded_items;
  for (const auto& item : reply.message.read_response().items())
    item.AppendToString(&encoded_items);
  if (std::exchange(encoded_items_, encoded_items) != encoded_items &&
      std::exchange(offset_, 0) != 0) {
    context_.increment_metric("restarted_responses_total");
  }
  start_time_ = window_->delivery_time = context_.runtime.get_time();
  window_->delivered_bytes = 0;

  const size_t max_piece_bytes = get_max_piece_bytes();
  std::optional<Semaphore::Permit> bypass = replies_.try_acquire_bypass();
  while (offset_ < total_bytes && !is_abandoned() && !should_stop(reservation, total_bytes)) {
    if (context_.runtime.get_time() - start_time_ >= context_.settings.suspect_timeout)
      bypass.reset();
    if (is_queue_full()) {
      co_await wait_for_delivery();
      continue;
    }
    size_t byte_count = std::min(total_bytes - offset_, max_piece_bytes);
    if (bypass && replies_.get_queued_bytes() == 0) {
      context_.send_rate.add_bytes(context_.runtime.get_time(), byte_count);
    } else {
      byte_count = std::min(byte_count, context_.outbound_link.get_transfer_bytes());
      co_await replies_.wait_for_turn(connection_, reservation.container, byte_count, read_id_);
    }
    if (!is_abandoned()) send_piece(payload, byte_count);
  }
  memory_.hold_queued_pieces(connection_, std::move(reservation),
                             kMaxQueuedPieceCount * max_piece_bytes);
  if (offset_ < total_bytes) co_return is_abandoned();

  connection_.fast_reader_end_time = context_.runtime.get_time() + context_.settings.lag_timeout;
  connection_.max_whole_response_bytes =
      estimate_delivered_bytes(context_.settings.heartbeat_interval);
  reply.message.mutable_read_response()->set_follows_pieces(total_bytes != 0);
  co_return true;
}

size_t PieceSender::get_max_piece_bytes() const {
  return std::max(context_.limits.read_bytes / kPiecesPerBudget, kDiskBlockBytes);
}

// A limit on the unconfirmed pieces would also limit what a distant reader gets per round trip.
bool PieceSender::is_queue_full() const {
  return connection_.channel->get_queued_bytes() >
         (kMaxQueuedPieceCount - 1) * get_max_piece_bytes();
}

// The delays bound both what another read waits, and how often a response is assembled again.
bool PieceSender::should_stop(ReadMemory::Reservation& reservation, size_t total_bytes) {
  const Settings& settings = context_.settings;
  const Time now = context_.runtime.get_time();
  if (now - start_time_ < settings.heartbeat_interval) return false;
  const bool is_slow =
      estimate_delivered_bytes(settings.suspect_timeout) < static_cast<double>(total_bytes);
  if (is_slow) connection_.slow_reader_end_time = now + settings.lag_timeout;
  if (memory_.try_move_to_slow_budget(reservation, total_bytes)) {
    return now - window_->delivery_time >= settings.lag_timeout &&
           memory_.has_large_waiter(/*includes_slow=*/true);
  }
  const auto needs_longer_than = [&](Duration duration) {
    return static_cast<double>(total_bytes - offset_) > estimate_delivered_bytes(duration);
  };
  const bool has_had_turn =
      now - start_time_ >= settings.suspect_timeout && needs_longer_than(settings.suspect_timeout);
  return is_slow && needs_longer_than(settings.heartbeat_interval) &&
         memory_.has_large_waiter(/*includes_slow=*/has_had_turn);
}

double PieceSender::estimate_delivered_bytes(Duration duration) const {
  const Duration elapsed = std::max(context_.runtime.get_time() - start_time_, Duration(1));
  return static_cast<double>(window_->delivered_bytes) * (1.0 * duration / elapsed);
}

Task<> PieceSender::wait_for_window() {
  while (!is_abandoned() && is_queue_full()) {
    co_await wait_for_delivery();
  }
}

// It also returns now and then, since a paused reader confirms nothing.
Task<> PieceSender::wait_for_delivery() {
  Completion<bool> completion;
  window_->on_delivery = completion.make_callback();
  const auto timer = context_.runtime.start_timer(context_.settings.heartbeat_interval / 4, [this] {
    std::exchange(window_->on_delivery, nullptr)(false);
  });
  co_await completion;
}

void PieceSender::send_piece(const BufferList& payload, size_t byte_count) {
  // A slice would keep the whole payload in memory while it is queued.
  const Buffer piece = context_.runtime.get_buffer_pool().allocate(byte_count);
  char* output = piece.data();
  for (const Buffer& part : slice_buffers(payload, offset_, byte_count)) {
    output = std::copy_n(part.data(), part.size(), output);
  }
  wire::Message message;
  wire::ReadResponse::Piece& header = *message.mutable_read_response()->mutable_piece();
  header.set_offset(std::exchange(offset_, offset_ + byte_count));
  header.set_payload_bytes(get_total_size(payload));
  message.set_request_id(request_id_);
  message.set_is_response(true);
  connection_.channel->send(message, {piece});

  wire::Message ping;
  ping.mutable_ping();
  connection_.channel->call(
      std::move(ping), {},
      [&runtime = context_.runtime, window = window_, byte_count](const Response&) {
        window->delivered_bytes += byte_count;
        window->delivery_time = runtime.get_time();
        if (auto on_delivery = std::exchange(window->on_delivery, nullptr)) on_delivery(true);
      });
}

}  // namespace epochstore::server
