#include "server/replication/part_stream.h"

#include "server/replication/transfer_requests.h"

namespace epochstore::server {
namespace {

// One part each for the source's disk, the link and the target's disk. Concurrent streams overlap
// each other instead, and several parts from each would queue at the sources.
constexpr size_t kPipelineDepth = 3;
// With smaller parts, one core cannot fill a link of 200 Mbit/s. See
// journal/design/deferred-replication.md.
constexpr size_t kMinPartBytes = size_t{64} << 10;

Task<> send_keep_alive(PeerClient& peers, ServerId source, uint64_t stream_id) {
  const Response response =
      co_await peers.call_peer(source, make_part_request(stream_id, kKeepAlivePartIndex),
                               PeerClient::FailurePolicy::kTolerateStall);
  if (response.is_ok() && response->message.read_transfer_response().is_preparing_part()) {
    peers.extend_deadlines(source, stream_id);
  }
}

}  // namespace

Task<> keep_stream_open(ServerContext& context, PeerClient& peers, ServerId source,
                        uint64_t stream_id) {
  for (TaskScope calls;;) {
    co_await context.runtime.sleep_for(
        std::max(context.settings.lag_timeout, context.settings.suspect_timeout) / 4);
    calls.spawn(send_keep_alive(peers, source, stream_id));
  }
}

Task<Response> PartStream::read_part() {
  update_urgency();
  TaskScope monitors;
  monitors.spawn(
      keep_stream_open(context_, scheduler_.peers_, options_.source, options_.stream_id));
  monitors.spawn(wait_for_urgency());
  for (BufferList pieces;;) {
    Response response = co_await read_response();
    if (!response.is_ok()) co_return response;
    received_bytes_ += response->payload.size();
    pieces.push_back(response->payload);
    if (response->message.read_transfer_response().has_more_pieces()) {
      ++context_.progress_counter;
      continue;
    }
    if (pieces.size() > 1) response->payload = concatenate_buffers(pieces);
    co_return response;
  }
}

void PartStream::update_urgency() {
  scheduler_.urgent_stream_count_ -= std::exchange(is_urgent_, options_.is_urgent());
  scheduler_.urgent_stream_count_ += is_urgent_;
}

Task<> PartStream::wait_for_urgency() {
  if (is_urgent_) co_return;
  while (!is_urgent_) {
    co_await context_.runtime.sleep_for(context_.settings.heartbeat_interval);
    update_urgency();
  }
  request_task_.emplace().spawn(request_parts());
}

Task<Response> PartStream::read_response() {
  const bool is_requesting = !unsent_requests_.empty();
  while (responses_.size() < (kPipelineDepth - 1) / count_competing_streams() + 1) {
    unsent_requests_.emplace_back(responses_.emplace_back().make_callback());
  }
  if (!is_requesting) request_task_->spawn(request_parts());
  Response response = co_await responses_.front();
  responses_.pop_front();
  // Resumes outside the stream's own tasks, so that the caller may destroy the stream.
  co_await context_.runtime.sleep_for({});
  co_return response;
}

Task<> PartStream::request_parts() {
  LinkScheduler& link = context_.inbound_link;
  while (!unsent_requests_.empty()) {
    const size_t window_bytes = link.get_window_bytes();
    const size_t share_bytes = std::max(kMinPartBytes, window_bytes / count_competing_streams());
    const bool is_urgent = is_urgent_;
    context_.update_inbound_limits();
    // A short stream reserves little, so that many of them fit the window.
    const size_t byte_count =
        std::min({context_.limits.part_bytes, window_bytes / kPipelineDepth, share_bytes,
                  is_urgent ? SIZE_MAX : context_.get_max_background_bytes(),
                  std::max({LinkScheduler::kMaxUnscheduledBytes, options_.expected_bytes,
                            4 * received_bytes_})});
    LinkScheduler::Permit permit = co_await link.acquire_permit(
        flow_, is_urgent ? TrafficClass::kUrgent : TrafficClass::kBackground, byte_count);
    Callback<Response> on_response = std::move(unsent_requests_.front());
    unsent_requests_.pop_front();
    wire::Message request = options_.make_request(next_part_index_++, byte_count);
    request.mutable_read_transfer()->set_is_urgent(is_urgent);
    request.mutable_read_transfer()->set_accepts_pieces(true);
    tasks_.spawn(receive_part(
        std::move(permit),
        scheduler_.peers_.call_peer(options_.source, std::move(request), options_.policy),
        std::move(on_response)));
  }
}

Task<> PartStream::receive_part(LinkScheduler::Permit permit, Completion<Response> call,
                                Callback<Response> on_response) {
  Response response = co_await call;
  if (response.is_ok()) {
    permit.record_delivery(response->payload.size());
    context_.inbound_link.record_retransmissions(response->message.retransmitted_bytes());
  }
  on_response(std::move(response));
}

}  // namespace epochstore::server
