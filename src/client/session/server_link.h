#pragma once

#include <memory>
#include <vector>

#include "client/session/cluster_monitor.h"
#include "protocol/group_layout.h"
#include "protocol/rpc/peer_connection.h"

namespace epochstore::client {

// Only writers report a silent server to the leader. A reader fails over to another replica.
enum class LinkPurpose : uint8_t { kRead, kWrite };

// Calls to one storage server, over a connection that is opened on demand, and this client's view
// of that server's liveness. Every call is answered or fails; callbacks never run inside call().
class ServerLink {
 public:
  ServerLink(Runtime& runtime, const Settings& settings, ClusterMonitor& monitor, ServerId server,
             LinkPurpose purpose);

  // A response whose body is not `expected` is an error.
  void call(wire::Message request, BufferList payload, wire::Message::BodyCase expected,
            Callback<Response> on_response);

  // Opens the connection ahead of the first call, unless the server is suspected or failing.
  void connect();

  // kDown also while the leader suspects the server.
  PeerHealth get_health() const;
  bool is_bypassed() const { return get_health() >= PeerHealth::kSilent; }
  Duration get_silence() const { return connection_.get_silence(); }
  // Connections fail repeatedly. The link probes the server until it answers again.
  bool is_down() const { return connection_.get_health() == PeerHealth::kDown; }
  // In a response callback: whether the server sent the error, or the connection has failed.
  bool is_responding() const { return connection_.get_health() == PeerHealth::kHealthy; }

 private:
  const wire::ServerEntry& get_entry() const;
  void send_probe();
  void send_ping();

  Runtime& runtime_;
  ClusterMonitor& monitor_;
  ServerId server_;
  PeerConnection connection_;
};

// One link per server. Reads and writes use separate pools, so that a read never queues behind
// write frames.
class ServerPool {
 public:
  ServerPool(Runtime& runtime, const Settings& settings, ClusterMonitor& monitor,
             LinkPurpose purpose)
      : runtime_(runtime), settings_(settings), monitor_(monitor), purpose_(purpose) {}

  // `server` is in the cluster map. The reference stays valid.
  ServerLink& get_link(ServerId server);
  // Connects to the members of `layout`, which is in the cluster map, once per layout.
  void connect_members(const GroupLayout& layout);

 private:
  Runtime& runtime_;
  const Settings& settings_;
  ClusterMonitor& monitor_;
  const LinkPurpose purpose_;
  std::vector<std::unique_ptr<ServerLink>> links_;
  std::vector<GroupLayout> connected_layouts_;
};

}  // namespace epochstore::client
