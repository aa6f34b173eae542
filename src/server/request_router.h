#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "protocol/audit.h"
#include "server/coding/fragment_service.h"
#include "server/read/read_service.h"
#include "server/replication/replication_service.h"
#include "server/write/write_service.h"

namespace epochstore::server {

// Accepts connections, enforces access control and backlog limits, and passes each request to its
// service.
class RequestRouter {
 public:
  RequestRouter(ServerContext& context, PeerClient& peers,
                std::function<wire::NodeStatus()> get_node_status)
      : context_(context),
        get_node_status_(std::move(get_node_status)),
        writes_(context, peers),
        reads_(context),
        fragments_(context),
        replication_(context) {}

  Status start_listening(const std::string& address);
  // Also closes every connection.
  void stop_listening();

  void handle_drain() { writes_.handle_drain(); }
  // Called every heartbeat_interval.
  void handle_tick();
  const WriteService& get_write_service() const { return writes_; }
  // For the leader's audit log.
  std::vector<wire::AuditRecord> take_denials() {
    denial_limiter_.flush_counts();  // A server that stops sends no further report.
    return std::exchange(denials_, {});
  }
  size_t get_connection_count() const { return connections_.size(); }

 private:
  void accept_connection(std::unique_ptr<Connection> transport);
  // Whether closing the connection would discard work in progress.
  bool is_busy(const InboundConnection& connection) const;
  void close_connection(uint64_t connection_id);
  Task<> serve_request(std::shared_ptr<InboundConnection> connection, Envelope request);
  Task<Result<Reply>> execute_request(InboundConnection& connection, Envelope& request);
  void record_denial(const Principal& principal, const wire::Message& request, const Status& error);
  void queue_denial(wire::AuditRecord record);

  ServerContext& context_;
  std::function<wire::NodeStatus()> get_node_status_;
  WriteService writes_;
  ReadService reads_;
  FragmentService fragments_;
  ReplicationService replication_;
  // Clients also learn of a failure from the leader, so pings get only 2% of the core.
  PingPacer ping_pacer_{std::chrono::milliseconds(1)};
  std::map<uint64_t, std::shared_ptr<InboundConnection>> connections_;
  std::vector<wire::AuditRecord> denials_;
  // After a revocation, all servers deny the same job, and report it to one leader.
  DenialLimiter denial_limiter_{context_.runtime, /*max_count=*/4,
                                std::bind_front(&RequestRouter::queue_denial, this)};
  uint64_t next_connection_id_ = 0;
  std::unique_ptr<Listener> listener_;
  TaskScope tasks_;
};

}  // namespace epochstore::server
