#pragma once

#include <deque>
#include <memory>
#include <unordered_map>
#include <vector>

#include "client/agent/agent.pb.h"
#include "runtime/event_loop.h"
#include "runtime/network/frame_codec.h"
#include "runtime/system_runtime.h"

namespace epochstore::client {

// Messages between a process and its agent, over a Unix socket. Each end has a pool of shared
// memory that only it writes. Large buffers are passed as offsets into that pool, and stay
// allocated until the receiver has dropped its last reference.
class LocalChannel final : private EventHandler {
 public:
  struct Handlers {
    // Must not destroy the channel. The buffers may outlive it, and be dropped on any thread.
    Callback<wire::AgentMessage&, BufferList> on_message;
    Callback<Status> on_close;  // Runs at most once, and may destroy the channel.
  };

  // The peer receives a duplicate of `attachment`, unless it is negative, with the first message.
  static Result<std::unique_ptr<LocalChannel>> create(SystemRuntime& runtime,
                                                      ScopedDescriptor socket, size_t pool_bytes,
                                                      Handlers handlers, int attachment = -1);
  ~LocalChannel() override;

  // Buffers from this pool are sent without a copy. The peer may still read them after the
  // channel's destruction, so nothing may be allocated from then on.
  BufferPool& get_pool() { return pool_; }
  int get_peer_attachment() const;

  void send_message(wire::AgentMessage message, BufferList buffers = {});
  // Returns the pool's free pages to the kernel if they exceed `max_free_bytes`.
  void limit_free_memory(size_t max_free_bytes);
  // Reports `reason` from the event loop. No message follows.
  void close(Status reason);

 private:
  struct Releases;

  LocalChannel(SystemRuntime& runtime, ScopedDescriptor socket, ScopedDescriptor memory_descriptor,
               const Buffer& memory, Handlers handlers);

  void handle_events(uint32_t epoll_events) override;
  Status receive_frames();
  Status handle_frame(const Frame& frame);
  Buffer borrow_extent(uint64_t offset, uint64_t byte_count);
  bool is_in_pool(const Buffer& buffer) const;
  void flush_output();
  void start_release_timer();

  SystemRuntime& runtime_;
  ScopedDescriptor socket_;
  Handlers handlers_;

  ScopedDescriptor memory_descriptor_;
  Buffer memory_;
  BufferPool pool_;
  std::unordered_map<uint64_t, Buffer> sent_extents_;  // By offset.
  Time last_extent_time_;
  std::vector<int> unsent_descriptors_;
  std::deque<Buffer> output_;
  bool is_waiting_to_write_ = false;

  FrameDecoder decoder_;
  std::vector<ScopedDescriptor> peer_descriptors_;
  Buffer peer_memory_;
  std::shared_ptr<Releases> releases_;  // Each received extent holds a reference.

  std::unique_ptr<Timer> flush_timer_;
  std::unique_ptr<Timer> release_timer_;
  std::unique_ptr<Timer> close_timer_;
};

}  // namespace epochstore::client
