#pragma once

#include "runtime/network/network.h"
#include "runtime/network/resolver.h"
#include "runtime/network/tcp_socket.h"

namespace epochstore {

// Connects and accepts TCP sockets. Near the descriptor limit it closes the accepted connection
// that has been idle for longest; its client reconnects when it next needs it.
class TcpNetwork final : public Network {
 public:
  // A library leaves the limit unchanged, since its application may use select(). At the limit it
  // closes its own least recently active connection, as it does at `max_socket_count`.
  TcpNetwork(EventLoop& loop, KeyRing& key_ring, Metrics& metrics, BufferPool& buffer_pool,
             bool is_library, uint64_t max_socket_count, TransferThreads::Options thread_options);

  void set_payload_allocator(PayloadAllocator allocator) {
    context_.payload_allocator = std::move(allocator);
  }
  std::unique_ptr<Connection> connect(const std::string& address) override;
  Result<std::unique_ptr<Listener>> listen(
      const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) override;
  bool has_egress_backlog() override;
  // Precedes EventLoop::drop_callbacks(), since the threads post callbacks.
  void stop_threads() { context_.threads.stop(); }
  Resolver& get_resolver() { return resolver_; }

 private:
  class TcpListener;

  // Tries `candidates` in order until one accepts the connection. An address whose packets are
  // dropped gives no error, so after `timeout` it goes last, and the next one gets longer.
  void start_connecting(TcpSocket& socket, const std::string& address, SocketAddresses candidates,
                        Duration timeout);
  bool evict_idle_connection();
  void make_room_for_socket();

  SocketContext context_;
  double max_socket_count_ = 0;
  Resolver resolver_{context_.loop};
};

}  // namespace epochstore
