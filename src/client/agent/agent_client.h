#pragma once

#include <memory>

#include "client/agent/agent_options.h"
#include "client/session/agent_link.h"
#include "runtime/system_runtime.h"

namespace epochstore::client {

// Returns null if the agent is off. `runtime` is that of `context`.
std::unique_ptr<AgentLink> make_agent_client(SystemRuntime& runtime, Context& context,
                                             const Config& config, const AgentOptions& options);

}  // namespace epochstore::client
