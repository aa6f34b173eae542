#pragma once

#include "client/agent/agent.pb.h"
#include "common/buffer.h"
#include "common/task.h"

namespace epochstore::client {

// Ordered messages between a process and its agent. Destroying one end closes the other.
class LocalChannel {
 public:
  struct Handlers {
    // Must not destroy the channel. The buffers may outlive it, and be dropped on any thread.
    Callback<wire::AgentMessage&, BufferList> on_message;
    Callback<Status> on_close;  // Runs at most once, and may destroy the channel.
  };

  virtual ~LocalChannel() = default;

  // Must be called before control returns to the event loop.
  virtual void set_handlers(Handlers handlers) = 0;
  virtual void send_message(wire::AgentMessage message, BufferList buffers) = 0;
  // Reports `reason` from the event loop. No message follows.
  virtual void close(Status reason) = 0;
};

}  // namespace epochstore::client
