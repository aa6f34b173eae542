#include "protocol/rpc/credit_window.h"

#include <algorithm>

namespace epochstore {
namespace {

// The sender's window can shrink for lack of CPU, which small frames would make worse.
constexpr size_t kMinOwnPieceBytes = kWriteFrameBytes / 4;

}  // namespace

void CreditWindow::send_write(ContainerId container, wire::WriteRequest request, BufferList payload,
                              Callback<Response> on_response, std::function<bool()> is_obsolete,
                              ContentUpdater update_contents) {
  const size_t byte_count = get_total_size(payload);
  auto write = std::make_shared<Write>(Write{container, std::move(request), std::move(payload),
                                             byte_count, 0, std::move(on_response),
                                             std::move(is_obsolete), std::move(update_contents)});
  if (unsent_frame_count_ == 0 && uncredited_bytes_ + byte_count <= max_uncredited_bytes_) {
    tasks_.spawn(send_uncredited_write(std::move(write)));
  } else {
    writes_.push_back(std::move(write));
    request_credit();
  }
}

size_t CreditWindow::get_frame_bytes() const {
  return std::min(get_piece_bytes(), kWriteFrameBytes);
}

// A sender that mostly waits for credit has a small window, although its link is fast.
size_t CreditWindow::get_piece_bytes() const {
  return std::min(grant_bytes_, std::max({options_.outbound_link.get_transfer_bytes(),
                                          proven_transfer_bytes_, kMinOwnPieceBytes}));
}

// On a fast link, a frame is smaller than the grants that the server names, so more frames are
// needed to fill its window. Grants that wait for the own link would only delay other senders.
bool CreditWindow::can_request_credit() const {
  if (unsent_frame_count_ < LinkScheduler::kTransfersPerWindow) return true;
  const size_t window_bytes = LinkScheduler::kTransfersPerWindow * grant_bytes_;
  return unsent_frame_count_ < std::min(window_bytes / kWriteFrameBytes, kMaxUnsentFrameCount) &&
         options_.outbound_link.get_queued_bytes() == 0;
}

void CreditWindow::request_credit() {
  while (!writes_.empty() && can_request_credit()) {
    const WritePointer write = writes_.front();
    const size_t offset = write->requested_bytes;
    const size_t remaining_bytes = write->byte_count - offset;
    // Pieces cost the server a copy, so a write that is only somewhat larger stays whole.
    const size_t byte_count =
        remaining_bytes <= 2 * get_piece_bytes() ? remaining_bytes : get_frame_bytes();
    write->requested_bytes += byte_count;
    if (byte_count == remaining_bytes || !write->on_response) writes_.pop_front();
    if (write->on_response) tasks_.spawn(send_credited_frame(write, offset, byte_count));
  }
}

Task<> CreditWindow::send_uncredited_write(WritePointer write) {
  uncredited_bytes_ += write->byte_count;
  Response response = co_await start_frame(*write, 0, write->byte_count, /*grant_id=*/0);
  uncredited_bytes_ -= write->byte_count;
  record_response(response);
  write->finish(std::move(response));
}

Task<> CreditWindow::send_credited_frame(WritePointer write, size_t offset, size_t byte_count) {
  const bool is_last = offset + byte_count == write->byte_count;
  ++unsent_frame_count_;
  wire::Message request;
  request.mutable_write_credit()->set_byte_count(byte_count);
  request.mutable_write_credit()->set_container(write->container.value);
  if (offset == 0 && !is_last) request.mutable_write_credit()->set_write_bytes(write->byte_count);
  const Response grant = co_await options_.call(std::move(request), {});
  if (!grant.is_ok()) {
    write->finish(grant.status());
    co_return end_wait_for_credit();
  }
  const wire::WriteCreditResponse& credit = grant->message.write_credit_response();
  grant_bytes_ = std::max<size_t>(credit.next_byte_count(), LinkScheduler::kMinTransferBytes);

  std::optional permit(
      co_await options_.outbound_link.acquire_permit(flow_, TrafficClass::kClient, byte_count));
  if (write->update_contents && byte_count == write->byte_count) {
    write->update_contents(write->request, write->payload);
    byte_count = write->byte_count = get_total_size(write->payload);
  }
  if (!write->on_response || (write->is_obsolete && write->is_obsolete())) {
    return_grant(credit.grant_id());
    write->finish(Status(ErrorCode::kEpochClosed, "the write is no longer needed"));
    co_return end_wait_for_credit();
  }
  const bool is_relayed = is_last && !write->request.relays().empty();
  Completion<Response> call = start_frame(*write, offset, byte_count, credit.grant_id());
  if (is_relayed) tasks_.spawn(confirm_delivery(*std::exchange(permit, std::nullopt), byte_count));
  end_wait_for_credit();

  Response response = co_await call;
  if (permit && response.is_ok()) record_delivery(*permit, byte_count);
  record_response(response);
  if (is_last || !response.is_ok()) write->finish(std::move(response));
}

// Until it was overdue, the grant would delay the other writers of a server that is already behind.
void CreditWindow::return_grant(uint64_t grant_id) {
  runtime_.get_metrics().increment("client_credit_returns_total");
  wire::Message request;
  request.mutable_write_credit()->set_returned_grant_id(grant_id);
  std::ignore = options_.call(std::move(request), {});
}

void CreditWindow::end_wait_for_credit() {
  --unsent_frame_count_;
  request_credit();
  if (has_capacity() && options_.on_capacity) options_.on_capacity();
}

// The response to a relayed write waits for the peers, but an empty request is answered at once.
Task<> CreditWindow::confirm_delivery(LinkScheduler::Permit permit, size_t byte_count) {
  wire::Message request;
  request.mutable_write_credit();
  const Response response = co_await options_.call(std::move(request), {});
  if (response.is_ok()) record_delivery(permit, byte_count);
}

void CreditWindow::record_delivery(LinkScheduler::Permit& permit, size_t byte_count) {
  const Time start_time = permit.get_start_time();
  permit.record_delivery(byte_count);
  // A smaller frame can pass a slow link's rate limiter in one burst.
  if (byte_count < kMinOwnPieceBytes) return;
  constexpr Duration kTransferDuration =
      kOutboundOptions.queue_delay / LinkScheduler::kTransfersPerWindow;
  const Duration latency = std::max(runtime_.get_time() - start_time, Duration(1));
  proven_transfer_bytes_ = byte_count * static_cast<size_t>(kTransferDuration.count()) /
                           static_cast<size_t>(latency.count());
}

Completion<Response> CreditWindow::start_frame(Write& write, size_t offset, size_t byte_count,
                                               uint64_t grant_id) {
  if (unacknowledged_frame_count_++ == 0) progress_time_ = runtime_.get_time();
  wire::Message message;
  wire::WriteRequest& request = *message.mutable_write();
  if (offset + byte_count == write.byte_count) request = std::move(write.request);
  request.set_grant_id(grant_id);
  if (byte_count == write.byte_count) {
    return options_.call(std::move(message), std::move(write.payload));
  }
  request.set_write_bytes(write.byte_count);
  request.set_piece_offset(offset);
  return options_.call(std::move(message), slice_buffers(write.payload, offset, byte_count));
}

void CreditWindow::record_response(const Response& response) {
  --unacknowledged_frame_count_;
  if (!response.is_ok()) return;
  progress_time_ = runtime_.get_time();
  max_uncredited_bytes_ = response->message.write_response().max_uncredited_bytes();
}

}  // namespace epochstore
