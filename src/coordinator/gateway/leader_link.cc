#include "coordinator/gateway/leader_link.h"

#include "common/error.h"
#include "protocol/rpc/target_index.h"

namespace epochstore::coordinator {
namespace {

// One batch is in transit while the leader handles another.
constexpr size_t kMaxUnacknowledgedCount = 2;
constexpr size_t kMaxQueuedBytes = 2 * kMaxFrameHeaderBytes;
// Leaves room in the frame for one more urgent message and for the queued requests.
constexpr size_t kMaxUrgentBatchBytes = kMaxFrameHeaderBytes / 4;

}  // namespace

LeaderLink::LeaderLink(Runtime& runtime, const Settings& settings, Connector connect,
                       Handlers handlers)
    : runtime_(runtime),
      handlers_(std::move(handlers)),
      connection_(runtime, settings, Timeouts(settings).gateway_to_leader,
                  {.connect =
                       [this, connect = std::move(connect)]() mutable {
                         EPOCHSTORE_CHECK(leader_.has_value());
                         return connect(*leader_);
                       },
                   .on_message =
                       [this](Envelope envelope) {
                         handle_responses(*envelope.message.mutable_relay_responses());
                       },
                   .on_close = [this](const Status& /*reason*/) { reset_link(); },
                   .on_retry = [this] { send_batch(/*is_heartbeat=*/true); },
                   .target_index = kAnyCoordinatorTarget}),
      clock_(runtime, settings.heartbeat_interval) {}

void LeaderLink::set_leader(uint32_t coordinator) {
  if (std::exchange(leader_, coordinator) == coordinator) return;
  connection_.disconnect();
  reset_link();
  send_batch(/*is_heartbeat=*/true);
}

void LeaderLink::handle_tick() {
  const Duration elapsed = clock_.handle_tick();
  silence_ = is_established_ ? connection_.get_silence() : silence_ + elapsed;
  if (is_established_ && unacknowledged_count_ == 0) send_batch(/*is_heartbeat=*/true);
}

bool LeaderLink::is_congested() const {
  return batch_bytes_ > kMaxUrgentBatchBytes || connection_.get_queued_bytes() > kMaxQueuedBytes;
}

void LeaderLink::add_entry(wire::RelayRequests::Entry entry) {
  EPOCHSTORE_CHECK(is_established_);
  batch_bytes_ += entry.ByteSizeLong();
  *batch_.add_entries() = std::move(entry);
  request_batch();
}

void LeaderLink::request_batch() {
  if (batch_timer_ || !is_established_) return;
  batch_timer_ = runtime_.start_timer({}, [this] { send_batch(/*is_heartbeat=*/false); });
}

void LeaderLink::reset_link() {
  batch_timer_.reset();
  batch_.Clear();
  cached_message_.reset();
  batch_bytes_ = unacknowledged_count_ = sent_sequence_ = received_sequence_ = 0;
  if (std::exchange(is_established_, false)) handlers_.on_loss();
}

void LeaderLink::send_batch(bool is_heartbeat) {
  const int urgent_count = batch_.entries_size();
  if (is_established_ && unacknowledged_count_ < kMaxUnacknowledgedCount) handlers_.fill_batch();
  batch_timer_.reset();
  const bool needs_acknowledgement = is_heartbeat || batch_.entries_size() > urgent_count;
  if (!needs_acknowledgement && urgent_count == 0) return;
  runtime_.get_metrics().increment("relay_batches_total");
  runtime_.get_metrics().increment("relayed_messages_total", batch_.entries_size());
  batch_bytes_ = 0;
  batch_.set_sequence(++sent_sequence_);
  wire::Message message;
  message.mutable_relay_requests()->Swap(&batch_);
  if (!needs_acknowledgement) {
    connection_.send(message);
    return;
  }
  ++unacknowledged_count_;
  connection_.call(std::move(message), {},
                   [this](const Response& response) { handle_acknowledgement(response); });
}

void LeaderLink::handle_acknowledgement(const Response& response) {
  if (!response.is_ok()) {
    connection_.close(response.status());
    return;
  }
  --unacknowledged_count_;
  is_established_ = true;
  silence_ = {};
  request_batch();
}

void LeaderLink::handle_responses(wire::RelayResponses& batch) {
  if (batch.sequence() <= received_sequence_) return;
  received_sequence_ = batch.sequence();
  for (wire::RelayResponses::Entry& entry : *batch.mutable_entries()) {
    ResponsePacer::EncodedMessage message;
    if (entry.has_message()) {
      message = std::make_shared<std::string>(std::move(*entry.mutable_message()));
    } else if (entry.has_cached_message()) {
      message = cached_message_ =
          std::make_shared<std::string>(std::move(*entry.mutable_cached_message()));
    } else if (entry.repeats_cached_message()) {
      message = cached_message_;
    }
    for (int index = 0; index < std::min(entry.connections_size(), entry.request_ids_size());
         ++index) {
      handlers_.on_message(entry.connections(index), entry.request_ids(index), message);
    }
  }
}

}  // namespace epochstore::coordinator
