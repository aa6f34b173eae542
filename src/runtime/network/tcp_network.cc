#include "runtime/network/tcp_network.h"

#include <sys/epoll.h>

#include <cerrno>

#include "common/error.h"
#include "runtime/network/egress_queues.h"
#include "runtime/process_limits.h"

namespace epochstore {
namespace {

constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(10);
constexpr auto kFirstAddressTimeout = std::chrono::milliseconds(250);  // As in RFC 8305.
constexpr size_t kMaxAcceptCountPerIteration = 64;
constexpr uint64_t kMaxReservedDescriptorCount = 1024;  // For the disk and the application.

ScopedDescriptor create_socket(const SocketAddress& address) {
  return ScopedDescriptor(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

}  // namespace

class TcpNetwork::TcpListener final : public Listener, EventHandler {
 public:
  TcpListener(TcpNetwork& network, ScopedDescriptor descriptor,
              Callback<std::unique_ptr<Connection>> on_accept)
      : network_(network), descriptor_(std::move(descriptor)), on_accept_(std::move(on_accept)) {
    subscribe(EPOLLIN);
  }
  ~TcpListener() override {
    network_.context_.loop.remove_handler(descriptor_.get());
    for (const auto& socket : handshaking_sockets_) socket->close();
  }

 private:
  void subscribe(uint32_t epoll_events) {
    network_.context_.loop.set_handler(descriptor_.get(), epoll_events, *this);
  }

  void handle_events(uint32_t /*epoll_events*/) override {
    for (size_t count = 0; count < kMaxAcceptCountPerIteration; ++count) {
      ScopedDescriptor accepted(
          accept4(descriptor_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (accepted.is_open()) {
        network_.make_room_for_socket();
        start_handshake(std::move(accepted));
        continue;
      }
      if (errno == EAGAIN || errno == ECONNABORTED || errno == EINTR) return;
      if ((errno == EMFILE || errno == ENFILE) && network_.evict_idle_connection()) continue;
      // The socket stays readable, so waiting on it would spin.
      subscribe(0);
      retry_timer_ =
          network_.context_.loop.start_timer(kAcceptRetryDelay, [this] { subscribe(EPOLLIN); });
      return;
    }
  }

  void start_handshake(ScopedDescriptor accepted) {
    const auto position = handshaking_sockets_.insert(
        handshaking_sockets_.end(),
        std::make_shared<TcpSocket>(network_.context_, Handshake::Role::kAcceptor, "a client"));
    (*position)->attach(std::move(accepted));
    (*position)->set_handshake_callback([this, position](bool has_succeeded) {
      std::shared_ptr<TcpSocket> socket = std::move(*position);
      handshaking_sockets_.erase(position);
      if (has_succeeded) on_accept_(TcpSocket::make_connection(std::move(socket)));
    });
  }

  TcpNetwork& network_;
  ScopedDescriptor descriptor_;
  Callback<std::unique_ptr<Connection>> on_accept_;
  std::list<std::shared_ptr<TcpSocket>> handshaking_sockets_;
  std::unique_ptr<Timer> retry_timer_;
};

TcpNetwork::TcpNetwork(EventLoop& loop, KeyRing& key_ring, Metrics& metrics,
                       BufferPool& buffer_pool, bool is_library, uint64_t max_socket_count,
                       TransferThreads::Options thread_options)
    : context_{loop, key_ring, metrics, buffer_pool, {loop, thread_options}} {
  context_.can_evict_initiators = is_library;
  context_.encrypts_loopback = is_loopback_encrypted();
  max_socket_count_ = static_cast<double>(max_socket_count);
  if (is_library) return;
  const uint64_t limit = raise_descriptor_limit();
  max_socket_count_ = static_cast<double>(
      std::min(max_socket_count, limit - std::min(limit / 2, kMaxReservedDescriptorCount)));
}

bool TcpNetwork::has_egress_backlog() { return count_egress_queue_bytes() != 0; }

bool TcpNetwork::evict_idle_connection() {
  if (context_.evictable_sockets.empty()) return false;
  context_.metrics.increment("network_evicted_connections_total");
  context_.evictable_sockets.front()->fail(
      {ErrorCode::kUnavailable, "evicted at the descriptor limit"});
  return true;
}

void TcpNetwork::make_room_for_socket() {
  if (context_.socket_count >= max_socket_count_) evict_idle_connection();
}

std::unique_ptr<Connection> TcpNetwork::connect(const std::string& address) {
  auto socket = std::make_shared<TcpSocket>(context_, Handshake::Role::kInitiator, address);
  resolver_.resolve_address(address, [this, address, weak_socket = std::weak_ptr(socket)](
                                         Result<SocketAddresses> candidates) {
    const auto live_socket = weak_socket.lock();
    if (!live_socket) return;
    if (!candidates.is_ok()) return live_socket->fail(candidates.status());
    start_connecting(*live_socket, address, *std::move(candidates), kFirstAddressTimeout);
  });
  return TcpSocket::make_connection(std::move(socket));
}

void TcpNetwork::start_connecting(TcpSocket& socket, const std::string& address,
                                  SocketAddresses candidates, Duration timeout) {
  const SocketAddress target = candidates.front();
  candidates.erase(candidates.begin());
  const bool has_alternative = !candidates.empty();
  auto on_result = [this, &socket, address, target, timeout,
                    candidates = std::move(candidates)](int error_number) mutable {
    if (error_number == 0) return resolver_.record_connection(address, target);
    if (candidates.empty()) return socket.fail(make_system_error(error_number, "connect"));
    if (error_number == ETIME) {
      candidates.push_back(target);
      timeout += kFirstAddressTimeout;
    }
    start_connecting(socket, address, std::move(candidates), timeout);
  };
  make_room_for_socket();
  ScopedDescriptor descriptor = create_socket(target);
  if (!descriptor.is_open() && errno == EMFILE && evict_idle_connection()) {
    descriptor = create_socket(target);
  }
  if (!descriptor.is_open() ||
      (::connect(descriptor.get(), target.get_sockaddr(), target.size) != 0 &&
       errno != EINPROGRESS)) {
    return on_result(errno);
  }
  socket.attach(std::move(descriptor), std::move(on_result));
  if (has_alternative) socket.set_connect_timeout(timeout);
}

Result<std::unique_ptr<Listener>> TcpNetwork::listen(
    const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) {
  const Result<SocketAddresses> candidates = resolve_address(address);
  RETURN_IF_ERROR(candidates);
  int error_number = 0;
  for (const SocketAddress& candidate : *candidates) {
    ScopedDescriptor descriptor = create_socket(candidate);
    const int enabled = 1;
    if (descriptor.is_open() &&
        setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled) == 0 &&
        bind(descriptor.get(), candidate.get_sockaddr(), candidate.size) == 0 &&
        ::listen(descriptor.get(), std::numeric_limits<uint16_t>::max()) == 0) {
      return std::unique_ptr<Listener>(
          std::make_unique<TcpListener>(*this, std::move(descriptor), std::move(on_accept)));
    }
    error_number = errno;
    // Clients would reach the process that has the port, and not this one.
    if (error_number == EADDRINUSE) break;
  }
  return make_system_error(error_number, "listen on " + address);
}

}  // namespace epochstore
