#pragma once

#include <memory>

#include "client/agent/agent_options.h"
#include "client/session/server_transport.h"
#include "runtime/system_runtime.h"

namespace epochstore::client {

// Returns null if the agent is off. `runtime` is that of `context`.
std::unique_ptr<ServerTransport> make_agent_transport(SystemRuntime& runtime, Context& context,
                                                      const Config& config,
                                                      const AgentOptions& options);

}  // namespace epochstore::client
