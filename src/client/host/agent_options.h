#pragma once

#include <chrono>
#include <string>

#include "client/host/job_environment.h"
#include "config/config.h"

namespace epochstore::client {

// From the environment; see docs/reference/agent.md.
struct AgentOptions {
  enum class Mode : uint8_t { kAuto, kOn, kOff };

  Mode mode = Mode::kAuto;
  uint64_t host_buffer_bytes = 0;  // 0: each client has its own write_buffer_bytes.
  uint32_t thread_count = 0;       // 0: derived from the CPU count.
  JobEnvironment job;
};

Result<AgentOptions> read_agent_options();

// Equal for exactly the clients that may share an agent.
struct AgentIdentity {
  std::string name;   // Public: the prefix of abstract socket names.
  std::string token;  // Secret, in hexadecimal digits.
};

AgentIdentity compute_agent_identity(const Config& config, const AgentOptions& options,
                                     std::chrono::milliseconds unreachable_timeout);
// Returns the AgentIdentity::name of the clients whose token encodes `token`.
std::string compute_agent_name(const Config& config, const AgentOptions& options,
                               std::chrono::milliseconds unreachable_timeout, const Secret& token);

}  // namespace epochstore::client
