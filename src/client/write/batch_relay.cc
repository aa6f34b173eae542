#include "client/write/batch_relay.h"

#include <map>

namespace epochstore::client {

void choose_relay(PendingBatch& pending, const BatchTarget& relay, Time now,
                  TargetPredicate is_impaired) {
  if (pending.relay_time != Time::min() || is_impaired(relay)) return;
  for (BatchTarget& target : pending.targets) {
    if (target.delivery != Delivery::kQueued || is_impaired(target)) continue;
    target.delivery = Delivery::kRelayed;
    pending.relay = relay.server;
    pending.relay_time = now;
  }
}

bool choose_quorum_relay(PendingBatch& pending, Time now, TargetPredicate is_impaired,
                         TargetPredicate is_partitioned) {
  const auto relay = std::ranges::find_if(pending.targets, [&](const BatchTarget& target) {
    return target.delivery == Delivery::kAcknowledged && !is_impaired(target);
  });
  if (relay == pending.targets.end()) return false;
  bool has_relayed_target = false;
  for (BatchTarget& target : pending.targets) {
    if (target.delivery == Delivery::kAcknowledged || !is_partitioned(target)) continue;
    target.delivery = Delivery::kRelayed;
    has_relayed_target = true;
  }
  if (!has_relayed_target) return false;
  relay->delivery = Delivery::kQueued;
  pending.relay = relay->server;
  pending.relay_time = now;
  return true;
}

void add_relays(ServerId server, std::span<const PendingPointer> batches,
                wire::WriteRequest& request) {
  std::map<ServerId, wire::Relay> relays;
  for (uint32_t index = 0; index < batches.size(); ++index) {
    if (batches[index]->relay != server) continue;
    for (const BatchTarget& target : batches[index]->targets) {
      if (target.delivery == Delivery::kRelayed) relays[target.server].add_batch_indexes(index);
    }
  }
  for (auto& [peer, relay] : relays) {
    relay.set_server(peer.value);
    *request.add_relays() = std::move(relay);
  }
}

void record_relay_acknowledgements(std::span<const PendingPointer> batches,
                                   const wire::WriteResponse& response) {
  for (const wire::Relay& relay : response.acknowledged_relays()) {
    for (const uint32_t index : relay.batch_indexes()) {
      if (index >= batches.size()) continue;
      BatchTarget* const target =
          batches[index]->find_target(ServerId(relay.server()), Delivery::kRelayed);
      if (target != nullptr) target->delivery = Delivery::kAcknowledged;
    }
  }
}

absl::InlinedVector<ServerId, 3> clear_relay(PendingBatch& pending) {
  pending.relay.reset();
  absl::InlinedVector<ServerId, 3> servers;
  for (BatchTarget& target : pending.targets) {
    if (target.delivery != Delivery::kRelayed) continue;
    target.delivery = Delivery::kQueued;
    servers.push_back(target.server);
  }
  return servers;
}

}  // namespace epochstore::client
