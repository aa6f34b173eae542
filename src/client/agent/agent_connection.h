#pragma once

#include <map>
#include <memory>
#include <optional>

#include "client/agent/agent_connector.h"
#include "protocol/rpc/channel.h"

namespace epochstore::client {

// A process's connection to the agent of its host: when to attach, the outstanding calls, and the
// detection of a failed agent. Used on the loop only.
class AgentConnection {
 public:
  using CallId = uint64_t;
  // Empty if the agent has failed. The request may still take effect.
  using CallResult = std::optional<Response>;

  struct Handlers {
    absl::AnyInvocable<size_t()> get_server_count;
    // Whether the process waits for the agent, apart from its calls.
    absl::AnyInvocable<bool()> is_waiting;
    Callback<const wire::AgentMessage&, const BufferList&>
        on_message;         // All but the results of calls.
    Callback<> on_failure;  // Precedes the failure of the calls.
  };

  AgentConnection(Runtime& runtime, const Settings& settings,
                  std::shared_ptr<AgentConnector> connector);

  // Precedes all other calls.
  void set_handlers(Handlers handlers) { handlers_ = std::move(handlers); }
  // Returns whether the process has an agent now, which send_message() and call() require.
  bool try_attach();
  void send_message(wire::AgentMessage message, BufferList buffers = {});
  CallId call(wire::AgentMessage::Call request, Callback<CallResult> on_result);
  // Drops the call's callback.
  void cancel_call(CallId id);

  // Whether the current agent has answered.
  bool is_confirmed() const { return is_confirmed_; }
  // The number of agents that this process has abandoned.
  uint32_t get_attachment_number() const { return attachment_number_; }
  // Returns those that an agent has reported since the last call, if any.
  std::vector<std::string> take_coordinator_addresses() {
    return std::exchange(coordinator_addresses_, {});
  }
  // Abandons any agent that is silent for `timeout`, or for suspect_timeout if that is longer.
  void limit_silence(Duration timeout);
  // While `on_suspicion` is set, the agent is pinged more often, and counts as suspected from a
  // silence of suspect_timeout until it answers.
  void set_suspicion_handler(Callback<> on_suspicion);
  bool is_suspected() const;

 private:
  void handle_message(wire::AgentMessage& message, BufferList buffers);
  Duration get_ping_interval() const;
  void start_ping_timer();
  void handle_failure(const Status& reason);
  // `is_permanent`: another attempt would fail in the same way.
  void schedule_attempt(const Status& reason, bool is_permanent);

  Runtime& runtime_;
  const std::shared_ptr<AgentConnector> connector_;
  Handlers handlers_;
  Callback<> on_suspicion_;
  const Duration min_silence_;
  Duration max_silence_;

  std::unique_ptr<LocalChannel> channel_;  // Null without an agent.
  bool is_confirmed_ = false;
  bool is_refused_ = false;
  CallId next_call_id_ = 1;
  std::map<CallId, Callback<CallResult>> calls_;
  uint32_t silent_interval_count_ = 0;
  std::unique_ptr<Timer> ping_timer_;

  uint32_t attachment_number_ = 0;
  std::vector<std::string> coordinator_addresses_;
  uint32_t generation_ = 0;
  size_t last_server_count_ = 0;
  uint32_t failure_count_ = 0;  // Reset after kFailureInterval without a failure.
  Time last_failure_time_;
  Time next_attempt_time_;
};

}  // namespace epochstore::client
