#include "server/write/write_relay.h"

#include <algorithm>

namespace epochstore::server {
namespace {

constexpr auto kPolicy = PeerClient::FailurePolicy::kSkipIfLate;

std::vector<bool> find_refused_batches(const wire::WriteResponse& response, size_t batch_count) {
  std::vector<bool> is_refused(batch_count);
  for (const auto& refusal : response.refusals()) {
    if (refusal.batch_index() < batch_count) is_refused[refusal.batch_index()] = true;
  }
  return is_refused;
}

}  // namespace

Status WriteRelay::validate_relays(const wire::WriteRequest& request, size_t batch_count) {
  if (request.forwarded_batch_count() > batch_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "forwarded_batch_count is {}, but the write has {} batches",
                      request.forwarded_batch_count(), batch_count);
  }
  const auto& relays = request.relays();
  if (std::ranges::adjacent_find(relays, std::greater_equal(), &wire::Relay::server) !=
      relays.end()) {
    return {ErrorCode::kInvalidArgument, "the servers of relays are not ascending"};
  }
  for (const wire::Relay& relay : relays) {
    const auto& indexes = relay.batch_indexes();
    if (indexes.empty() || *indexes.rbegin() >= batch_count ||
        std::ranges::adjacent_find(indexes, std::greater_equal()) != indexes.end()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "batch_indexes for server {} must be non-empty, ascending and below {}",
                        relay.server(), batch_count);
    }
  }
  return {};
}

Task<> WriteRelay::relay_batches(const wire::WriteRequest& request,
                                 const std::vector<Batch>& batches, wire::WriteResponse& response) {
  if (relaying_bytes_ >= 2 * context_.limits.write_bytes) {
    context_.increment_metric("declined_relays_total");
    co_return;
  }
  size_t byte_count = 0;
  for (const Batch& batch : batches) byte_count += batch.bytes.size();
  relaying_bytes_ += byte_count;
  const MemoryBudget::Charge charge(&context_.memory, byte_count);
  const std::vector<bool> is_refused = find_refused_batches(response, batches.size());
  std::vector<Task<wire::Relay>> sends;
  for (const wire::Relay& requested : request.relays()) {
    const ServerId server(requested.server());
    if (context_.cluster.is_suspected(server)) continue;
    wire::Relay relay;
    relay.set_server(server.value);
    for (const uint32_t index : requested.batch_indexes()) {
      if (!is_refused[index] && context_.cluster.is_peer(batches[index].header.group, server)) {
        relay.add_batch_indexes(index);
      }
    }
    if (!relay.batch_indexes().empty()) sends.push_back(send_relay(std::move(relay), batches));
  }
  for (wire::Relay& relay : co_await wait_for_all(std::move(sends))) {
    if (!relay.batch_indexes().empty()) *response.add_acknowledged_relays() = std::move(relay);
  }
  relaying_bytes_ -= byte_count;
}

Task<wire::Relay> WriteRelay::send_relay(wire::Relay relay, const std::vector<Batch>& batches) {
  BufferList payload;
  for (const uint32_t index : relay.batch_indexes()) payload.push_back(batches[index].bytes);
  const size_t batch_count = payload.size();
  context_.increment_metric("relayed_bytes_total", get_total_size(payload));
  Completion<Response> call;
  get_window(ServerId(relay.server()))
      .send_write(batches[relay.batch_indexes(0)].header.container, {}, std::move(payload),
                  call.make_callback());
  const Response response = co_await call;

  wire::Relay acknowledged;
  acknowledged.set_server(relay.server());
  if (!response.is_ok() || !response->message.has_write_response()) {
    context_.increment_metric("failed_relays_total");
    co_return acknowledged;
  }
  const auto is_refused = find_refused_batches(response->message.write_response(), batch_count);
  for (int position = 0; position < relay.batch_indexes_size(); ++position) {
    if (!is_refused[position]) acknowledged.add_batch_indexes(relay.batch_indexes(position));
  }
  co_return acknowledged;
}

CreditWindow& WriteRelay::get_window(ServerId server) {
  const auto call = [this, server](wire::Message request, BufferList payload) {
    return peers_.call_peer(server, std::move(request), kPolicy, std::move(payload));
  };
  const CreditWindow::Options options{.call = call, .outbound_link = outbound_link_};
  return windows_.try_emplace(server, context_.runtime, options).first->second;
}

}  // namespace epochstore::server
