#pragma once

#include <map>

#include "runtime/network/network.h"
#include "runtime/network/tcp_socket.h"
#include "runtime/thread_pool.h"

namespace epochstore {

// Connects and accepts TCP sockets. Near the descriptor limit it closes the accepted connection
// that has been idle for longest; its client reconnects when it next needs it.
class TcpNetwork final : public Network {
 public:
  TcpNetwork(EventLoop& loop, const Credentials& credentials, Metrics& metrics,
             BufferPool& buffer_pool);

  std::unique_ptr<Connection> connect(const std::string& address) override;
  Result<std::unique_ptr<Listener>> listen(
      const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) override;

  struct SocketAddress {
    sockaddr_storage storage{};
    socklen_t size = 0;
  };

 private:
  class TcpListener;
  struct CachedAddress {
    SocketAddress address;
    Time expiry_time;
  };

  void start_connecting(TcpSocket& socket, const Result<SocketAddress>& address);
  bool evict_idle_connection();
  void make_room_for_socket();

  SocketContext context_;
  double max_socket_count_ = 0;
  std::map<std::string, CachedAddress> resolved_addresses_;
  ThreadPool resolver_threads_{4};
};

}  // namespace epochstore
