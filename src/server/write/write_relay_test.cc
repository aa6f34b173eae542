#include "server_fixture/server_fixture.h"

namespace epochstore::server {
namespace {

using namespace std::chrono_literals;

class WriteRelayTest : public ServerFixture {
 protected:
  using BatchIndexes = std::map<uint32_t, std::vector<uint32_t>>;  // By server.

  static wire::Message make_relayed_write(const BatchIndexes& relays) {
    wire::Message request = make_write();
    for (const auto& [server, indexes] : relays) {
      wire::Relay& relay = *request.mutable_write()->add_relays();
      relay.set_server(server);
      relay.mutable_batch_indexes()->Add(indexes.begin(), indexes.end());
    }
    return request;
  }

  // Sends `payload` to server 0, and returns what the other servers acknowledged.
  BatchIndexes relay_batches(const BatchIndexes& relays, BufferList payload) {
    const Response response = call_server(0, make_relayed_write(relays), std::move(payload));
    BatchIndexes acknowledged;
    for (const wire::Relay& relay : response->message.write_response().acknowledged_relays()) {
      acknowledged[relay.server()] = {relay.batch_indexes().begin(), relay.batch_indexes().end()};
    }
    return acknowledged;
  }
};

TEST_F(WriteRelayTest, EveryMemberHoldsRelayedBatchesOfAnySize) {
  for (const size_t value_bytes : {10, 1'000'000}) {
    const BatchIndexes relays = {{1, {0}}, {2, {0}}};
    EXPECT_EQ(relay_batches(relays, {make_put(1, "key", std::string(value_bytes, 'x')).bytes}),
              relays);
  }
  seal_epoch(1);
  for (const uint32_t server : kMembers) EXPECT_TRUE(wait_for_certificate(server, 1));
}

TEST_F(WriteRelayTest, OmitsSilentPeersAndRefusedBatches) {
  const BufferList payload = {make_put(1, "key", "1").bytes, make_put(2, "key", "2").bytes};
  coordinator.lagging_servers = {0};
  seal_epoch(1);
  get_node(2).pause();
  EXPECT_EQ(relay_batches({{1, {0, 1}}, {2, {0, 1}}}, payload), (BatchIndexes{{1, {1}}}));
}

TEST_F(WriteRelayTest, OmitsAPeerWhoseDiskLags) {
  auto& disk_options = get_node(2).get_disk().get_options();
  disk_options.min_latency = disk_options.max_latency = 1h;
  // It exceeds the write budget but fills no segment, so the first write is acknowledged at once.
  const std::string value(200'000, 'x');
  write_to_servers({2}, make_put(1, "fills the write budget", value));
  simulation.run_for(200ms);
  const Batch batch = make_put(1, "key", value);
  EXPECT_EQ(relay_batches({{1, {0}}, {2, {0}}}, {batch.bytes}), (BatchIndexes{{1, {0}}}));
}

TEST_F(WriteRelayTest, RelaysNothingThatTheCredentialMayNotWrite) {
  client_principal = {Access::kReadWrite, ContainerId(2), 5};
  EXPECT_EQ(relay_batches({{1, {0}}}, {make_put(1, "key", "value").bytes}), BatchIndexes());
  EXPECT_EQ(get_metric(1, "client_write_bytes_total"), 0);
}

TEST_F(WriteRelayTest, RelaysOnlyToOtherMembers) {
  const Batch batch = make_put(1, "key", "value");
  EXPECT_EQ(relay_batches({{0, {0}}, {3, {0}}, {99, {0}}}, {batch.bytes}), BatchIndexes());
  EXPECT_EQ(get_metric(0, "relayed_bytes_total"), 0);
}

TEST_F(WriteRelayTest, RefusesInvalidIndexes) {
  const Batch batch = make_put(1, "key", "value");
  for (const std::vector<uint32_t>& indexes : {std::vector<uint32_t>{}, {1}, {0, 0}}) {
    EXPECT_EQ(call_server(0, make_relayed_write({{1, indexes}}), {batch.bytes}).status().code(),
              ErrorCode::kInvalidArgument);
  }
}

}  // namespace
}  // namespace epochstore::server
