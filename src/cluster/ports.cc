#include "cluster/ports.h"

#include <netdb.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <fstream>
#include <future>
#include <optional>
#include <random>

#include "common/error.h"

namespace epochstore::cluster {
namespace {

namespace fs = std::filesystem;

constexpr int kBlockPortCount = 16;
constexpr int kFirstPort = 10'000;  // Most well-known services listen below this.

// The result is closed if the port is in use.
ScopedDescriptor bind_loopback(int socket_type, int port) {
  ScopedDescriptor socket(::socket(AF_INET, socket_type | SOCK_CLOEXEC, 0));
  // Like a node's listener, a TCP probe ignores connections in TIME_WAIT.
  const int reuse_address = socket_type == SOCK_STREAM ? 1 : 0;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &reuse_address, sizeof(reuse_address));
  const sockaddr_in address{.sin_family = AF_INET,
                            .sin_port = htons(static_cast<uint16_t>(port)),
                            .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return ScopedDescriptor();
  }
  return socket;
}

// The links from a block's first port to its cluster's config. Ports belong to the host, so the
// path does not depend on TMPDIR. If the directory is not the user's own, no block is marked.
class BlockMarks {
 public:
  BlockMarks() {
    const fs::path directory = fmt::format("/tmp/epochstore-ports-{}", ::geteuid());
    ::mkdir(directory.c_str(), S_IRWXU);
    struct stat status{};
    if (::lstat(directory.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
        status.st_uid == ::geteuid()) {
      directory_ = directory;
    }
  }

  bool is_marked(int first_port) const {
    std::error_code error;
    return directory_ && fs::exists(*directory_ / std::to_string(first_port), error);
  }

  // The caller holds the block's UDP port, so no other process changes this link meanwhile.
  void mark_block(int first_port, const fs::path& config_path) const {
    if (!directory_) return;
    const fs::path link = *directory_ / std::to_string(first_port);
    std::error_code error;
    fs::remove(link, error);
    fs::create_symlink(config_path, link, error);
  }

 private:
  std::optional<fs::path> directory_;
};

// Returns each block's first port. The random order makes it unlikely that a new cluster takes the
// ports of another user's stopped one. Ephemeral blocks come last, for hosts whose range covers
// everything.
std::vector<int> list_candidate_blocks() {
  int first_ephemeral_port = 32768;
  int last_ephemeral_port = 60999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port >>
      last_ephemeral_port;
  std::vector<int> blocks;
  for (int port = kFirstPort; port + kBlockPortCount <= UINT16_MAX; port += kBlockPortCount) {
    blocks.push_back(port);
  }
  std::ranges::shuffle(blocks, std::mt19937(std::random_device()()));
  std::ranges::partition(blocks, [&](int port) {
    return port + kBlockPortCount <= first_ephemeral_port || port > last_ephemeral_port;
  });
  return blocks;
}

bool is_block_free(int first_port, const std::set<uint16_t>& excluded_ports) {
  for (int port = first_port; port < first_port + kBlockPortCount; ++port) {
    if (excluded_ports.contains(static_cast<uint16_t>(port))) return false;
    if (!bind_loopback(SOCK_STREAM, port).is_open()) return false;
  }
  return true;
}

Result<bool> check_local_host(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* addresses = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &addresses); error != 0) {
    return make_error(ErrorCode::kUnavailable, "the lookup of host {:?} failed: {}", host,
                      ::gai_strerror(error));
  }
  bool is_local = false;
  for (const addrinfo* entry = addresses; entry != nullptr && !is_local; entry = entry->ai_next) {
    const ScopedDescriptor socket(::socket(entry->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    is_local = ::bind(socket.get(), entry->ai_addr, entry->ai_addrlen) == 0;
  }
  ::freeaddrinfo(addresses);
  return is_local;
}

}  // namespace

Result<std::vector<uint16_t>> PortAllocator::allocate_ports(
    size_t port_count, const std::set<uint16_t>& excluded_ports) {
  std::vector<uint16_t> ports;
  const BlockMarks marks;
  const std::vector<int> blocks = list_candidate_blocks();
  for (const bool accepts_marked_blocks : {false, true}) {
    for (const int first_port : blocks) {
      if (ports.size() >= port_count) break;
      ScopedDescriptor reservation = bind_loopback(SOCK_DGRAM, first_port);
      if (!reservation.is_open() || !is_block_free(first_port, excluded_ports)) continue;
      if (!accepts_marked_blocks && marks.is_marked(first_port)) continue;
      reservations_.push_back(std::move(reservation));
      marks.mark_block(first_port, config_path_);
      for (int offset = 0; offset < kBlockPortCount; ++offset) {
        ports.push_back(static_cast<uint16_t>(first_port + offset));
      }
    }
  }
  if (ports.size() < port_count) {
    return make_error(ErrorCode::kLimitExceeded, "{} loopback ports are needed, but {} are free",
                      port_count, ports.size());
  }
  ports.resize(port_count);
  return ports;
}

bool is_local_host(const std::string& host) {
  const Result<bool> is_local = check_local_host(host);
  return is_local.is_ok() && *is_local;
}

std::map<std::string, Result<bool>> check_local_hosts(const std::set<std::string>& hosts) {
  constexpr size_t kMaxThreadCount = 256;
  std::vector<std::pair<std::string, Result<bool>>> results;
  results.reserve(hosts.size());
  for (const std::string& host : hosts) results.emplace_back(host, false);
  std::atomic<size_t> next_index = 0;
  const auto check_remaining_hosts = [&] {
    for (size_t index = next_index++; index < results.size(); index = next_index++) {
      results[index].second = check_local_host(results[index].first);
    }
  };
  std::vector<std::future<void>> workers;
  for (size_t count = 1; count < std::min(hosts.size(), kMaxThreadCount); ++count) {
    // A process that has reached its thread limit defers the call instead of failing.
    workers.push_back(
        std::async(std::launch::async | std::launch::deferred, check_remaining_hosts));
  }
  check_remaining_hosts();
  workers.clear();
  return {results.begin(), results.end()};
}

}  // namespace epochstore::cluster
