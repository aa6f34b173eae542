#pragma once

#include <span>

// The process that holds one set of server connections for the clients of a host; see
// docs/reference/agent.md. The client library starts it.
namespace epochstore::agent {

// Returns the exit code of the calling process, whose child then serves until it is idle.
int run_agent(std::span<char*> arguments);

// Call it first in main() to make a self-contained executable its own agent. It does not return in
// a process that was started as the agent.
void embed_agent(std::span<char*> arguments);

}  // namespace epochstore::agent
