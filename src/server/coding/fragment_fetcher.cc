#include "server/coding/fragment_fetcher.h"

#include <absl/cleanup/cleanup.h>

#include "common/hash.h"
#include "common/lookup.h"

namespace epochstore::server {
namespace {

// Keeps the header of a request small, even with keys of the maximum size.
constexpr size_t kMaxRequestFragmentCount = 256;
// Smaller responses would cost more CPU per byte.
constexpr size_t kMinResponseBytes = size_t{64} << 10;
// A larger response is overdue on the link before it can arrive. All k of a record would then be
// admitted together and overflow the link's queue, so such responses take turns.
constexpr size_t kMinLargeResponseBytes = size_t{1} << 20;
constexpr size_t kLargeResponseWindowCount = 6;
// A peer with a call that takes this many times the average is asked last.
constexpr int kLatenessFactor = 3;
constexpr int kLatencySampleCount = 16;  // What the average roughly spans.

Status make_malformed_error(ServerId server) {
  return make_error(ErrorCode::kUnavailable, "the fragments from server {} are corrupt", server);
}

}  // namespace

FragmentFetcher::FragmentFetcher(ServerContext& context, PeerClient& peers)
    : context_(context), peer_client_(peers) {
  context_.store.set_fragment_source(this);
}

FragmentFetcher::~FragmentFetcher() { context_.store.set_fragment_source(nullptr); }

bool FragmentFetcher::is_responsive(ServerId server) const {
  const Peer* const peer = find_or_null(peers_, server);
  if (context_.cluster.is_suspected(server)) return false;
  if (peer == nullptr) return true;
  const Time now = context_.runtime.get_time();
  const Duration max_latency =
      std::max(context_.timeouts.max_hedge_delay, kLatenessFactor * average_latency_);
  return now >= peer->avoidance_end_time &&
         (peer->call_times.empty() || now - *peer->call_times.begin() < max_latency);
}

bool FragmentFetcher::is_responsive(ReplicaId replica, uint32_t slot) const {
  if (!context_.cluster.is_member(replica.group)) return false;
  const auto& group = context_.cluster.get_group(replica.group);
  return std::ranges::any_of(group.members(), [&](const wire::Member& member) {
    const ServerId server(member.server());
    return member.slot() == slot && server != context_.id && !member.is_learner() &&
           is_responsive(server);
  });
}

Result<std::vector<ServerId>> FragmentFetcher::list_members(GroupId group, uint32_t slot) const {
  std::vector<ServerId> servers;
  if (context_.cluster.is_member(group)) {
    for (const wire::Member& member : context_.cluster.get_group(group).members()) {
      const ServerId server(member.server());
      if (member.slot() != slot || server == context_.id) continue;
      servers.insert(
          !member.is_learner() && is_responsive(server) ? servers.begin() : servers.end(), server);
    }
  }
  if (!servers.empty()) return servers;
  return make_error(ErrorCode::kUnavailable, "server {} has no peer in slot {} of group {}",
                    context_.id, slot, group);
}

Task<Result<storage::FragmentList>> FragmentFetcher::fetch_fragments(
    ReplicaId replica, uint32_t slot, std::vector<storage::FragmentId> ids,
    TrafficClass traffic_class) {
  const Result<std::vector<ServerId>> servers = list_members(replica.group, slot);
  CO_RETURN_IF_ERROR(servers);
  storage::FragmentList fragments(ids.size());
  std::vector<Query> queries;
  queries.reserve(ids.size());
  for (size_t index = 0; index < ids.size(); ++index) {
    queries.push_back({&ids[index], &fragments[index]});
  }
  const size_t max_bytes =
      std::min(context_.limits.part_bytes,
               std::max(kMinResponseBytes, context_.inbound_link.get_transfer_bytes()));
  Status error;
  for (const ServerId server : *servers) {
    std::vector<Task<Status>> requests;
    for (std::span<const Query> remaining = queries; !remaining.empty();) {
      size_t count = 1;
      for (size_t byte_count = remaining.front().id->byte_count;
           count < std::min(remaining.size(), kMaxRequestFragmentCount); ++count) {
        byte_count += remaining[count].id->byte_count;
        if (byte_count > max_bytes) break;
      }
      requests.push_back(
          request_fragments({replica, server, traffic_class}, remaining.first(count)));
      remaining = remaining.subspan(count);
    }
    for (const Status& status : co_await wait_for_all(std::move(requests))) {
      if (!status.is_ok() && !context_.cluster.is_removed_and_down(server)) error = status;
    }
    std::erase_if(queries, [](const Query& query) { return query.result->has_value(); });
    if (queries.empty()) co_return fragments;
  }
  CO_RETURN_IF_ERROR(error);
  co_return fragments;
}

Task<Status> FragmentFetcher::request_fragments(Route route, std::span<const Query> queries) {
  wire::Message request;
  size_t byte_count = 0;
  for (const auto& [id, result] : queries) {
    wire::ReadFragmentsRequest::Fragment& fragment =
        *request.mutable_read_fragments()->add_fragments();
    fragment.set_object_high(id->object.high);
    fragment.set_object_low(id->object.low);
    fragment.set_key(id->key);
    fragment.set_epoch(id->order.epoch);
    fragment.set_rank(id->order.rank);
    fragment.set_sequence(id->order.sequence);
    fragment.set_checksum(id->checksum);
    fragment.set_byte_count(id->byte_count);
    byte_count += id->byte_count;
  }
  const Response response = co_await call_member(route, std::move(request), byte_count);
  CO_RETURN_IF_ERROR(response);
  const auto& is_present = response->message.read_fragments_response().is_present();
  if (std::cmp_not_equal(is_present.size(), queries.size())) {
    co_return make_malformed_error(route.server);
  }
  size_t offset = 0;
  for (int index = 0; const auto& [id, result] : queries) {
    if (!is_present[index++]) continue;
    if (id->byte_count > response->payload.size() - offset) {
      co_return make_malformed_error(route.server);
    }
    *result = response->payload.slice(offset, id->byte_count);
    offset += id->byte_count;
  }
  co_return Status();
}

Task<Result<std::optional<Buffer>>> FragmentFetcher::fetch_plain_data(ReplicaId replica,
                                                                      uint32_t slot,
                                                                      storage::PlainRead read,
                                                                      TrafficClass traffic_class) {
  const Result<std::vector<ServerId>> servers = list_members(replica.group, slot);
  CO_RETURN_IF_ERROR(servers);
  wire::Message request;
  wire::ReadFragmentsRequest::PlainRead& body =
      *request.mutable_read_fragments()->mutable_plain_read();
  body.set_object_high(read.object.high);
  body.set_object_low(read.object.low);
  body.set_key(read.key);
  body.set_epoch(read.epoch);
  body.set_region(encode_region(read.runs));
  body.set_is_value(read.is_value);
  body.set_skips_lagging_members(read.skips_lagging_members);
  const size_t byte_count = count_bytes(read.runs);
  Status error;
  for (const ServerId server : *servers) {
    const Response response =
        co_await call_member({replica, server, traffic_class}, request, byte_count);
    if (!response.is_ok()) {
      if (!context_.cluster.is_removed_and_down(server)) error = response.status();
      continue;
    }
    const wire::ReadFragmentsResponse& result = response->message.read_fragments_response();
    if (result.is_present_size() == 1 && !result.is_present(0)) continue;
    if (response->payload.size() == byte_count &&
        compute_hash64(response->payload.view()) == result.plain_checksum()) {
      context_.increment_metric("plain_fetches_total");
      co_return std::optional(response->payload);
    }
    error = make_malformed_error(server);
  }
  CO_RETURN_IF_ERROR(error);
  co_return std::optional<Buffer>();
}

Task<Response> FragmentFetcher::call_member(Route route, wire::Message request, size_t byte_count) {
  wire::ReadFragmentsRequest& body = *request.mutable_read_fragments();
  body.set_container(route.replica.container.value);
  body.set_group(route.replica.group.value);
  body.set_traffic_class(static_cast<uint32_t>(route.traffic_class));
  Peer& peer = peers_[route.server];
  // Each record that only a silent member could supply would wait for another timeout.
  if (peer.has_timed_out && context_.cluster.is_suspected(route.server)) {
    if (!std::exchange(peer.is_being_pinged, true)) tasks_.spawn(ping_peer(route.server));
    co_return make_error(ErrorCode::kUnavailable, "server {} of group {} is silent", route.server,
                         route.replica.group);
  }
  ++context_.link_wait_count;
  const absl::Cleanup end_wait = [this] { --context_.link_wait_count; };
  LinkScheduler& link = context_.inbound_link;
  std::optional<Semaphore::Permit> large_response_turn;
  if (route.traffic_class != TrafficClass::kClient &&
      byte_count >
          std::max(kMinLargeResponseBytes, kLargeResponseWindowCount * link.get_window_bytes())) {
    large_response_turn.emplace(co_await (route.traffic_class == TrafficClass::kUrgent
                                              ? large_urgent_responses_
                                              : large_background_responses_)
                                    .acquire_permit());
  }
  std::optional<LinkScheduler::Permit> permit;
  if (byte_count > LinkScheduler::kMaxUnscheduledBytes) {
    permit.emplace(co_await link.acquire_permit(peer.flow, route.traffic_class, byte_count));
  }
  const Time start_time = context_.runtime.get_time();
  const absl::Cleanup end_call = [&peer, call = peer.call_times.insert(start_time)] {
    peer.call_times.erase(call);
  };
  // On full links, a live peer can be silent for longer than suspect_timeout.
  Response response = co_await peer_client_.call_peer(route.server, std::move(request),
                                                      PeerClient::FailurePolicy::kTolerateStall);
  peer.has_timed_out = response.status().code() == ErrorCode::kTimeout;
  if (!response.is_ok()) {
    peer.avoidance_end_time = context_.runtime.get_time() + context_.settings.suspect_timeout;
    context_.increment_metric("failed_fragment_fetches_total");
    co_return make_error(ErrorCode::kUnavailable, "server {} supplied no fragment of group {}: {}",
                         route.server, route.replica.group, response.status().message());
  }
  average_latency_ +=
      (context_.runtime.get_time() - start_time - average_latency_) / kLatencySampleCount;
  if (permit) permit->record_delivery(response->payload.size());
  link.record_retransmissions(response->message.retransmitted_bytes());
  context_.fragment_bytes += response->payload.size();
  context_.increment_metric("fetched_fragment_bytes_total", response->payload.size());
  co_return response;
}

// The leader's suspicion can be outdated, or concern only its own link to the peer.
Task<> FragmentFetcher::ping_peer(ServerId server) {
  wire::Message ping;
  ping.mutable_ping();
  const Response response = co_await peer_client_.call_peer(server, std::move(ping),
                                                            PeerClient::FailurePolicy::kFailFast);
  Peer& peer = peers_.at(server);
  peer.has_timed_out = response.status().code() == ErrorCode::kTimeout;
  peer.is_being_pinged = false;
}

}  // namespace epochstore::server
