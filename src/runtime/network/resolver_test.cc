#include "runtime/network/resolver.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>
#include <netinet/in.h>

#include <atomic>

#include "common/file.h"
#include "runtime/test_support.h"

namespace {

constexpr std::string_view kTestHost = "two-addresses.test";
std::atomic<int> test_host_lookup_count = 0;

}  // namespace

// Resolves kTestHost to 127.0.0.2 and 127.0.0.1, in this order.
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** results) {
  const auto look_up = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (host != kTestHost || (hints->ai_flags & AI_NUMERICHOST) != 0) {
    return look_up(host, service, hints, results);
  }
  ++test_host_lookup_count;
  const int error = look_up("127.0.0.2", service, hints, results);
  return error != 0 ? error : look_up("127.0.0.1", service, hints, &(*results)->ai_next);
}

namespace epochstore {
namespace {

// The parameter is the last byte of the address that listens. The other one drops packets if the
// second parameter is true, and otherwise refuses connections.
using TwoAddressTest = testing::TestWithParam<std::tuple<uint32_t, bool>>;

TEST_P(TwoAddressTest, ConnectionsShareOneLookupAndFindTheListeningAddress) {
  const auto [listening_byte, is_other_silent] = GetParam();
  test_host_lookup_count = 0;
  // The bound socket reserves the port, and shares it with the listeners.
  const ScopedDescriptor reservation(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in bound{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof bound;
  const int enabled = 1;
  ASSERT_EQ(setsockopt(reservation.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled), 0);
  ASSERT_EQ(bind(reservation.get(), reinterpret_cast<sockaddr*>(&bound), size), 0);
  ASSERT_EQ(getsockname(reservation.get(), reinterpret_cast<sockaddr*>(&bound), &size), 0);
  const uint16_t port = ntohs(bound.sin_port);

  // A listener with a full backlog drops further attempts.
  const ScopedDescriptor silent_listener(socket(AF_INET, SOCK_STREAM, 0));
  const ScopedDescriptor queued_client(socket(AF_INET, SOCK_STREAM, 0));
  if (is_other_silent) {
    bound.sin_addr.s_addr = htonl(INADDR_LOOPBACK + 2 - listening_byte);
    ASSERT_EQ(setsockopt(silent_listener.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled),
              0);
    ASSERT_EQ(bind(silent_listener.get(), reinterpret_cast<sockaddr*>(&bound), size), 0);
    ASSERT_EQ(listen(silent_listener.get(), /*backlog=*/0), 0);
    ASSERT_EQ(connect(queued_client.get(), reinterpret_cast<sockaddr*>(&bound), size), 0);
  }

  const auto runtime = *SystemRuntime::create({generate_cluster_credentials()});
  Network& network = runtime->get_network();
  size_t accepted_count = 0;
  const auto listener = network.listen(fmt::format("127.0.0.{}:{}", listening_byte, port),
                                       [&](auto) { ++accepted_count; });
  ASSERT_TRUE(listener.is_ok());
  std::vector<std::unique_ptr<Connection>> connections(8);
  for (auto& connection : connections) {
    connection = network.connect(fmt::format("{}:{}", kTestHost, port));
  }
  EXPECT_TRUE(run_until({runtime.get()}, [&] { return accepted_count == connections.size(); }));
  EXPECT_EQ(test_host_lookup_count, 1);
}

INSTANTIATE_TEST_SUITE_P(Resolver, TwoAddressTest,
                         testing::Combine(testing::Values(1U, 2U), testing::Bool()));

TEST(ResolverTest, RefusesAnAddressWithoutAValidPort) {
  for (const char* address : {"127.0.0.1", "127.0.0.1:", "127.0.0.1:70000", "127.0.0.1:1x"}) {
    EXPECT_EQ(resolve_address(address).status().code(), ErrorCode::kInvalidArgument) << address;
  }
}

}  // namespace
}  // namespace epochstore
