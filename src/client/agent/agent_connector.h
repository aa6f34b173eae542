#pragma once

#include <memory>
#include <string>

#include "client/agent/local_channel.h"

namespace epochstore::client {

// Finds or starts the agent of a process's host. The simulator substitutes it.
class AgentConnector {
 public:
  virtual ~AgentConnector() = default;

  // Returns null if no agent of `generation` runs and the process needs none. `server_count` is 0
  // until the cluster map is loaded.
  virtual Result<std::unique_ptr<LocalChannel>> connect(uint32_t generation,
                                                        size_t server_count) = 0;
  // Proves to the agent that the process holds its credential.
  virtual std::string get_token() const = 0;
};

}  // namespace epochstore::client
