#pragma once

#include <chrono>
#include <cstddef>
#include <functional>

#include "protocol/schema/common.pb.h"
#include "runtime/runtime.h"

namespace epochstore::client {

class ServerTransport;
struct Context;

// See ClientOptions.
struct CoreOptions {
  size_t write_buffer_bytes = size_t{128} << 20;
  Duration unreachable_timeout = std::chrono::minutes(5);
  wire::ProcessIdentity process;  // A `client_id` of 0 is replaced by a random one.
  // Whether a pin's holder has certainly exited. If empty, the client prunes no pins.
  std::function<bool(const wire::ProcessIdentity&)> is_proven_dead;
  // Called by the core's constructor. If it is empty or returns null, the client always connects to
  // the servers directly.
  std::function<std::shared_ptr<ServerTransport>(Context&)> make_agent_transport;
};

}  // namespace epochstore::client
