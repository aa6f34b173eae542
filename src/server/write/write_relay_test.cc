
#include "protocol/coding/test_batches.h"
#include "protocol/group_layout.h"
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
  BatchIndexes relay_batches(const BatchIndexes& relays, BufferList payload,
                             uint32_t forwarded_batch_count = 0) {
    wire::Message request = make_relayed_write(relays);
    request.mutable_write()->set_forwarded_batch_count(forwarded_batch_count);
    const Response response = call_server(0, std::move(request), std::move(payload));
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

// Each server has its id as its slot in the group kCodedGroup.
class CodedWriteTest : public WriteRelayTest {
 protected:
  static constexpr GroupId kCodedGroup{kGroupCount};

  CodedWriteTest() {
    wire::ClusterMap& map = *coordinator.state.mutable_map();
    map.set_version(map.version() + 1);
    *map.add_added_layouts() = encode_layout({kCodedGroup.value, 1, 2});
    wire::GroupEntry& group = *map.add_groups();
    for (uint32_t server = 0; server < kServerCount; ++server) {
      wire::Member& member = *group.add_members();
      member.set_server(server);
      member.set_slot(server);
      member.set_assignment(map.version());
    }
    publish_state();
  }

  static std::vector<Batch> make_slot_batches(uint32_t data_count = 2,
                                              GroupId group = kCodedGroup) {
    const std::string value(4000, 'x');
    const Record record{.kind = RecordKind::kPut, .object = kObject, .payload = value};
    return build_slot_batches({ContainerId(2), 1, group}, {&record, 1}, {data_count});
  }
};

TEST_F(CodedWriteTest, RefusesTheFragmentsOfAnotherSlotOrCode) {
  const std::vector<Batch> batches = make_slot_batches();
  EXPECT_EQ(write_batch(1, batches[2]).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(write_batch(1, make_slot_batches(4)[1]).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(write_batch(0, make_slot_batches(2, GroupId(0))[0]).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(write_batch(1, batches[1]).to_string(), "ok");
}

TEST_F(CodedWriteTest, ForwardsOtherSlotsIfTheCredentialMayWriteThem) {
  const std::vector<Batch> batches = make_slot_batches();
  const BufferList payload{batches[0].bytes, batches[1].bytes, batches[3].bytes};
  EXPECT_EQ(relay_batches({{1, {1}}, {2, {2}}, {3, {2}}}, payload, 2),
            (BatchIndexes{{1, {1}}, {3, {2}}}));
  EXPECT_EQ(get_metric(0, "refused_batches_total"), 0);
  client_principal = {Access::kReadWrite, ContainerId(3), 5};
  EXPECT_EQ(relay_batches({{2, {0}}}, {batches[2].bytes}, 1), BatchIndexes());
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
