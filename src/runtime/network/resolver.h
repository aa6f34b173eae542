#pragma once

#include <sys/socket.h>

#include <array>
#include <atomic>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "runtime/event_loop.h"
#include "runtime/thread_pool.h"

namespace epochstore {

struct SocketAddress {
  const sockaddr* get_sockaddr() const { return reinterpret_cast<const sockaddr*>(&storage); }
  std::array<uint8_t, 16> get_ip_address() const;  // IPv6, or IPv4-mapped.
  bool is_loopback() const;

  sockaddr_storage storage{};
  socklen_t size = 0;
};

using SocketAddresses = std::vector<SocketAddress>;

// Returns at least one socket address for "host:port", IPv4 first. Blocks during the lookup.
Result<SocketAddresses> resolve_address(const std::string& address);

// Resolves host names off the event loop. The servers of one host share one lookup, and only a
// host's first lookup delays a connection: an expired result is used while it is refreshed.
class Resolver {
 public:
  explicit Resolver(EventLoop& loop) : loop_(loop) {}
  // Waits only for the lookups that have begun.
  ~Resolver() { is_stopping_ = true; }

  // `on_result` gets the socket addresses in the order in which to try them. It runs at once if
  // they are known.
  void resolve_address(const std::string& address, Callback<Result<SocketAddresses>> on_result);
  // Makes `reached` the first choice for the host of `address`.
  void record_connection(const std::string& address, const SocketAddress& reached);

 private:
  struct Host {
    Result<SocketAddresses> addresses = Status(ErrorCode::kUnavailable, "");  // With port 0.
    Time expiry_time;
    bool is_lookup_running = false;
    bool has_connected = false;
    std::vector<Callback<>> waiters;
  };

  void start_lookup(const std::string& name, Host& host);
  static void prefer_address(Host& host, const SocketAddress& reached);

  EventLoop& loop_;
  std::map<std::string, Host> hosts_;
  std::atomic<bool> is_stopping_ = false;
  ThreadPool threads_{16};
};

}  // namespace epochstore
