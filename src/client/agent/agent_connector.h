#pragma once

#include "client/agent/agent_options.h"
#include "common/file.h"
#include "runtime/runtime.h"

namespace epochstore::client {

// Decides when a client uses an agent, and connects to one or starts it.
class AgentConnector {
 public:
  AgentConnector(Runtime& runtime, const Config& config, const AgentOptions& options,
                 std::chrono::milliseconds unreachable_timeout);

  // Returns no descriptor if the client is to connect directly for now. `server_count` is 0 until
  // the cluster map is loaded.
  ScopedDescriptor try_connect(size_t server_count);
  // A silent agent keeps its socket's name, so its successor gets the next one.
  void record_failure(const Status& reason, bool is_silent);
  const std::string& get_token() const { return identity_.token; }

 private:
  bool needs_agent(size_t server_count);
  Result<ScopedDescriptor> connect_or_launch(const std::string& socket_name);

  Runtime& runtime_;
  const std::filesystem::path config_path_;
  const AgentOptions::Mode mode_;
  const std::chrono::milliseconds unreachable_timeout_;
  const AgentIdentity identity_;
  ScopedDescriptor direct_slot_;  // Its name counts this client among those without an agent.
  bool has_used_agent_ = false;
  size_t last_server_count_ = 0;
  uint32_t generation_ = 0;
  uint32_t failure_count_ = 0;  // Since the last quiet period.
  Time last_failure_time_;
  Time next_attempt_time_;
};

}  // namespace epochstore::client
