#include "server/replication/obsolete_view.h"

#include <algorithm>

#include "protocol/copy_set.h"
#include "protocol/failure_domains.h"
#include "protocol/group_layout.h"

namespace epochstore::server {
namespace {

// The sizes are estimates, and a rewind that frees too little only lengthens the transfer.
constexpr uint64_t kSizeMarginDivisor = 8;

struct ObsoleteView {
  EpochNumber retained_epoch = 0;  // The last one below `installed_through`, or 0.
  EpochNumber missed_epoch = 0;    // A commit of the group above `installed_through`.

  bool operator==(const ObsoleteView&) const = default;
};

// Returns nothing if any retained epoch may have the view at `installed_through`.
std::optional<ObsoleteView> find_obsolete_view(const ServerContext& context, ReplicaId replica) {
  const ContainerState* container = context.cluster.find_container(replica.container);
  const EpochNumber installed_through = context.store.get_replica_state(replica).installed_through;
  if (container == nullptr || !context.cluster.is_assigned(replica) || installed_through == 0) {
    return std::nullopt;
  }
  const wire::GroupHistory& history = container->get_history(replica.group);
  const auto* missed = installed_through < history.digest_floor()
                           ? find_missed_commit(history, installed_through)
                           : find_next_commit(history, installed_through);
  const EpochNumber missed_epoch = missed != nullptr ? missed->epoch() : history.digest_floor();
  const std::vector<EpochNumber>& retained = container->retained_epochs;
  const auto next = std::ranges::lower_bound(retained, installed_through);
  if (missed_epoch <= installed_through || next == retained.end() || *next < missed_epoch) {
    return std::nullopt;
  }
  return ObsoleteView{next == retained.begin() ? 0 : *std::prev(next), missed_epoch};
}

// Returns the size of the replica on the peers, if those that make kMinCopyCount copies have
// durably installed `epoch`.
Task<std::optional<uint64_t>> measure_replacement(ServerContext& context, PeerClient& peers,
                                                  ReplicaId replica, EpochNumber epoch) {
  wire::Message request;
  request.mutable_count_batches()->set_container(replica.container.value);
  request.mutable_count_batches()->set_group(replica.group.value);
  const wire::ClusterMap& map = context.cluster.get_map();
  const ServerDomains domains = number_domains(map);
  CopySet copies(get_layout(map, replica.group).data_count);
  std::vector<std::pair<wire::Member, Completion<Response>>> calls;
  for (const wire::Member& member : context.cluster.get_group(replica.group).members()) {
    const ServerId server(member.server());
    if (server == context.id || context.cluster.is_suspected(server)) continue;
    calls.emplace_back(member,
                       peers.call_peer(server, request, PeerClient::FailurePolicy::kFailFast));
  }
  uint64_t byte_count = UINT64_MAX;
  for (auto& [member, call] : calls) {
    const Response response = co_await call;
    if (!response.is_ok()) continue;
    const wire::CountBatchesResponse& counts = response->message.count_batches_response();
    if (counts.durable_through() < epoch) continue;
    copies.add_member(member.slot(), domains[ServerId(member.server())]);
    byte_count = std::min(byte_count, counts.replica_bytes());
  }
  co_return copies.count_copies() >= kMinCopyCount ? std::optional(byte_count) : std::nullopt;
}

}  // namespace

Task<> release_obsolete_view(ServerContext& context, PeerClient& peers, ReplicaId replica) {
  const std::optional<ObsoleteView> view = find_obsolete_view(context, replica);
  if (!view) co_return;
  const std::optional<uint64_t> byte_count =
      co_await measure_replacement(context, peers, replica, view->missed_epoch);
  storage::Store& store = context.store;
  if (!byte_count || find_obsolete_view(context, replica) != view ||
      *byte_count + *byte_count / kSizeMarginDivisor >
          store.estimate_replica_bytes(replica) + store.get_usage().available_bytes) {
    co_return;
  }
  store.rewind_replica(replica, view->retained_epoch);
  context.increment_metric("rewound_replicas_total");
  context.runtime.log(LogLevel::kWarning,
                      "group {} of container {} has no space to catch up, and released its "
                      "versions above epoch {}, which serve no retained epoch",
                      replica.group, replica.container, view->retained_epoch);
}

}  // namespace epochstore::server
