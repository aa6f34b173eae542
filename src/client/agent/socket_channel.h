#pragma once

#include <deque>
#include <memory>
#include <unordered_map>
#include <vector>

#include "client/agent/local_channel.h"
#include "client/host/shared_pool.h"
#include "runtime/event_loop.h"
#include "runtime/network/frame_codec.h"
#include "runtime/system_runtime.h"

namespace epochstore::client {

// The LocalChannel over a Unix socket. Large buffers are passed as offsets into the sender's pool,
// and stay allocated until the receiver has dropped its last reference or the channel is destroyed.
// A paused agent can therefore resume with buffers that were reused. That is harmless, because
// servers verify each batch's hash, and a valid batch is one that its rank has submitted.
class SocketChannel final : public LocalChannel, private EventHandler {
 public:
  // Receives the descriptor that the peer has attached.
  using AttachmentHandler = absl::AnyInvocable<Status(ScopedDescriptor)>;

  // Buffers from `pool` are sent without a copy.
  SocketChannel(SystemRuntime& runtime, ScopedDescriptor socket, std::shared_ptr<SharedPool> pool);
  ~SocketChannel() override;

  // Returns the agent's end, whose pool has `pool_bytes`. It closes when process `pid` exits,
  // although a forked child can keep the socket open. It drops the unread messages of a process
  // that has left.
  static std::unique_ptr<SocketChannel> accept_process(SystemRuntime& runtime,
                                                       ScopedDescriptor socket, pid_t pid,
                                                       size_t pool_bytes);
  // Tells the process at the other end of `socket` why the agent does not serve it.
  static void send_refusal(int socket, const Status& reason);

  // The peer receives a duplicate of `descriptor`, which must stay open, with the first message.
  void set_attachment(int descriptor) { attachment_ = descriptor; }
  // `handler` runs before the first message is handled, if that has an attachment. An error closes
  // the channel.
  void set_attachment_handler(AttachmentHandler handler) { on_attachment_ = std::move(handler); }
  // At the agent's end, `handler` receives the pool once that exists. It receives null before the
  // destructor frees the buffers that the process may still be reading.
  void set_pool_handler(Callback<SharedPool*> handler) { on_pool_ = std::move(handler); }

  void set_handlers(Handlers handlers) override { handlers_ = std::move(handlers); }
  void send_message(wire::AgentMessage message, BufferList buffers) override;
  void close(Status reason) override;

 private:
  struct Releases;
  struct ExitHandler final : EventHandler {
    explicit ExitHandler(SocketChannel& owner) : channel(owner) {}
    void handle_events(uint32_t epoll_events) override;

    SocketChannel& channel;
  };

  void subscribe_events();
  void handle_events(uint32_t epoll_events) override;
  Status receive_frames();
  Status accept_descriptors(std::vector<ScopedDescriptor> descriptors);
  Status handle_frame(const Frame& frame);
  Buffer borrow_extent(uint64_t offset, uint64_t byte_count);
  void flush_output();
  void start_release_timer();

  SystemRuntime& runtime_;
  ScopedDescriptor socket_;
  Handlers handlers_;
  Callback<SharedPool*> on_pool_;
  std::optional<size_t> agent_pool_bytes_;  // Set at the agent's end.
  ScopedDescriptor pidfd_;
  ExitHandler exit_handler_{*this};

  std::shared_ptr<SharedPool> pool_;  // The agent's end creates it at the first message.
  std::unordered_map<uint64_t, Buffer> sent_extents_;  // By offset.
  int attachment_ = -1;
  bool has_sent_descriptors_ = false;
  std::deque<Buffer> output_;
  bool is_waiting_to_write_ = false;

  FrameDecoder decoder_;
  AttachmentHandler on_attachment_;
  Buffer peer_memory_;
  std::shared_ptr<Releases> releases_;  // Each received extent holds a reference.

  std::unique_ptr<Timer> flush_timer_;
  std::unique_ptr<Timer> release_timer_;
  std::unique_ptr<Timer> close_timer_;
};

}  // namespace epochstore::client
