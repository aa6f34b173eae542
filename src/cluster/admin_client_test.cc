#include "cluster/admin_client.h"

#include <gmock/gmock.h>

#include "cluster/ports.h"

namespace epochstore::cluster {
namespace {

// The nodes exceed two batches. Their runtime never runs, so none of them answers.
TEST(AdminClientTest, EveryCallToManySilentNodesGetsItsOwnTimeoutError) {
  Config config = generate_config(testing::TempDir());
  const auto runtime = *SystemRuntime::create({.credentials = config.credentials});
  std::vector<std::unique_ptr<Listener>> listeners;
  std::vector<NodeCall> calls;
  PortAllocator allocator(config.path);
  const std::vector<uint16_t> ports = *allocator.allocate_ports(150);
  for (const uint16_t port : ports) {
    const std::string address = "127.0.0.1:" + std::to_string(port);
    listeners.push_back(*runtime->get_network().listen(address, [](auto /*connection*/) {}));
    calls.push_back({address});
  }
  calls.push_back(calls.front());
  config.coordinators.push_back({calls.front().address});
  const auto client = *AdminClient::create(config, /*loader=*/nullptr);
  const auto results = client->call_nodes(calls, std::chrono::milliseconds(100));
  ASSERT_EQ(results.size(), calls.size());
  for (size_t index = 0; index < calls.size(); ++index) {
    EXPECT_THAT(results[index].status().message(),
                testing::HasSubstr(calls[index].address + " did not answer within 0.1 s"));
  }
}

}  // namespace
}  // namespace epochstore::cluster
