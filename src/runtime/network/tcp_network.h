#pragma once

#include "runtime/network/network.h"
#include "runtime/network/resolver.h"
#include "runtime/network/tcp_socket.h"

namespace epochstore {

// Connects and accepts TCP sockets. At the descriptor limit, a new connection replaces the least
// recently active idle one, which is opened again when it is needed. If all are busy, it waits
// (journal/design/descriptor-limit.md).
class TcpNetwork final : public Network {
 public:
  // A library leaves the limit unchanged, since its application may use select(). It treats
  // `max_socket_count` like that limit.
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
  struct ConnectAttempt {
    std::weak_ptr<TcpSocket> socket;
    std::string address;
    SocketAddresses candidates;
    Duration timeout{};
  };

  // Tries `candidates` in order until one accepts the connection. An address whose packets are
  // dropped gives no error, so after `timeout` it goes last, and the next one gets longer.
  void start_connecting(ConnectAttempt attempt);
  // Returns false if that needs an eviction, or if there is no descriptor.
  bool try_connect(const ConnectAttempt& attempt, bool ignores_limit);
  void resume_attempts();
  bool is_full() const { return context_.socket_count >= max_socket_count_; }
  // Returns null if there is none.
  TcpSocket* choose_evicted_socket(bool may_be_busy) const;
  void evict_socket(TcpSocket& socket);

  SocketContext context_;
  double max_socket_count_ = 0;
  std::list<ConnectAttempt> waiting_attempts_;
  Time attempt_progress_time_;  // When the first of them became the first.
  std::unique_ptr<Timer> attempt_timer_;
  Resolver resolver_{context_.loop};
};

}  // namespace epochstore
