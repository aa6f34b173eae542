#include "coordinator/peer_links.h"

#include "protocol/rpc/target_index.h"

namespace epochstore::coordinator {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{32} << 20;
constexpr size_t kPaddingBytes = size_t{10} << 10;

}  // namespace

PeerLinks::PeerLinks(Runtime& runtime, const ClusterDefinition& cluster,
                     CoordinatorAddressTable& address_table)
    : runtime_(runtime),
      timeouts_(cluster.settings),
      address_table_(address_table),
      links_(std::max<size_t>(cluster.coordinator_addresses.size(), kMaxCoordinatorCount)) {
  for (uint32_t peer = 0; peer < links_.size(); ++peer) {
    const auto connect = [this, peer] {
      links_[peer].address = address_table_.get_address(peer);
      return runtime_.get_network().connect(links_[peer].address);
    };
    // A replaced coordinator learns of its replacement only here, since no peer connects to it.
    const auto merge_replacements = [this](const Envelope& envelope) {
      std::ignore = address_table_.merge_replacements(envelope.message.coordinator_replacements());
    };
    links_[peer].connection = std::make_unique<PeerConnection>(
        runtime, cluster.settings, timeouts_.between_coordinators,
        PeerConnection::Handlers{.connect = connect,
                                 .on_message = merge_replacements,
                                 .target_index = make_coordinator_target(peer)});
  }
  ping_peers();
}

void PeerLinks::send_consensus(uint32_t peer, wire::Message message, bool should_test_path) {
  if (!address_table_.may_send_consensus()) return;
  *message.mutable_sender_replacements() = address_table_.get_stored_replacements();
  PeerConnection& connection = *links_[peer].connection;
  if (links_[peer].address != address_table_.get_address(peer)) connection.disconnect();
  if (std::exchange(links_[peer].is_padding_requested, false) ||
      (should_test_path && links_[peer].needs_padding) || !connection.is_connected()) {
    message.mutable_padding()->resize(kPaddingBytes);
  }
  if (connection.get_queued_bytes() > kMaxQueuedBytes || !connection.send(message)) {
    runtime_.get_metrics().increment("dropped_consensus_messages_total");
    return;
  }
  if (!message.padding().empty()) links_[peer].needs_padding = false;
}

// Answers arrive on the peer's own link, so only pings show whether this one works.
void PeerLinks::ping_peers() {
  for (Link& link : links_) {
    link.needs_padding = true;
    if (!link.connection->is_connected() || link.connection->has_calls()) continue;
    wire::Message ping;
    ping.mutable_ping();
    link.connection->call(std::move(ping), {}, [](const Response& /*response*/) {});
  }
  timer_ = runtime_.start_timer(timeouts_.coordinator_ping_interval, [this] { ping_peers(); });
}

}  // namespace epochstore::coordinator
