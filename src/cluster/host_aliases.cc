#include "cluster/host_aliases.h"

#include <arpa/inet.h>
#include <ifaddrs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <climits>
#include <map>
#include <set>

#include "config/spelling.h"
#include "runtime/network/address.h"

namespace epochstore::cluster {
namespace {

// While the name service is down, each lookup takes seconds, and the server still has to start.
constexpr auto kLookupTimeout = std::chrono::seconds(10);

bool is_loopback_address(const std::string& address) {
  return address.starts_with("127.") || address == "::1";
}

std::set<std::string> list_interface_addresses() {
  ifaddrs* interfaces = nullptr;
  if (::getifaddrs(&interfaces) != 0) return {};
  std::set<std::string> addresses;
  for (const ifaddrs* entry = interfaces; entry != nullptr; entry = entry->ifa_next) {
    const sockaddr* address = entry->ifa_addr;
    std::array<char, INET6_ADDRSTRLEN> text{};
    if (address != nullptr && address->sa_family == AF_INET) {
      ::inet_ntop(AF_INET, &reinterpret_cast<const sockaddr_in*>(address)->sin_addr, text.data(),
                  text.size());
    } else if (address != nullptr && address->sa_family == AF_INET6) {
      ::inet_ntop(AF_INET6, &reinterpret_cast<const sockaddr_in6*>(address)->sin6_addr, text.data(),
                  text.size());
    }
    if (!is_loopback_address(text.data())) addresses.emplace(text.data());
  }
  ::freeifaddrs(interfaces);
  return addresses;
}

std::string get_host(const NodeConfig& server) { return split_address(server.address)->host; }

bool has_default_domain(const NodeConfig& server) {
  return is_same_host(server.failure_domain, get_host(server));
}

}  // namespace

bool is_own_host(const std::string& host) {
  // Debian resolves a machine's own name to a loopback address.
  std::array<char, HOST_NAME_MAX + 1> own_name{};
  ::gethostname(own_name.data(), own_name.size() - 1);
  const bool has_own_name = is_same_host(host, own_name.data());
  const std::set<std::string> own_addresses = list_interface_addresses();
  return std::ranges::any_of(resolve_host(host), [&](const std::string& address) {
    return own_addresses.contains(address) || (has_own_name && is_loopback_address(address));
  });
}

const NodeConfig& find_domain_source(const std::vector<NodeConfig>& servers, size_t index,
                                     const std::function<bool(const std::string&)>& is_own) {
  const NodeConfig& own_server = servers[index];
  if (!has_default_domain(own_server) || !is_own(get_host(own_server))) return own_server;
  const auto deadline = std::chrono::steady_clock::now() + kLookupTimeout;
  std::map<std::string, bool> verdicts{{get_host(own_server), true}};
  const NodeConfig* first_server = nullptr;
  bool has_other_machine = false;
  for (const NodeConfig& server : servers) {
    // A removed server's default domain stays in use, since its aliases have adopted it.
    if (server.is_removed && !has_default_domain(server)) continue;
    const auto [verdict, is_new] = verdicts.try_emplace(get_host(server));
    if (is_new && std::chrono::steady_clock::now() < deadline)
      verdict->second = is_own(verdict->first);
    has_other_machine |= !verdict->second;
    if (!verdict->second) continue;
    if (!has_default_domain(server)) return server;
    if (first_server == nullptr) first_server = &server;
  }
  return has_other_machine ? *first_server : own_server;
}

}  // namespace epochstore::cluster
