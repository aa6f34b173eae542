#pragma once

#include <deque>
#include <functional>

#include "common/identifiers.h"
#include "protocol/rpc/channel.h"
#include "protocol/rpc/link_scheduler.h"

namespace epochstore {

// Sends writes to one server under its credit. Each frame has a grant of its own, and the server
// names their size. A larger write goes in pieces, so a record's size does not affect the queue on
// the server's link.
class CreditWindow {
 public:
  static constexpr DeliveryWindow::Options kOutboundOptions{
      .queue_delay = LinkScheduler::kClientQueueDelay,
      .initial_bytes = kWriteFrameBytes,
      .max_bytes = size_t{1} << 32};

  // The most frames that wait for a grant at once.
  static constexpr size_t kMaxUnsentFrameCount = 4 * LinkScheduler::kTransfersPerWindow;

  using ContentUpdater = std::function<void(wire::WriteRequest&, BufferList& payload)>;

  struct Options {
    // Calls the server. A successful response has the body that answers the request.
    std::function<Completion<Response>(wire::Message, BufferList)> call;
    // Runs when the window may accept another write. May be empty.
    std::function<void()> on_capacity;
    // The grants of all servers together can exceed what the sender's own link carries, and its
    // queue would then make every server look silent. So granted frames wait for this scheduler.
    LinkScheduler& outbound_link;
  };

  CreditWindow(Runtime& runtime, Options options)
      : runtime_(runtime), options_(std::move(options)) {}

  // `payload` is not empty. The response is that of its last frame, or the first error. If
  // `is_obsolete` holds when a frame's turn comes, the write ends with kEpochClosed.
  // A write of one frame first passes through `update_contents`, which may replace it.
  // `on_response` must not destroy the window. The write counts against the share of `container`.
  void send_write(ContainerId container, wire::WriteRequest request, BufferList payload,
                  Callback<Response> on_response, std::function<bool()> is_obsolete = nullptr,
                  ContentUpdater update_contents = nullptr);

  // The payload size of a full frame.
  size_t get_frame_bytes() const;
  // Whether a write would request its credit at once.
  bool has_capacity() const { return writes_.empty() && can_request_credit(); }
  bool has_unsent_frames() const { return unsent_frame_count_ != 0; }
  bool has_unacknowledged_frames() const { return unacknowledged_frame_count_ != 0; }
  // The time of the last acknowledgement, or of the first frame after it.
  Time get_progress_time() const { return progress_time_; }

 private:
  struct Write {
    ContainerId container;
    wire::WriteRequest request;
    BufferList payload;
    size_t byte_count = 0;
    size_t requested_bytes = 0;
    Callback<Response> on_response;  // Empty once it has run.
    std::function<bool()> is_obsolete;
    ContentUpdater update_contents;

    void finish(Response response) {
      if (on_response) std::exchange(on_response, nullptr)(std::move(response));
    }
  };
  using WritePointer = std::shared_ptr<Write>;

  size_t get_piece_bytes() const;
  bool can_request_credit() const;
  void request_credit();
  Task<> send_uncredited_write(WritePointer write);
  Task<> send_credited_frame(WritePointer write, size_t offset, size_t byte_count);
  void return_grant(uint64_t grant_id);
  void end_wait_for_credit();
  Task<> confirm_delivery(LinkScheduler::Permit permit, size_t byte_count);
  void record_delivery(LinkScheduler::Permit& permit, size_t byte_count);
  Completion<Response> start_frame(Write& write, size_t offset, size_t byte_count,
                                   uint64_t grant_id);
  void record_response(const Response& response);

  Runtime& runtime_;
  const Options options_;
  LinkScheduler::Flow flow_{.has_large_transfers = true};
  std::deque<WritePointer> writes_;  // They have bytes for which no credit is requested yet.
  size_t unsent_frame_count_ = 0;    // They wait for a grant, or for `outbound_link`.
  size_t unacknowledged_frame_count_ = 0;
  size_t uncredited_bytes_ = 0;  // Unacknowledged.
  // The next two are as the server last named them.
  size_t max_uncredited_bytes_ = 0;
  size_t grant_bytes_ = LinkScheduler::kMinTransferBytes;
  // A transfer that the own link carries in time, judging by the latency of the last large frame.
  size_t proven_transfer_bytes_ = 0;
  Time progress_time_;
  TaskScope tasks_;
};

}  // namespace epochstore
