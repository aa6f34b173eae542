#pragma once

#include "client/agent/agent_connector.h"
#include "client/host/agent_options.h"
#include "client/session/core_options.h"
#include "client/write/batch_memory.h"
#include "common/file.h"
#include "runtime/system_runtime.h"

namespace epochstore::client {

// Decides whether a process needs an agent, and connects to one over a Unix socket or starts it.
class SocketConnector final : public AgentConnector {
 public:
  SocketConnector(SystemRuntime& runtime, const Config& config, const AgentOptions& options,
                  std::chrono::milliseconds unreachable_timeout,
                  std::shared_ptr<BatchMemory> memory);

  Result<std::unique_ptr<LocalChannel>> connect(uint32_t generation, size_t server_count) override;
  std::string get_token() const override { return identity_.token; }

 private:
  bool needs_agent(size_t server_count);
  Status start_launch(ScopedDescriptor listener) const;
  Result<ScopedDescriptor> connect_or_launch(const std::string& socket_name);

  SystemRuntime& runtime_;
  const std::filesystem::path config_path_;
  const AgentOptions options_;
  const std::chrono::milliseconds unreachable_timeout_;
  const AgentIdentity identity_;
  const std::shared_ptr<BatchMemory> memory_;
  ScopedDescriptor direct_slot_;  // Its name counts this client among those without an agent.
  bool has_used_agent_ = false;
};

// Sets the agent connector and the batch memory of `core_options` as the environment says.
Status configure_agent(SystemRuntime& runtime, const Config& config, CoreOptions& core_options);

}  // namespace epochstore::client
