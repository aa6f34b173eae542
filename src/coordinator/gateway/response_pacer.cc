#include "coordinator/gateway/response_pacer.h"

namespace epochstore::coordinator {
namespace {

constexpr size_t kMaxResponsesPerIteration = 256;
constexpr size_t kMinLargeResponseBytes = 1024;
constexpr size_t kWindowBytes = size_t{512} << 10;
// A paused client holds its part of the window for this long.
constexpr auto kConfirmationTimeout = std::chrono::milliseconds(200);
constexpr size_t kMaxQueuedBytes = size_t{256} << 20;

}  // namespace

void ResponsePacer::add_response(ConnectionId connection, uint64_t request_id,
                                 EncodedMessage message) {
  const bool is_large = message->size() >= kMinLargeResponseBytes;
  std::deque<QueuedResponse>& queue = is_large ? large_responses_ : small_responses_;
  if (queued_bytes_ > kMaxQueuedBytes && (is_large || queue.size() > large_responses_.size())) {
    connections_.close_overloaded_connection(connection);
    return;
  }
  const bool is_shared = !queue.empty() && queue.back().message == message;
  const size_t counted_bytes = sizeof(QueuedResponse) + (is_shared ? 0 : message->size());
  queued_bytes_ += counted_bytes;
  queue.push_back({connection, request_id, std::move(message), counted_bytes});
  schedule_sending();
}

bool ResponsePacer::can_send_large_response() const {
  return !large_responses_.empty() && unconfirmed_bytes_ < kWindowBytes;
}

void ResponsePacer::schedule_sending() {
  if (timer_ || (small_responses_.empty() && !can_send_large_response())) return;
  timer_ = runtime_.start_timer({}, [this] { send_responses(); });
}

void ResponsePacer::send_responses() {
  timer_.reset();
  for (size_t count = 0; count < kMaxResponsesPerIteration; ++count) {
    const bool is_large = can_send_large_response();
    std::deque<QueuedResponse>& queue = is_large ? large_responses_ : small_responses_;
    if (queue.empty()) return;
    const QueuedResponse response = std::move(queue.front());
    queue.pop_front();
    queued_bytes_ -= response.counted_bytes;
    connections_.send_encoded(response.connection, response.request_id, *response.message);
    if (is_large) await_confirmation(response.connection, response.message->size());
  }
  schedule_sending();
}

// The client answers the ping after it has received the response that precedes it.
void ResponsePacer::await_confirmation(ConnectionId connection, size_t byte_count) {
  Channel* const channel = connections_.find_channel(connection);
  if (!channel) return;
  // Behind the input of all other clients, the confirmation would time out.
  channel->set_bulk(false);
  const uint64_t id = next_id_++;
  unconfirmed_bytes_ += byte_count;
  unconfirmed_responses_[id] = {
      connection, byte_count,
      runtime_.start_timer(kConfirmationTimeout, [this, id] { release_window(id); })};
  wire::Message ping;
  ping.mutable_ping();
  channel->call(std::move(ping), {}, [this, id](const Response&) { release_window(id); });
}

void ResponsePacer::release_window(uint64_t id) {
  const auto response = unconfirmed_responses_.extract(id);
  if (!response) return;
  if (Channel* channel = connections_.find_channel(response.mapped().connection))
    channel->set_bulk(true);
  unconfirmed_bytes_ -= response.mapped().byte_count;
  schedule_sending();
}

}  // namespace epochstore::coordinator
