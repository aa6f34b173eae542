#pragma once

#include <map>
#include <memory>

#include "protocol/rpc/peer_connection.h"
#include "server/context.h"

namespace epochstore::server {

// Calls to other storage servers, over connections that are opened on demand and closed when idle.
class PeerClient {
 public:
  enum class FailurePolicy : uint8_t {
    // Fails after suspect_timeout of silence; for calls that are cheap to repeat elsewhere.
    kFailFast,
    // Tolerates silence up to lag_timeout, unless the coordinator suspects the peer too.
    kTolerateStall,
    // Like kFailFast, and fails after lag_timeout even if the peer answers pings.
    kSkipIfLagging,
    // Like kSkipIfLagging, and fails even if the response may be in transit. The other policies
    // extend the deadline then, since one record can take any time on a slow link.
    kSkipIfLate,
  };

  explicit PeerClient(ServerContext& context) : context_(context) {}

  // The request is sent even if the result is dropped.
  Completion<Response> call_peer(ServerId server, wire::Message request, FailurePolicy policy,
                                 BufferList payload = {});
  // Restarts the timeouts of the requests for the parts of one transfer or batch stream.
  void extend_deadlines(ServerId server, uint64_t stream_id);
  // Called every heartbeat_interval.
  void check_timeouts();

 private:
  struct Call {
    FailurePolicy policy = FailurePolicy::kFailFast;
    Time deadline;
    Callback<Response> on_response;
    uint64_t received_bytes = 0;  // The connection's count when `deadline` was set.
    std::optional<uint64_t> stream_id;
    bool was_extended = false;
  };
  struct Peer {
    std::unique_ptr<PeerConnection> connection;
    std::map<uint64_t, Call> calls;
    Time last_call_time;
  };

  Time get_deadline(FailurePolicy policy) const;
  void extend_if_receiving(ServerId server, uint64_t call_id);
  Peer& connect_peer(ServerId server);
  void finish_call(ServerId server, uint64_t call_id, Response response);
  void close_peer(ServerId server, const Status& reason);

  ServerContext& context_;
  std::map<ServerId, Peer> peers_;
  uint64_t next_call_id_ = 0;
};

}  // namespace epochstore::server
