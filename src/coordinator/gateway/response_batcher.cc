#include "coordinator/gateway/response_batcher.h"

namespace epochstore::coordinator {
namespace {

constexpr size_t kMinCachedMessageBytes = 1024;
constexpr size_t kTargetBatchBytes = size_t{512} << 10;
constexpr size_t kMaxRecipientBytes = 40;  // Two varints, and the framing of an entry.
static_assert(kTargetBatchBytes + ResponseBatcher::kMaxMessageBytes + 1024 < kMaxFrameHeaderBytes);

}  // namespace

void ResponseBatcher::add_message(uint64_t connection, uint64_t request_id,
                                  const std::string& message) {
  const auto* last = batch_.entries().empty() ? nullptr : &*batch_.entries().rbegin();
  if (message.size() < kMinCachedMessageBytes) {
    if (!last || !last->has_message() || last->message() != message) {
      batch_.add_entries()->set_message(message);
      batch_bytes_ += message.size();
    }
  } else if (message != cached_message_) {
    batch_.add_entries()->set_cached_message(cached_message_ = message);
    batch_bytes_ += message.size();
  } else if (!last || !(last->has_cached_message() || last->repeats_cached_message())) {
    batch_.add_entries()->set_repeats_cached_message(true);
  }
  add_recipient(connection, request_id);
}

void ResponseBatcher::add_close(uint64_t connection) {
  batch_.add_entries()->set_should_close(true);
  add_recipient(connection, 0);
}

void ResponseBatcher::add_recipient(uint64_t connection, uint64_t request_id) {
  wire::RelayResponses::Entry& entry = *batch_.mutable_entries()->rbegin();
  entry.add_connections(connection);
  entry.add_request_ids(request_id);
  batch_bytes_ += kMaxRecipientBytes;
  if (batch_bytes_ >= kTargetBatchBytes) {
    send_batch();
  } else if (!timer_) {
    timer_ = runtime_.start_timer({}, [this] { send_batch(); });
  }
}

void ResponseBatcher::send_batch() {
  timer_.reset();
  batch_bytes_ = 0;
  batch_.set_sequence(++sequence_);
  wire::Message message;
  message.mutable_relay_responses()->Swap(&batch_);
  link_.send(message);
}

}  // namespace epochstore::coordinator
