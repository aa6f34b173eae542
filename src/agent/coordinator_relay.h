#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "agent/delay_policy.h"
#include "protocol/rpc/leader_channel.h"

namespace epochstore::agent {

// Sends the coordinator requests of a host's processes over one connection, in bursts, and combines
// those that can share a request: heartbeats, the finishes of one epoch, the waits for one
// decision, and equal queries that are not yet sent. It has no identity of its own, answers nothing
// from a cache, and sends no heartbeat by itself, so it cannot hide a paused rank. Used on one
// loop, except where noted.
class CoordinatorRelay {
 public:
  using CallId = uint64_t;

  struct Call {
    wire::Message request;
    std::optional<Duration> unreachable_timeout;
    Duration writer_timeout = Duration::max();  // The shortest that the caller has seen.
    Callback<Response> on_response;
  };

  CoordinatorRelay(Runtime& runtime, const ClusterDefinition& cluster)
      : runtime_(runtime), leader_(runtime, cluster) {}

  // These two are thread-safe.
  CallId allocate_call_id() { return next_call_id_++; }
  void add_processes(int count) { process_count_ += count; }

  // These three mean what those of LeaderChannel mean.
  void add_call(CallId id, Call call);
  void cancel_call(CallId id);
  const std::vector<std::string>& get_addresses() const { return leader_.get_addresses(); }

 private:
  // One request to the coordinators, for one or more calls.
  struct SharedRequest {
    wire::Message message;  // Until it is sent.
    std::optional<Duration> unreachable_timeout;
    std::string key;
    std::set<CallId> callers;
    size_t merged_bytes = 0;  // Added by callers after the first.
    std::optional<LeaderChannel::CallId> leader_call;
  };
  using RequestPointer = std::shared_ptr<SharedRequest>;
  struct PendingCall {
    Call call;
    RequestPointer request;  // Null while the call is queued.
    bool is_late = false;    // Its request was sent before it arrived.
    bool is_alone = false;   // The answer to a shared request did not apply to it.
  };

  void queue_call(CallId id, Duration max_delay);
  void send_burst();
  // Adds the call to a request of `sharable_requests_`, or returns a new request to send.
  RequestPointer assign_request(CallId id, PendingCall& pending);
  void send_request(const RequestPointer& request);
  void stop_sharing(const RequestPointer& request);
  void handle_response(const RequestPointer& request, Response response);
  void record_map(wire::Message& response);

  Runtime& runtime_;
  std::atomic<CallId> next_call_id_ = 1;
  std::atomic<int> process_count_ = 0;
  DelayPolicy delays_;
  std::map<CallId, PendingCall> calls_;
  std::vector<CallId> queued_calls_;
  // By key. Between bursts, only the requests that wait for a decision.
  std::map<std::string, RequestPointer> sharable_requests_;
  wire::ClusterMap map_;  // The base of the next delta.
  Time last_burst_time_ = Time::min();
  Duration last_burst_unix_time_{};
  Time next_burst_time_;
  std::unique_ptr<Timer> burst_timer_;
  LeaderChannel leader_;
};

}  // namespace epochstore::agent
