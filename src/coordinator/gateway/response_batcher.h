#pragma once

#include <memory>
#include <string>

#include "protocol/rpc/channel.h"

namespace epochstore::coordinator {

// The leader's output to one gateway. The messages of a loop iteration share a frame, and equal
// successive messages, such as a decision for thousands of ranks, share an entry.
class ResponseBatcher {
 public:
  static constexpr size_t kMaxMessageBytes = kMaxFrameHeaderBytes - (size_t{1} << 20);

  ResponseBatcher(Runtime& runtime, Channel& link) : runtime_(runtime), link_(link) {}

  // `connection` is the gateway's id. `message` is encoded without a request id.
  void add_message(uint64_t connection, uint64_t request_id, const std::string& message);
  void add_close(uint64_t connection);

 private:
  void add_recipient(uint64_t connection, uint64_t request_id);
  void send_batch();

  Runtime& runtime_;
  Channel& link_;
  wire::RelayResponses batch_;
  size_t batch_bytes_ = 0;
  uint64_t sequence_ = 0;
  std::string cached_message_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace epochstore::coordinator
