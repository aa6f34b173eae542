#include "client/write/batch_relay.h"

#include <map>

#include "runtime/network/network.h"

namespace epochstore::client {

void choose_relay(PendingBatch& pending, const BatchTarget& relay, Time now,
                  TargetPredicate is_impaired) {
  // A member cannot derive the other slots' batches from its own.
  if (pending.is_bundle || pending.relay_time != Time::min() || is_impaired(relay)) return;
  for (BatchTarget& target : pending.targets) {
    if (target.delivery != Delivery::kQueued || is_impaired(target)) continue;
    target.delivery = Delivery::kRelayed;
    target.was_relayed = true;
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
    target.was_relayed = has_relayed_target = true;
  }
  if (!has_relayed_target) return false;
  relay->delivery = Delivery::kQueued;
  pending.relay = relay->server;
  pending.relay_time = now;
  return true;
}

void add_relays(ServerId server, std::vector<PendingPointer>& batches, BufferList& payload,
                wire::WriteRequest& request) {
  std::map<ServerId, wire::Relay> relays;
  const auto stored_count = static_cast<uint32_t>(batches.size());
  size_t byte_count = get_total_size(payload);
  for (uint32_t index = 0; index < stored_count; ++index) {
    if (batches[index]->relay != server) continue;
    const PendingPointer pending = batches[index];
    for (const BatchTarget& target : pending->targets) {
      if (target.delivery != Delivery::kRelayed) continue;
      if (!pending->is_bundle) {
        relays[target.server].add_batch_indexes(index);
      } else if (Buffer encoding = pending->get_encoding(target);
                 byte_count + encoding.size() <= kMaxFramePayloadBytes) {
        byte_count += encoding.size();
        relays[target.server].add_batch_indexes(static_cast<uint32_t>(batches.size()));
        batches.push_back(pending);
        payload.push_back(std::move(encoding));
      }
    }
  }
  request.set_forwarded_batch_count(static_cast<uint32_t>(batches.size()) - stored_count);
  for (auto& [peer, relay] : relays) {
    relay.set_server(peer.value);
    std::ranges::sort(*relay.mutable_batch_indexes());
    *request.add_relays() = std::move(relay);
  }
}

void record_relay_acknowledgements(std::span<const PendingPointer> batches,
                                   const wire::WriteResponse& response) {
  for (const wire::Relay& relay : response.acknowledged_relays()) {
    for (const uint32_t index : relay.batch_indexes()) {
      if (index >= batches.size()) continue;
      for (BatchTarget& target : batches[index]->targets) {
        if (target.server == ServerId(relay.server()) && target.was_relayed) {
          target.delivery = Delivery::kAcknowledged;
        }
      }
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
