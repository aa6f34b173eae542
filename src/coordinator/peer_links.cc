#include "coordinator/peer_links.h"

#include <algorithm>

namespace epochstore::coordinator {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{32} << 20;
constexpr int kMaxSilenceMultiplier = 8;
constexpr int kConnectAttemptsPerElectionTimeout = 10;

}  // namespace

PeerLinks::PeerLinks(Runtime& runtime, const ClusterDefinition& cluster,
                     CoordinatorAddressTable& address_table)
    : runtime_(runtime),
      cluster_(cluster),
      address_table_(address_table),
      links_(cluster.coordinator_addresses.size()) {
  check_links();
}

void PeerLinks::send_message(uint32_t peer, const wire::Message& message) {
  Link& link = links_[peer];
  if (link.address != address_table_.get_address(peer)) link.channel.reset();
  if ((!link.channel || link.channel->is_closed()) && runtime_.get_time() >= link.retry_time) {
    connect_link(peer);
  }
  if (!link.channel || link.channel->is_closed() ||
      link.channel->get_queued_bytes() > kMaxQueuedBytes) {
    runtime_.get_metrics().increment("dropped_consensus_messages_total");
    return;
  }
  link.channel->send(message);
}

void PeerLinks::send_consensus(uint32_t peer, std::string bytes) {
  if (!address_table_.may_send_consensus()) return;
  wire::Message message;
  message.set_consensus(std::move(bytes));
  *message.mutable_sender_replacements() = address_table_.get_stored_replacements();
  send_message(peer, message);
}

void PeerLinks::connect_link(uint32_t peer) {
  Link& link = links_[peer];
  link.address = address_table_.get_address(peer);
  // A replaced coordinator learns of its replacement only here, since no peer connects to it.
  const auto merge_replacements = [this](const Envelope& envelope) {
    std::ignore = address_table_.merge_replacements(envelope.message.coordinator_replacements());
  };
  link.channel = std::make_unique<Channel>(runtime_, runtime_.get_network().connect(link.address),
                                           cluster_.settings,
                                           Channel::Handlers{.on_message = merge_replacements});
  link.is_ping_outstanding = false;
  link.retry_time = runtime_.get_time() + Duration(cluster_.settings.election_timeout) /
                                              kConnectAttemptsPerElectionTimeout;
}

// Answers arrive on the peer's own link, so only pings show whether this one works.
void PeerLinks::check_links() {
  for (Link& link : links_) {
    if (!link.channel || link.channel->is_closed()) continue;
    if (link.channel->get_silence() >=
        cluster_.settings.suspect_timeout * link.silence_multiplier) {
      runtime_.get_metrics().increment("silent_peer_links_total");
      link.silence_multiplier = std::min(2 * link.silence_multiplier, kMaxSilenceMultiplier);
      link.channel.reset();
    } else if (!std::exchange(link.is_ping_outstanding, true)) {
      wire::Message ping;
      ping.mutable_ping();
      link.channel->call(std::move(ping), {}, [&link](const Response& response) {
        link.is_ping_outstanding = false;
        if (response.is_ok()) link.silence_multiplier = 1;
      });
    }
  }
  timer_ = runtime_.start_timer(cluster_.settings.heartbeat_interval, [this] { check_links(); });
}

}  // namespace epochstore::coordinator
