// How a client interprets the slow servers of a leader of either protocol version.
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include "client/session/cluster_monitor.h"
#include "common/hash.h"
#include "protocol/packed_map.h"
#include "simulated_runtime/simulation.h"

namespace epochstore::client {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

// Answers every request with `response`.
class FakeLeader final : public CoordinatorTransport {
 public:
  FakeLeader(Runtime& runtime, const wire::Message& response)
      : runtime_(runtime), response_(response) {}

  CallId call(wire::Message /*request*/, std::optional<Duration> /*unreachable_timeout*/,
              Callback<Response> on_response) override {
    timers_.push_back(
        runtime_.start_timer(1ms, [this, on_response = std::move(on_response)]() mutable {
          on_response(Envelope{.message = response_});
        }));
    return timers_.size();
  }
  void cancel_call(CallId id) override { timers_.at(id - 1).reset(); }

 private:
  Runtime& runtime_;
  const wire::Message& response_;
  std::vector<std::unique_ptr<Timer>> timers_;
};

// Each group has all of four servers, except the one whose id equals its own.
class SkipPlanTest : public testing::Test {
 protected:
  static constexpr uint32_t kServerCount = 4;

  SkipPlanTest() {
    wire::ClusterMap map;
    map.set_version(1);
    for (uint32_t group = 0; group < kServerCount; ++group) {
      map.add_servers();
      wire::GroupEntry& entry = *map.add_groups();
      for (uint32_t server = 0; server < kServerCount; ++server) {
        if (server != group) entry.add_members()->set_server(server);
      }
    }
    EXPECT_EQ(monitor_.adopt_map(pack_map(map)).to_string(), "ok");
  }

  void receive_heartbeat(const std::string& text) {
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(
        text, response_.mutable_heartbeat_response()));
    monitor_.request_refresh();
    simulation_.run_for(2s);
  }

  std::vector<uint32_t> list_skippable_groups(uint32_t server) const {
    std::vector<uint32_t> groups;
    for (uint32_t group = 0; group < kServerCount; ++group) {
      if (group != server && monitor_.may_skip(ServerId(server), GroupId(group))) {
        groups.push_back(group);
      }
    }
    return groups;
  }

  simulation::Simulation simulation_{1};
  Runtime& runtime_ = simulation_.add_node("client");
  const Settings settings_{};
  const CoreOptions options_{};
  wire::Message response_;
  ClusterMonitor monitor_{runtime_,
                          settings_,
                          options_,
                          std::make_unique<FakeLeader>(runtime_, response_),
                          {.on_map_change = [] {}}};
};

TEST_F(SkipPlanTest, OrdersOfProtocolVersion8SelectTheFirstMember) {
  receive_heartbeat("slow_servers: [0, 1] skipped_servers: [0, 1, 2] skip_orders: [5, 7, 6]");
  EXPECT_THAT(list_skippable_groups(0), ElementsAre(1, 2, 3));
  EXPECT_THAT(list_skippable_groups(1), ElementsAre());
  EXPECT_THAT(list_skippable_groups(2), ElementsAre());  // It lacks batches, but is not slow.
  receive_heartbeat("slow_servers: [0, 1] skipped_servers: [0, 1] skip_orders: [5, 7]");
  EXPECT_THAT(list_skippable_groups(1), ElementsAre(0));
}

TEST_F(SkipPlanTest, EqualOrdersSelectTheSameMemberAsAClientOfProtocolVersion8) {
  receive_heartbeat("slow_servers: [0, 1] skipped_servers: [0, 1] skip_orders: [5, 5]");
  for (const uint32_t group : {2, 3}) {
    const uint64_t seed = uint64_t{group} << 32;
    const bool is_first_skipped = compute_hash64({}, seed) < compute_hash64({}, seed | 1);
    EXPECT_EQ(monitor_.may_skip(ServerId(0), GroupId(group)), is_first_skipped);
    EXPECT_EQ(monitor_.may_skip(ServerId(1), GroupId(group)), !is_first_skipped);
  }
}

TEST_F(SkipPlanTest, PlansTakePrecedenceOverOrders) {
  const std::string orders = "slow_servers: [0, 1] skipped_servers: [0, 1] skip_orders: [5, 7] ";
  receive_heartbeat(orders);
  receive_heartbeat(orders +
                    "slow_server_plans <server: 0 awaited_groups: 2> "
                    "slow_server_plans <server: 1 awaited_groups: 3>");
  EXPECT_THAT(list_skippable_groups(0), ElementsAre(1, 3));
  EXPECT_THAT(list_skippable_groups(1), ElementsAre(0, 2));
}

}  // namespace
}  // namespace epochstore::client
