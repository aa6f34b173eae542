#include "server/replication/part_stream.h"

namespace epochstore::server {
namespace {

// One part each for the source's disk, the link and the target's disk.
constexpr size_t kPipelineDepth = 3;
// Many streams together request 3/8 of the window. With more, the targets of an all-to-all exchange
// enlarge their windows against each other's queues at the sources, and some get a third of their
// link. With less, the window would stop growing before it fills a link with a long round trip.
constexpr size_t kPartsPerWindowPerStream = 8;

}  // namespace

Task<Response> PartStream::read_part() {
  const bool is_requesting = !unsent_requests_.empty();
  while (responses_.size() < kPipelineDepth) {
    unsent_requests_.emplace_back(responses_.emplace_back().make_callback());
  }
  if (!is_requesting) tasks_.spawn(request_parts());
  Response response = co_await responses_.front();
  responses_.pop_front();
  if (response.is_ok()) received_bytes_ += response->payload.size();
  // Resumes outside the stream's own tasks, so that the caller may destroy the stream.
  co_await context_.runtime.sleep_for({});
  co_return response;
}

Task<> PartStream::request_parts() {
  LinkScheduler& link = context_.inbound_link;
  while (!unsent_requests_.empty()) {
    const size_t part_count =
        kPipelineDepth + kPartsPerWindowPerStream * (scheduler_.stream_count_ - 1);
    // Parts grow with the stream, so that a short one reserves little.
    const size_t byte_count =
        std::min({context_.limits.part_bytes, link.get_window_bytes() / part_count,
                  std::max(LinkScheduler::kMinTransferBytes, 4 * received_bytes_)});
    LinkScheduler::Permit permit = co_await link.acquire_permit(
        flow_, options_.is_urgent() ? TrafficClass::kUrgent : TrafficClass::kBackground,
        byte_count);
    Callback<Response> on_response = std::move(unsent_requests_.front());
    unsent_requests_.pop_front();
    wire::Message request = options_.make_request(next_part_index_++, byte_count);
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
