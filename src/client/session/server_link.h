#pragma once

#include <map>
#include <memory>
#include <vector>

#include "client/session/cluster_monitor.h"
#include "protocol/rpc/channel.h"

namespace epochstore::client {

// Calls to one storage server, over a connection that is opened on demand, and this client's view
// of that server's liveness. Every call is answered or fails; callbacks never run inside call().
class ServerLink {
 public:
  ServerLink(Runtime& runtime, const Settings& settings, const ClusterMonitor& monitor,
             ServerId server)
      : runtime_(runtime), settings_(settings), monitor_(monitor), server_(server) {}

  // A response whose body is not `expected` is an error.
  void call(wire::Message request, BufferList payload, wire::Message::BodyCase expected,
            Callback<Response> on_response);

  // No connection has failed since the last response.
  bool is_responding() const { return failure_count_ == 0; }
  // Connections fail repeatedly. The link probes the server until it answers again.
  bool is_down() const { return failure_count_ >= kDownFailureCount; }
  bool has_failed() const { return is_down() || monitor_.is_suspected(server_); }
  // Failed, or silent for suspect_timeout.
  bool is_bypassed() const;

 private:
  // One failure can be the eviction of an idle connection.
  static constexpr uint32_t kDownFailureCount = 2;

  void handle_close(Status reason);
  void send_probe();
  void start_silence_timer();

  Runtime& runtime_;
  const Settings& settings_;
  const ClusterMonitor& monitor_;
  ServerId server_;

  std::unique_ptr<Channel> channel_;
  // Kept here, so that a closed channel can be destroyed before its calls have failed.
  std::map<uint64_t, Callback<Response>> calls_;
  uint64_t next_call_id_ = 0;
  uint32_t failure_count_ = 0;  // Since the last response.
  std::unique_ptr<Timer> probe_timer_;
  std::unique_ptr<Timer> silence_timer_;
};

// One link per server. Reads and writes use separate pools, so that a read never queues behind
// write frames.
class ServerPool {
 public:
  ServerPool(Runtime& runtime, const Settings& settings, const ClusterMonitor& monitor)
      : runtime_(runtime), settings_(settings), monitor_(monitor) {}

  // `server` is in the cluster map. The reference stays valid.
  ServerLink& get_link(ServerId server);

 private:
  Runtime& runtime_;
  const Settings& settings_;
  const ClusterMonitor& monitor_;
  std::vector<std::unique_ptr<ServerLink>> links_;
};

}  // namespace epochstore::client
