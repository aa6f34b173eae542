#pragma once

#include <chrono>
#include <filesystem>
#include <string_view>

#include "client/host/agent_options.h"
#include "epochstore/status.h"

namespace epochstore::client {

// An agent is started as `epochstore-agent CONFIG_PATH UNREACHABLE_TIMEOUT_MS JOB_KEY NAME`, with
// its listening socket as kAgentListenerDescriptor, and AgentIdentity::token in
// kAgentTokenVariable.
inline constexpr std::string_view kAgentProgramName = "epochstore-agent";
inline constexpr const char* kAgentTokenVariable = "EPOCHSTORE_AGENT_TOKEN";
inline constexpr int kAgentListenerDescriptor = 3;

// Returns once an agent has accepted its arguments and detached itself from this process.
Status launch_agent(const std::filesystem::path& config_path,
                    std::chrono::milliseconds unreachable_timeout, std::string_view job_key,
                    const AgentIdentity& identity, int listener);

// Makes launch_agent() start this executable instead of searching for one.
void use_own_executable_as_agent();

}  // namespace epochstore::client
