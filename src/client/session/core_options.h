#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <memory>

#include "protocol/schema/common.pb.h"
#include "runtime/network/credentials.h"
#include "runtime/runtime.h"

namespace epochstore::client {

class AgentConnector;
class BacklogBudget;
class BatchMemory;

// See ClientOptions.
struct CoreOptions {
  size_t write_buffer_bytes = size_t{128} << 20;
  Duration unreachable_timeout = std::chrono::minutes(5);
  wire::ProcessIdentity process;  // A `client_id` of 0 is replaced by a random one.
  // Whether a pin's holder has certainly exited. If empty, the client prunes no pins.
  std::function<bool(const wire::ProcessIdentity&)> is_proven_dead;
  std::shared_ptr<AgentConnector> agent_connector;  // If null, the client never uses an agent.
  std::shared_ptr<BatchMemory> batch_memory;        // If null, batches are in private memory.
  bool prunes_pins = true;
  ClusterId cluster_id{};
  std::shared_ptr<BacklogBudget> backlog_budget;  // If null, a full write buffer always blocks.
};

}  // namespace epochstore::client
