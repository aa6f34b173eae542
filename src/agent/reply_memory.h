#pragma once

#include <memory>

#include "client/agent/socket_channel.h"

namespace epochstore::agent {

// Lets the large replies to a worker's reads arrive in the shared memory of the process that they
// are for. Each process has its own, because one that has given up on its agent may still be
// decoding a result (journal/design/restart-copies.md).
class ReplyMemory {
 public:
  explicit ReplyMemory(SystemRuntime& runtime);

  // The registration ends with the channel.
  void add_process(uint64_t process_id, client::SocketChannel& channel);

 private:
  struct Pools;

  const std::shared_ptr<Pools> pools_;
};

}  // namespace epochstore::agent
