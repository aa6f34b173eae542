#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "protocol/rpc/channel.h"

namespace epochstore {

// Whether a late copy of `request` could undo or contradict the caller's later calls.
bool needs_log_position(const wire::Message& request);

// Gives one caller's coordinator requests their wire::CallIdentity, so that no copy of a request
// takes effect after its answer. A call that ends without the log's answer, such as by a timeout,
// takes effect before the caller's later calls, or never. The methods mean what those of
// LeaderChannel mean.
class CallSequencer {
 public:
  using CallId = uint64_t;

  // `transport` has call() and cancel_call(), and runs no callback after this object's destruction.
  template <typename Transport>
  CallSequencer(Runtime& runtime, Transport& transport)
      : runtime_(runtime),
        call_transport_(std::bind_front(&Transport::call, &transport)),
        cancel_transport_call_(std::bind_front(&Transport::cancel_call, &transport)) {}
  CallSequencer(const CallSequencer&) = delete;
  CallSequencer& operator=(const CallSequencer&) = delete;

  CallId call(wire::Message request, std::optional<Duration> unreachable_timeout,
              Callback<Response> on_response);
  void cancel_call(CallId id);

 private:
  struct Call {
    wire::Message request;  // Until it is sent.
    std::optional<Duration> unreachable_timeout;
    Callback<Response> on_response;
    uint64_t transport_id = 0;  // Of the request for a position, while the call waits for one.
  };

  CallId add_call(Call call);
  void end_call(CallId id, bool is_abandoned);
  bool has_position_for(const wire::Message& request) const;
  void record_position(const Response& response, Time send_time);
  void handle_position(CallId id, Time send_time, Response response);
  void send_call(CallId id);
  void handle_response(CallId id, Time send_time, Response response);

  Runtime& runtime_;
  const std::function<uint64_t(wire::Message, std::optional<Duration>, Callback<Response>)>
      call_transport_;
  const std::function<void(uint64_t)> cancel_transport_call_;
  uint64_t caller_ = 0;
  CallId next_call_id_ = 1;  // Also the call's sequence.
  std::map<CallId, Call> calls_;
  std::set<CallId> unsent_calls_;     // They wait for a position, or follow a call that does.
  std::set<CallId> pending_calls_;    // Those that were sent with a position.
  bool has_abandoned_call_ = false;   // One of those has ended, and the log may still apply it.
  std::set<CallId> abandoned_calls_;  // All such calls that first_pending_sequence has not passed.
  wire::LogPosition position_;
  std::optional<Time> position_time_;  // When the request for `position_` was sent.
};

}  // namespace epochstore
