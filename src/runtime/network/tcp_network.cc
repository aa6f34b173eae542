#include "runtime/network/tcp_network.h"

#include <netdb.h>
#include <sys/epoll.h>

#include <cerrno>
#include <cstring>

#include "common/error.h"
#include "runtime/process_limits.h"

namespace epochstore {
namespace {

using SocketAddress = TcpNetwork::SocketAddress;

constexpr auto kAddressCacheDuration = std::chrono::seconds(10);
constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(10);
constexpr size_t kMaxAcceptCountPerIteration = 64;
constexpr uint64_t kMaxReservedDescriptorCount = 1024;  // For the disk and the application.

Result<SocketAddress> resolve_address(const std::string& address, int flags) {
  const size_t colon = address.rfind(':');
  if (colon == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "address {:?} is not host:port", address);
  }
  std::string host = address.substr(0, colon);
  const bool is_ipv6 = host.starts_with('[') && host.ends_with(']');
  if (is_ipv6) host = host.substr(1, host.size() - 2);

  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(host.c_str(), &address[colon + 1], &hints, &results)) {
    return make_error(ErrorCode::kUnavailable, "resolve {:?}: {}", address, gai_strerror(error));
  }
  SocketAddress resolved{.size = results->ai_addrlen};
  std::memcpy(&resolved.storage, results->ai_addr, results->ai_addrlen);
  freeaddrinfo(results);
  return resolved;
}

ScopedDescriptor create_socket(const SocketAddress& address) {
  return ScopedDescriptor(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

const sockaddr* get_sockaddr(const SocketAddress& address) {
  return reinterpret_cast<const sockaddr*>(&address.storage);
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

TcpNetwork::TcpNetwork(EventLoop& loop, const Credentials& credentials, Metrics& metrics,
                       BufferPool& buffer_pool)
    : context_{loop, credentials, metrics, buffer_pool} {
  // A client of 1,000 servers needs more than the usual soft limit of 1,024.
  const uint64_t limit = raise_descriptor_limit();
  max_socket_count_ = static_cast<double>(limit - std::min(limit / 2, kMaxReservedDescriptorCount));
}

bool TcpNetwork::evict_idle_connection() {
  if (context_.accepted_sockets.empty()) return false;
  context_.metrics.increment("network_evicted_connections_total");
  context_.accepted_sockets.front()->fail(
      {ErrorCode::kUnavailable, "evicted at the descriptor limit"});
  return true;
}

void TcpNetwork::make_room_for_socket() {
  if (context_.socket_count >= max_socket_count_) evict_idle_connection();
}

std::unique_ptr<Connection> TcpNetwork::connect(const std::string& address) {
  auto socket = std::make_shared<TcpSocket>(context_, Handshake::Role::kInitiator, address);
  const Time now = std::chrono::steady_clock::now();
  if (const auto cached = resolved_addresses_.find(address);
      cached != resolved_addresses_.end() && now < cached->second.expiry_time) {
    start_connecting(*socket, cached->second.address);
  } else if (const auto numeric = resolve_address(address, AI_NUMERICHOST); numeric.is_ok()) {
    start_connecting(*socket, numeric);
  } else {
    resolver_threads_.submit_job([this, address, weak_socket = std::weak_ptr(socket)] {
      context_.loop.post([this, address, weak_socket, resolved = resolve_address(address, 0)] {
        if (resolved.is_ok()) {
          resolved_addresses_[address] = {*resolved,
                                          std::chrono::steady_clock::now() + kAddressCacheDuration};
        }
        if (const auto live_socket = weak_socket.lock()) start_connecting(*live_socket, resolved);
      });
    });
  }
  return TcpSocket::make_connection(std::move(socket));
}

void TcpNetwork::start_connecting(TcpSocket& socket, const Result<SocketAddress>& address) {
  if (!address.is_ok()) {
    socket.fail(address.status());
    return;
  }
  make_room_for_socket();
  ScopedDescriptor descriptor = create_socket(*address);
  if (!descriptor.is_open() ||
      (::connect(descriptor.get(), get_sockaddr(*address), address->size) != 0 &&
       errno != EINPROGRESS)) {
    socket.fail(make_system_error(errno, "connect"));
    return;
  }
  socket.attach(std::move(descriptor));
}

Result<std::unique_ptr<Listener>> TcpNetwork::listen(
    const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) {
  const Result<SocketAddress> resolved = resolve_address(address, 0);
  RETURN_IF_ERROR(resolved);
  ScopedDescriptor descriptor = create_socket(*resolved);
  const int enabled = 1;
  if (!descriptor.is_open() ||
      setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled) != 0 ||
      bind(descriptor.get(), get_sockaddr(*resolved), resolved->size) != 0 ||
      ::listen(descriptor.get(), std::numeric_limits<uint16_t>::max()) != 0) {
    return make_system_error(errno, "listen on " + address);
  }
  return std::unique_ptr<Listener>(
      std::make_unique<TcpListener>(*this, std::move(descriptor), std::move(on_accept)));
}

}  // namespace epochstore
