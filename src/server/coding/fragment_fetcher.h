#pragma once

#include <map>
#include <set>
#include <span>

#include "runtime/semaphore.h"
#include "server/peer_client.h"

namespace epochstore::server {

// Carries the store's requests to the FragmentService of its peers, on the server's inbound link.
// Every failure is kUnavailable, so that the store never takes a peer's fault for its own damage.
class FragmentFetcher final : public storage::FragmentSource {
 public:
  FragmentFetcher(ServerContext& context, PeerClient& peers);
  FragmentFetcher(const FragmentFetcher&) = delete;
  FragmentFetcher& operator=(const FragmentFetcher&) = delete;
  ~FragmentFetcher() override;

  bool is_responsive(ReplicaId replica, uint32_t slot) const override;
  Task<Result<storage::FragmentList>> fetch_fragments(ReplicaId replica, uint32_t slot,
                                                      std::vector<storage::FragmentId> ids,
                                                      TrafficClass traffic_class) override;
  Task<Result<std::optional<Buffer>>> fetch_plain_data(ReplicaId replica, uint32_t slot,
                                                       storage::PlainRead read,
                                                       TrafficClass traffic_class) override;

 private:
  // What the requests of one call to one member have in common.
  struct Route {
    ReplicaId replica;
    ServerId server;
    TrafficClass traffic_class = TrafficClass::kClient;
  };
  // A fragment that is still missing, and where it belongs.
  struct Query {
    const storage::FragmentId* id = nullptr;
    std::optional<Buffer>* result = nullptr;
  };
  struct Peer {
    LinkScheduler::Flow flow{.has_large_transfers = true};
    Time avoidance_end_time = Time::min();  // Follows a failed call.
    std::multiset<Time> call_times;         // Of the unanswered calls.
    bool has_timed_out = false;             // Since its last answer.
    bool is_being_pinged = false;
  };

  bool is_responsive(ServerId server) const;
  // Returns the peers in `slot`, the likeliest to have the data first. Fails if there is none.
  Result<std::vector<ServerId>> list_members(GroupId group, uint32_t slot) const;
  Task<Status> request_fragments(Route route, std::span<const Query> queries);
  // `byte_count` is the size of the response if the member has everything.
  Task<Response> call_member(Route route, wire::Message request, size_t byte_count);
  Task<> ping_peer(ServerId server);

  ServerContext& context_;
  PeerClient& peer_client_;
  Semaphore large_urgent_responses_{context_.runtime, 1};
  Semaphore large_background_responses_{context_.runtime, 1};
  std::map<ServerId, Peer> peers_;
  Duration average_latency_{};  // Of the recent calls to all peers.
  TaskScope tasks_;
};

}  // namespace epochstore::server
