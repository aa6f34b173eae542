#include "client/agent/local_socket.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>

#include "common/error.h"

namespace epochstore::client {
namespace {

struct AbstractAddress {
  explicit AbstractAddress(std::string_view name)
      : size(static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + 1 + name.size())) {
    EPOCHSTORE_CHECK(size <= sizeof address);
    name.copy(address.sun_path + 1, name.size());
  }
  const sockaddr* get_sockaddr() const { return reinterpret_cast<const sockaddr*>(&address); }

  sockaddr_un address{.sun_family = AF_UNIX};
  socklen_t size;
};

ScopedDescriptor create_socket() {
  return ScopedDescriptor(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

}  // namespace

Result<ScopedDescriptor> listen_on_local_socket(std::string_view name) {
  const AbstractAddress address(name);
  ScopedDescriptor socket = create_socket();
  if (socket.is_open() && ::bind(socket.get(), address.get_sockaddr(), address.size) == 0 &&
      ::listen(socket.get(), std::numeric_limits<uint16_t>::max()) == 0) {
    return socket;
  }
  if (errno == EADDRINUSE) return make_error(ErrorCode::kAlreadyExists, "@{} is in use", name);
  return make_system_error(errno, "listen on a local socket");
}

Result<ScopedDescriptor> connect_to_local_socket(std::string_view name) {
  const AbstractAddress address(name);
  ScopedDescriptor socket = create_socket();
  if (!socket.is_open() || ::connect(socket.get(), address.get_sockaddr(), address.size) != 0) {
    if (errno == ECONNREFUSED) return make_error(ErrorCode::kNotFound, "@{} has no listener", name);
    return make_system_error(errno, "connect to a local socket");
  }
  RETURN_IF_ERROR(authenticate_peer(socket.get()));
  return socket;
}

Result<pid_t> authenticate_peer(int socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) {
    return make_system_error(errno, "get the peer of a local socket");
  }
  if (peer.uid == ::geteuid()) return peer.pid;
  return make_error(ErrorCode::kPermissionDenied, "the local socket's peer has uid {}", peer.uid);
}

}  // namespace epochstore::client
