#pragma once

#include <memory>
#include <string>
#include <vector>

#include "coordinator/address_table.h"
#include "protocol/rpc/channel.h"

namespace epochstore::coordinator {

// Carries one-way messages to the other coordinators. They tolerate loss, so a message is
// dropped when its link is down or congested.
class PeerLinks {
 public:
  PeerLinks(Runtime& runtime, const ClusterDefinition& cluster,
            CoordinatorAddressTable& address_table);

  void send_message(uint32_t peer, const wire::Message& message);
  void send_consensus(uint32_t peer, std::string bytes);

 private:
  struct Link {
    std::unique_ptr<Channel> channel;
    std::string address;
    Time retry_time = Time::min();
    bool is_ping_outstanding = false;
    // Grows with each silent connection, so that a large message on a slow link gets through.
    int silence_multiplier = 1;
  };

  void connect_link(uint32_t peer);
  void check_links();

  Runtime& runtime_;
  const ClusterDefinition& cluster_;
  CoordinatorAddressTable& address_table_;
  std::vector<Link> links_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace epochstore::coordinator
