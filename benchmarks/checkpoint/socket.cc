#include "benchmarks/checkpoint/socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <memory>

#include "benchmarks/checkpoint/clock.h"
#include "common/error.h"
#include "runtime/network/address.h"

namespace epochstore::bench {
namespace {

constexpr uint32_t kMaxMessageBytes = uint32_t{256} << 20;
// Limits connect() and a send() that makes no progress.
constexpr timeval kSendTimeout{.tv_sec = 120};

using AddressList = std::unique_ptr<addrinfo, decltype(&::freeaddrinfo)>;

Result<AddressList> resolve_address(const std::string& address) {
  const auto parts = split_address(address);
  RETURN_IF_ERROR(parts);
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int error =
      ::getaddrinfo(parts->host.c_str(), std::to_string(parts->port).c_str(), &hints, &list);
  if (error == 0) return AddressList(list, ::freeaddrinfo);
  return make_error(ErrorCode::kNotFound, "resolve {}: {}", address, ::gai_strerror(error));
}

// Accepted sockets inherit the options.
ScopedDescriptor create_socket(int family) {
  ScopedDescriptor socket(::socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  ::setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &kSendTimeout, sizeof(kSendTimeout));
  return socket;
}

Status wait_until_readable(const ScopedDescriptor& socket, double deadline) {
  pollfd request{.fd = socket.get(), .events = POLLIN};
  while (::poll(&request, 1, get_poll_timeout(deadline)) <= 0) {
    if (get_time() >= deadline) return {ErrorCode::kTimeout, "the peer sent nothing in time"};
  }
  return {};
}

}  // namespace

int get_poll_timeout(double deadline) {
  return static_cast<int>(std::clamp((deadline - get_time()) * 1000 + 1, 0.0, 60'000.0));
}

Result<ScopedDescriptor> listen_at(const std::string& address) {
  const auto list = resolve_address(address);
  RETURN_IF_ERROR(list);
  ScopedDescriptor socket = create_socket((*list)->ai_family);
  if (::bind(socket.get(), (*list)->ai_addr, (*list)->ai_addrlen) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    return make_system_error(errno, "listen at " + address);
  }
  return socket;
}

Result<ScopedDescriptor> accept_connection(const ScopedDescriptor& listener, double deadline) {
  RETURN_IF_ERROR(wait_until_readable(listener, deadline));
  ScopedDescriptor socket(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!socket.is_open()) return make_system_error(errno, "accept");
  return socket;
}

Result<ScopedDescriptor> connect_to(const std::string& address, double deadline) {
  const auto list = resolve_address(address);
  RETURN_IF_ERROR(list);
  while (true) {
    ScopedDescriptor socket = create_socket((*list)->ai_family);
    if (::connect(socket.get(), (*list)->ai_addr, (*list)->ai_addrlen) == 0) return socket;
    if (get_time() >= deadline) return make_system_error(errno, "connect to " + address);
    sleep_seconds(0.1);
  }
}

Status send_bytes(const ScopedDescriptor& socket, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0 && errno != EINTR) return make_system_error(errno, "send");
    if (count > 0) bytes.remove_prefix(count);
  }
  return {};
}

Status receive_bytes(const ScopedDescriptor& socket, std::span<char> bytes, double deadline) {
  while (!bytes.empty()) {
    RETURN_IF_ERROR(wait_until_readable(socket, deadline));
    const ssize_t count = ::recv(socket.get(), bytes.data(), bytes.size(), 0);
    if (count == 0) return {ErrorCode::kUnavailable, "the peer closed the connection"};
    if (count < 0 && errno != EINTR) return make_system_error(errno, "recv");
    if (count > 0) bytes = bytes.subspan(count);
  }
  return {};
}

Status send_message(const ScopedDescriptor& socket, const google::protobuf::MessageLite& message) {
  const uint32_t length = htonl(message.ByteSizeLong());
  std::string frame(sizeof(length), '\0');
  std::memcpy(frame.data(), &length, sizeof(length));
  message.AppendToString(&frame);
  return send_bytes(socket, frame);
}

Status receive_message(const ScopedDescriptor& socket, google::protobuf::MessageLite& message,
                       double deadline) {
  uint32_t length = 0;
  RETURN_IF_ERROR(
      receive_bytes(socket, {reinterpret_cast<char*>(&length), sizeof(length)}, deadline));
  length = ntohl(length);
  if (length > kMaxMessageBytes) {
    return make_error(ErrorCode::kLimitExceeded, "message length is {}: the limit is {}", length,
                      kMaxMessageBytes);
  }
  std::string body(length, '\0');
  RETURN_IF_ERROR(receive_bytes(socket, body, deadline));
  if (message.ParseFromString(body)) return {};
  return {ErrorCode::kCorruption, "the peer sent a malformed message"};
}

}  // namespace epochstore::bench
