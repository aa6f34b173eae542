#pragma once

#include <memory>
#include <string>
#include <vector>

#include "coordinator/address_table.h"
#include "protocol/rpc/peer_connection.h"

namespace epochstore::coordinator {

// Carries one-way messages to the other coordinators. They tolerate loss, so a message is
// dropped when its link is down or congested.
//
// A path that drops only large packets would carry Raft's heartbeats and votes, but not the
// servers' reports. So a connection's first message is padded beyond a jumbo frame. On such a path
// the connection stalls, and a coordinator with working links leads.
class PeerLinks {
 public:
  PeerLinks(Runtime& runtime, const ClusterDefinition& cluster,
            CoordinatorAddressTable& address_table);

  // With `should_test_path`, one message per ping interval is padded too. That is not the default,
  // because a large heartbeat waits longer on a saturated link, and can cause an election.
  void send_consensus(uint32_t peer, wire::Message message, bool should_test_path);
  void pad_next_message(uint32_t peer) { links_[peer].is_padding_requested = true; }

 private:
  struct Link {
    std::unique_ptr<PeerConnection> connection;
    std::string address;  // Of the last connection.
    bool needs_padding = true;
    bool is_padding_requested = false;
  };

  void ping_peers();

  Runtime& runtime_;
  const Timeouts timeouts_;
  CoordinatorAddressTable& address_table_;
  std::vector<Link> links_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace epochstore::coordinator
