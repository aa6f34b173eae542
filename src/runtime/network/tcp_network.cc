#include "runtime/network/tcp_network.h"

#include <sys/epoll.h>

#include <algorithm>
#include <cerrno>

#include "common/error.h"
#include "runtime/network/egress_queues.h"
#include "runtime/process_limits.h"

namespace epochstore {
namespace {

constexpr auto kAcceptRetryDelay = std::chrono::milliseconds(10);
constexpr auto kFirstAddressTimeout = std::chrono::milliseconds(250);  // As in RFC 8305.
constexpr size_t kMaxAcceptCountPerIteration = 64;
constexpr auto kConnectRetryDelay = std::chrono::milliseconds(1);
// If no connection becomes idle for this long, a busy one is closed. A client that waits to be
// accepted takes that for a failure, whereas a process knows why its own connections wait.
constexpr auto kMaxAcceptDelay = std::chrono::seconds(1);
constexpr auto kMaxConnectDelay = std::chrono::seconds(10);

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
      TcpSocket* evicted = nullptr;
      if (network_.is_full() && !network_.context_.evictable_sockets.empty()) {
        evicted = choose_evicted_socket();
        // Only the event proves that a connection waits.
        if (evicted == nullptr) return count == 0 ? pause_accepting() : void();
      }
      ScopedDescriptor accepted(
          accept4(descriptor_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
      if (!accepted.is_open() && errno != EMFILE && errno != ENFILE) {
        if (errno != EAGAIN && errno != ECONNABORTED && errno != EINTR) return pause_accepting();
        pause_start_time_.reset();
        return;
      }
      if (!accepted.is_open()) {
        if (count != 0) return;
        evicted = choose_evicted_socket();
        if (evicted == nullptr) return pause_accepting();
      }
      pause_start_time_.reset();
      if (evicted != nullptr) network_.evict_socket(*evicted);
      if (accepted.is_open()) start_handshake(std::move(accepted));
    }
  }

  TcpSocket* choose_evicted_socket() const {
    return network_.choose_evicted_socket(pause_start_time_ &&
                                          std::chrono::steady_clock::now() - *pause_start_time_ >=
                                              kMaxAcceptDelay);
  }

  // The socket stays readable, so waiting on it would spin.
  void pause_accepting() {
    if (!pause_start_time_) pause_start_time_ = std::chrono::steady_clock::now();
    subscribe(0);
    retry_timer_ =
        network_.context_.loop.start_timer(kAcceptRetryDelay, [this] { subscribe(EPOLLIN); });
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
  std::optional<Time> pause_start_time_;  // Since then, a connection has waited to be accepted.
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
  max_socket_count_ =
      static_cast<double>(std::min(max_socket_count, limit - get_reserved_descriptor_count(limit)));
}

bool TcpNetwork::has_egress_backlog() { return count_egress_queue_bytes() != 0; }

TcpSocket* TcpNetwork::choose_evicted_socket(bool may_be_busy) const {
  const std::list<TcpSocket*>& sockets = context_.evictable_sockets;
  const Time now = std::chrono::steady_clock::now();
  const auto idle =
      std::ranges::find_if(sockets, [now](auto* socket) { return socket->is_idle(now); });
  if (idle != sockets.end()) return *idle;
  if (!may_be_busy || sockets.empty()) return nullptr;
  // The newest transfer loses the least, and the older ones complete however long they take.
  return *std::ranges::max_element(sockets, {}, [](const TcpSocket* socket) {
    return socket->carries_data() ? socket->get_attach_time() : Time::min();
  });
}

void TcpNetwork::evict_socket(TcpSocket& socket) {
  context_.metrics.increment("network_evicted_connections_total");
  socket.fail({ErrorCode::kUnavailable, "evicted at the descriptor limit"});
}

std::unique_ptr<Connection> TcpNetwork::connect(const std::string& address) {
  auto socket = std::make_shared<TcpSocket>(context_, Handshake::Role::kInitiator, address);
  resolver_.resolve_address(address, [this, address, weak_socket = std::weak_ptr(socket)](
                                         Result<SocketAddresses> candidates) {
    const auto live_socket = weak_socket.lock();
    if (!live_socket) return;
    if (!candidates.is_ok()) return live_socket->fail(candidates.status());
    start_connecting({weak_socket, address, *std::move(candidates), kFirstAddressTimeout});
  });
  return TcpSocket::make_connection(std::move(socket));
}

void TcpNetwork::start_connecting(ConnectAttempt attempt) {
  const std::shared_ptr<TcpSocket> socket = attempt.socket.lock();
  if (socket->is_closed()) return;
  if (waiting_attempts_.empty()) {
    if (try_connect(attempt, /*ignores_limit=*/false)) return;
    attempt_progress_time_ = std::chrono::steady_clock::now();
  }
  socket->wait_for_descriptor();
  waiting_attempts_.push_back(std::move(attempt));
  // By then, the caller of connect() has said whether the connection carries data.
  attempt_timer_ = context_.loop.start_timer({}, [this] { resume_attempts(); });
}

// Connections for data start in order, and the others do not wait for them.
void TcpNetwork::resume_attempts() {
  const Time now = std::chrono::steady_clock::now();
  bool is_blocked = false;
  for (auto next = waiting_attempts_.begin(); next != waiting_attempts_.end();) {
    const auto attempt = next++;
    const std::shared_ptr<TcpSocket> socket = attempt->socket.lock();
    if (socket && !socket->is_closed()) {
      if (is_blocked && socket->carries_data()) continue;
      if (!try_connect(*attempt, /*ignores_limit=*/false)) {
        const bool is_urgent = !socket->carries_data() || context_.socket_count == 0 ||
                               now - attempt_progress_time_ >= kMaxConnectDelay;
        TcpSocket* const evicted = choose_evicted_socket(/*may_be_busy=*/is_urgent);
        if (evicted != nullptr) evict_socket(*evicted);
        const bool has_started =
            (evicted != nullptr || is_urgent) && try_connect(*attempt, is_urgent);
        if (!has_started && !is_urgent) {
          is_blocked = true;
          continue;
        }
        if (!has_started) socket->fail(make_system_error(EMFILE, "connect"));
      }
      if (socket->carries_data()) attempt_progress_time_ = now;
    }
    waiting_attempts_.erase(attempt);
  }
  if (waiting_attempts_.empty()) return;
  attempt_timer_ = context_.loop.start_timer(kConnectRetryDelay, [this] { resume_attempts(); });
}

bool TcpNetwork::try_connect(const ConnectAttempt& attempt, bool ignores_limit) {
  if (is_full() && !ignores_limit) return false;
  const SocketAddress target = attempt.candidates.front();
  ScopedDescriptor descriptor = create_socket(target);
  int start_error = descriptor.is_open() ? 0 : errno;
  if (start_error == EMFILE) return false;
  if (start_error == 0 && ::connect(descriptor.get(), target.get_sockaddr(), target.size) != 0 &&
      errno != EINPROGRESS) {
    start_error = errno;
  }
  TcpSocket& socket = *attempt.socket.lock();
  auto on_result = [this, &socket, target, next = attempt](int error_number) mutable {
    if (error_number == 0) return resolver_.record_connection(next.address, target);
    next.candidates.erase(next.candidates.begin());
    if (next.candidates.empty()) return socket.fail(make_system_error(error_number, "connect"));
    if (error_number == ETIME) {
      next.candidates.push_back(target);
      next.timeout += kFirstAddressTimeout;
    }
    start_connecting(std::move(next));
  };
  if (start_error != 0) {
    descriptor = ScopedDescriptor();
    on_result(start_error);
    return true;
  }
  socket.attach(std::move(descriptor), std::move(on_result));
  if (attempt.candidates.size() > 1) socket.set_connect_timeout(attempt.timeout);
  return true;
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
