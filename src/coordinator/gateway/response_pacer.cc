#include "coordinator/gateway/response_pacer.h"

namespace epochstore::coordinator {
namespace {

constexpr size_t kMaxResponsesPerIteration = 256;
// A launch is over before a smaller window has grown. The limit also bounds one loop iteration.
constexpr size_t kWindowBytes = size_t{512} << 10;
constexpr auto kConfirmationTimeout = std::chrono::seconds(1);
constexpr size_t kMaxQueuedBytes = size_t{256} << 20;

}  // namespace

ResponsePacer::ResponsePacer(Runtime& runtime, ConnectionTable& connections)
    : runtime_(runtime),
      connections_(connections),
      link_(runtime, {.queue_delay = LinkScheduler::kNodeQueueDelay,
                      .initial_bytes = kWindowBytes,
                      .max_bytes = kWindowBytes}) {}

void ResponsePacer::add_response(ConnectionId connection, uint64_t request_id,
                                 EncodedMessage message) {
  const bool is_large = message->size() > LinkScheduler::kMaxUnscheduledBytes;
  std::deque<QueuedResponse>& queue = is_large ? large_responses_ : small_responses_;
  if (queued_bytes_ > kMaxQueuedBytes && (is_large || queue.size() > large_responses_.size())) {
    connections_.close_overloaded_connection(connection);
    return;
  }
  const bool is_shared = !queue.empty() && queue.back().message == message;
  const size_t counted_bytes = sizeof(QueuedResponse) + (is_shared ? 0 : message->size());
  queued_bytes_ += counted_bytes;
  queue.push_back({connection, request_id, std::move(message), counted_bytes});
  if (!is_large) schedule_small_responses();
  if (is_large && queue.size() == 1) tasks_.spawn(send_large_responses());
}

void ResponsePacer::schedule_small_responses() {
  if (timer_ || small_responses_.empty()) return;
  timer_ = runtime_.start_timer({}, [this] { send_small_responses(); });
}

void ResponsePacer::send_small_responses() {
  timer_.reset();
  for (size_t count = 0; count < kMaxResponsesPerIteration && !small_responses_.empty(); ++count) {
    send_first_response(small_responses_);
  }
  schedule_small_responses();
}

Task<> ResponsePacer::send_large_responses() {
  co_await runtime_.sleep_for({});
  while (!large_responses_.empty()) {
    const ConnectionId connection = large_responses_.front().connection;
    const size_t byte_count = large_responses_.front().message->size();
    LinkScheduler::Permit permit =
        co_await link_.acquire_permit(flow_, TrafficClass::kClient, byte_count);
    send_first_response(large_responses_);
    tasks_.spawn(confirm_delivery(connection, std::move(permit), byte_count));
  }
}

void ResponsePacer::send_first_response(std::deque<QueuedResponse>& queue) {
  const QueuedResponse& response = queue.front();
  queued_bytes_ -= response.counted_bytes;
  connections_.send_encoded(response.connection, response.request_id, *response.message);
  queue.pop_front();
}

// The client answers the ping after it has received the response that precedes it.
Task<> ResponsePacer::confirm_delivery(ConnectionId connection, LinkScheduler::Permit permit,
                                       size_t byte_count) {
  Channel* channel = connections_.find_channel(connection);
  if (channel == nullptr) co_return;
  // Behind the input of all other clients, the confirmation would be overdue.
  channel->set_bulk(false);
  Completion<bool> is_confirmed;
  const auto finish = is_confirmed.make_callback();
  const auto timer = runtime_.start_timer(kConfirmationTimeout, [finish] { finish(false); });
  wire::Message ping;
  ping.mutable_ping();
  channel->call(std::move(ping), {},
                [finish](const Response& response) { finish(response.is_ok()); });
  if (co_await is_confirmed) permit.record_delivery(byte_count);
  channel = connections_.find_channel(connection);
  if (channel != nullptr) channel->set_bulk(true);
}

}  // namespace epochstore::coordinator
