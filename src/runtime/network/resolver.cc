#include "runtime/network/resolver.h"

#include <netdb.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstring>

#include "common/error.h"
#include "runtime/network/address.h"

namespace epochstore {
namespace {

constexpr auto kAddressCacheDuration = std::chrono::seconds(10);

void set_port(SocketAddress& address, uint16_t port) {
  static_assert(offsetof(sockaddr_in, sin_port) == offsetof(sockaddr_in6, sin6_port));
  reinterpret_cast<sockaddr_in&>(address.storage).sin_port = htons(port);
}

Result<SocketAddresses> add_port(Result<SocketAddresses> addresses, uint16_t port) {
  RETURN_IF_ERROR(addresses);
  for (SocketAddress& address : *addresses) set_port(address, port);
  return addresses;
}

Result<SocketAddresses> look_up_host(const std::string& host, int flags) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &results)) {
    return make_error(ErrorCode::kUnavailable, "resolve {:?}: {}", host, gai_strerror(error));
  }
  SocketAddresses addresses;
  // Listeners and clients agree on this order, and a node that listens on 0.0.0.0 has no IPv6.
  for (const int family : {AF_INET, AF_INET6}) {
    for (const addrinfo* result = results; result != nullptr; result = result->ai_next) {
      if (result->ai_family != family) continue;
      addresses.push_back({.size = result->ai_addrlen});
      std::memcpy(&addresses.back().storage, result->ai_addr, result->ai_addrlen);
    }
  }
  freeaddrinfo(results);
  return addresses;
}

}  // namespace

std::array<uint8_t, 16> SocketAddress::get_ip_address() const {
  std::array<uint8_t, 16> bytes{};
  if (storage.ss_family == AF_INET6) {
    std::memcpy(bytes.data(), &reinterpret_cast<const sockaddr_in6&>(storage).sin6_addr, 16);
  } else if (storage.ss_family == AF_INET) {
    bytes[10] = bytes[11] = 0xff;
    std::memcpy(&bytes[12], &reinterpret_cast<const sockaddr_in&>(storage).sin_addr, 4);
  }
  return bytes;
}

bool SocketAddress::is_loopback() const {
  if (storage.ss_family == AF_INET) {
    const in_addr address = reinterpret_cast<const sockaddr_in&>(storage).sin_addr;
    return ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  const in6_addr& address = reinterpret_cast<const sockaddr_in6&>(storage).sin6_addr;
  return storage.ss_family == AF_INET6 &&
         (IN6_IS_ADDR_LOOPBACK(&address) ||
          (IN6_IS_ADDR_V4MAPPED(&address) && address.s6_addr[12] == IN_LOOPBACKNET));
}

Result<SocketAddresses> resolve_address(const std::string& address) {
  const Result<HostAndPort> parts = split_address(address);
  RETURN_IF_ERROR(parts);
  return add_port(look_up_host(parts->host, 0), parts->port);
}

void Resolver::resolve_address(const std::string& address,
                               Callback<Result<SocketAddresses>> on_result) {
  const Result<HostAndPort> parts = split_address(address);
  if (!parts.is_ok()) return on_result(parts.status());
  const auto [position, is_new] = hosts_.try_emplace(parts->host);
  Host& host = position->second;
  if (is_new) {
    host.addresses = look_up_host(parts->host, AI_NUMERICHOST);
    if (host.addresses.is_ok()) host.expiry_time = Time::max();
  }
  if (!host.is_lookup_running && std::chrono::steady_clock::now() >= host.expiry_time) {
    start_lookup(parts->host, host);
  }
  if (host.addresses.is_ok()) return on_result(add_port(host.addresses, parts->port));
  host.waiters.emplace_back(
      [&host, port = parts->port, on_result = std::move(on_result)]() mutable {
        on_result(add_port(host.addresses, port));
      });
}

void Resolver::record_connection(const std::string& address, const SocketAddress& reached) {
  prefer_address(hosts_.at(split_address(address)->host), reached);
}

void Resolver::prefer_address(Host& host, const SocketAddress& reached) {
  SocketAddress preferred = reached;
  set_port(preferred, 0);
  host.has_connected = true;
  std::ranges::partition(*host.addresses, [&](const SocketAddress& candidate) {
    return std::memcmp(&candidate.storage, &preferred.storage, preferred.size) == 0;
  });
}

void Resolver::start_lookup(const std::string& name, Host& host) {
  host.is_lookup_running = true;
  threads_.submit_job([this, name, &host] {
    if (is_stopping_) return;
    loop_.post([&host, addresses = look_up_host(name, 0)] {
      host.is_lookup_running = false;
      if (addresses.is_ok()) {
        host.expiry_time = std::chrono::steady_clock::now() + kAddressCacheDuration;
        const Result<SocketAddresses> previous = std::exchange(host.addresses, addresses);
        if (host.has_connected) prefer_address(host, previous->front());
      } else if (!host.addresses.is_ok()) {  // Known addresses outlast a name server's outage.
        host.addresses = addresses;
      }
      for (Callback<>& waiter : std::exchange(host.waiters, {})) waiter();
    });
  });
}

}  // namespace epochstore
