#include <deque>

#include "protocol/timeouts.h"
#include "server/replication/transfer_requests.h"
#include "server_fixture/server_fixture.h"
#include "simulated_runtime/simulated_link.h"

namespace epochstore::server {
namespace {

using namespace std::chrono_literals;

// Server 2 has a limited link and misses epoch 1.
class PartStreamTest : public ServerFixture {
 protected:
  static constexpr size_t kValueBytes = 50'000;

  void write_missed_epoch(uint64_t link_bytes_per_second, EpochNumber epoch = 1) {
    settings.server_memory_bytes = Settings().server_memory_bytes;
    for (const uint32_t server : kMembers) crash_server(server);
    get_node(2).attach_link(std::make_shared<simulation::SimulatedLink>(simulation::LinkOptions{
        link_bytes_per_second, link_bytes_per_second * queue_delay_.count() / 1000}));
    for (const uint32_t server : kMembers) start_server(server);
    while (value_.size() < kValueBytes) append_fixed(value_, simulation.get_random().generate());
    for (uint32_t index = 0; index < 2 * link_bytes_per_second / kValueBytes; ++index) {
      write_to_servers({0, 1}, make_put(epoch, std::to_string(index), value_));
    }
  }

  // Uses all the credit that server 2 grants.
  Task<> write_continuously() {
    const auto channel = connect_client(2);
    const Batch batch = make_put(9, "key", value_);
    while (true) {
      wire::Message request;
      request.mutable_write_credit()->set_byte_count(batch.bytes.size());
      const Response grant = co_await start_call(*channel, request);
      request.mutable_write()->set_grant_id(grant->message.write_credit_response().grant_id());
      EXPECT_TRUE((co_await start_call(*channel, request, {batch.bytes})).is_ok());
    }
  }

  // Returns the fraction of the link's rate at which server 2 receives epoch 1.
  double measure_link_share(size_t writer_count, absl::FunctionRef<bool()> wait_for_epoch) {
    TaskScope writers;
    while (writers.get_task_count() < writer_count) writers.spawn(write_continuously());
    simulation.run_for(1s);
    const Time start_time = get_node(2).get_time();
    EXPECT_TRUE(wait_for_epoch());
    const double share = 2.0s / (get_node(2).get_time() - start_time);
    RecordProperty("link_share", std::to_string(share));
    EXPECT_EQ(get_metric(2, "peer_call_timeouts_total"), 0);
    return share;
  }

  // Server 2 learns of the commit without its digest, so it cannot fetch the batches.
  void commit_for_transfer(EpochNumber epoch) {
    coordinator.lagging_servers = {2};
    commit_epoch(epoch);
    EXPECT_TRUE(wait_for_install(0, epoch) && wait_for_install(1, epoch));
    coordinator.lagging_servers.clear();
    drop_digests();
  }

  bool transfer_epoch() {
    commit_for_transfer(1);
    return wait_for_install(2, 1);
  }

  bool repair_epoch() {
    seal_epoch(1);
    order_repair(0, {0, 1}, 1);
    return wait_for_certificate(2, 1);
  }

  std::string value_;
  std::chrono::milliseconds queue_delay_ = 1s;
};

TEST_F(PartStreamTest, TransferFillsAnIdleLink) {
  write_missed_epoch(25'000'000);
  EXPECT_GT(measure_link_share(0, [&] { return transfer_epoch(); }), 0.8);
  EXPECT_TRUE(read_value(2, 1, "7") == value_);
}

TEST_F(PartStreamTest, RepairFillsAnIdleLink) {
  write_missed_epoch(25'000'000);
  EXPECT_GT(measure_link_share(0, [&] { return repair_epoch(); }), 0.8);
}

TEST_F(PartStreamTest, FetchOfACommitFillsAnIdleLink) {
  write_missed_epoch(25'000'000);
  const auto fetch_commit = [&] {
    commit_epoch(1);
    return wait_for_install(2, 1);
  };
  EXPECT_GT(measure_link_share(0, fetch_commit), 0.8);
  EXPECT_EQ(get_metric(2, "transferred_bytes_total"), 0);
}

TEST_F(PartStreamTest, TransferKeepsASmallShareOfASaturatedLink) {
  write_missed_epoch(12'500'000);
  const double share = measure_link_share(32, [&] { return transfer_epoch(); });
  EXPECT_GT(share, 0.08);
  EXPECT_LT(share, 0.25);
}

// Such a target keeps three requests pending, and is_preparing_part does not extend their timeout.
TEST_F(PartStreamTest, SaturatedSourceAnswersATargetOfProtocolVersion8WithinItsTimeout) {
  write_missed_epoch(2'000'000);
  for (uint32_t index = 0; index < 300; ++index) {
    write_to_servers({0, 1}, make_put(1, fmt::format("extra-{}", index), value_));
  }
  ASSERT_TRUE(transfer_epoch());
  coordinator.state.add_slow_servers(2);
  publish_state();
  TaskScope writers;
  while (writers.get_task_count() < 256) writers.spawn(write_continuously());
  simulation.run_for(1s);

  const auto channel = connect_client(2);
  wire::Message request;
  request.mutable_open_transfer()->set_container(kContainer.value);
  const Response opened = simulation.run_task(start_call(*channel, request));
  const uint64_t transfer_id = opened->message.open_transfer_response().transfer_id();
  std::deque<std::pair<Time, Completion<Response>>> calls;
  for (uint64_t part_index = 0; part_index < 7; ++part_index) {
    calls.emplace_back(get_node(2).get_time(),
                       start_call(*channel, make_part_request(transfer_id, part_index)));
    if (calls.size() < 3) continue;
    ASSERT_TRUE(simulation.run_task(std::move(calls.front().second)).is_ok());
    EXPECT_LT((get_node(2).get_time() - calls.front().first) / 1.0s,
              Timeouts(settings).peer_call / 1.0s);
    calls.pop_front();
  }
}

TEST_F(PartStreamTest, RepairKeepsALargeShareOfASaturatedLink) {
  write_missed_epoch(12'500'000);
  EXPECT_GT(measure_link_share(32, [&] { return repair_epoch(); }), 0.25);
}

TEST_F(PartStreamTest, TransferThatBlocksACommitKeepsALargeShareOfASaturatedLink) {
  write_missed_epoch(25'000'000);
  const auto transfer_before_commit = [&] {
    coordinator.state.add_suspected_servers(1);
    commit_for_transfer(1);
    seal_epoch(2);
    return wait_for_install(2, 1);
  };
  EXPECT_GT(measure_link_share(32, transfer_before_commit), 0.25);
}

TEST_F(PartStreamTest, LongSealRaisesTheShareOfATransferOnlyIfItsGroupIsAwaited) {
  write_missed_epoch(25'000'000);
  const auto transfer_during_seal = [&] {
    commit_for_transfer(1);
    seal_epoch(2);
    simulation.run_for(3s);
    EXPECT_LT(get_metric(2, "transferred_bytes_total"), 0.15 * 3 * 25e6);
    get_container().mutable_seals(0)->add_awaited_groups(0);
    seal_epoch(3);
    return wait_for_install(2, 1);
  };
  EXPECT_GT(measure_link_share(32, transfer_during_seal), 0.2);
}

TEST_F(PartStreamTest, ReplicaThatIsBehindAfterTwoTransfersGetsALargeShare) {
  write_missed_epoch(25'000'000, /*epoch=*/3);
  for (uint32_t index = 0; index < 20; ++index) {
    write_to_servers({0, 1}, make_put(1 + index % 2, fmt::format("early-{}", index), value_));
  }
  // Each transfer misses the epoch that commits while it runs.
  const auto transfer_during_commits = [&] {
    commit_for_transfer(1);
    for (const EpochNumber epoch : {1, 2}) {
      const double initial_bytes = get_metric(2, "transferred_bytes_total");
      EXPECT_TRUE(simulation.run_until(
          [&] { return get_metric(2, "transferred_bytes_total") > initial_bytes; }, 5s));
      commit_for_transfer(epoch + 1);
      EXPECT_TRUE(simulation.run_until(
          [&] {
            return get_metric(2, "full_transfers_total") +
                       get_metric(2, "incremental_transfers_total") ==
                   static_cast<double>(epoch);
          },
          5s));
    }
    return wait_for_install(2, 3);
  };
  EXPECT_GT(measure_link_share(32, transfer_during_commits), 0.25);
}

// Each value takes longer than a peer call's timeout, and cannot be divided into parts.
class LargeValueTest : public PartStreamTest {
 protected:
  static constexpr size_t kLargeValueBytes = 8 << 20;

  void SetUp() override {
    settings.lag_timeout = 1s;
    queue_delay_ = 100ms;  // A longer queue delays a retransmission beyond suspect_timeout.
    write_missed_epoch(/*link_bytes_per_second=*/1'000'000);
    while (value_.size() < kLargeValueBytes)
      append_fixed(value_, simulation.get_random().generate());
    for (const char* const key : {"a", "b"}) write_to_servers({0, 1}, make_put(1, key, value_));
  }

  void expect_one_copy() {
    const auto count_received_bytes = [&] {
      return get_metric(2, "transferred_bytes_total") + get_metric(2, "repaired_bytes_total");
    };
    EXPECT_TRUE(
        simulation.run_until([&] { return count_received_bytes() > 2 * kLargeValueBytes; }, 60s));
    EXPECT_TRUE(wait_for_install(2, 1));
    EXPECT_LT(count_received_bytes(), 3 * kLargeValueBytes);
    EXPECT_EQ(get_metric(2, "peer_call_timeouts_total"), 0);
  }
};

TEST_F(LargeValueTest, TransferOutlastsThePeerCallTimeout) {
  commit_for_transfer(1);
  expect_one_copy();
}

TEST_F(LargeValueTest, FetchOfACommitOutlastsTheLagTimeout) {
  commit_epoch(1);
  expect_one_copy();
}

TEST_F(PartStreamTest, RepairListsThePresentBatchesInPages) {
  for (uint32_t index = 0; index < 200; ++index) {
    write_to_servers(index % 2 == 0 ? kMembers : ServerList{0, 1},
                     make_put(1, std::to_string(index), "value"));
  }
  ASSERT_TRUE(repair_epoch());
  EXPECT_EQ(get_metric(2, "repaired_batches_total"), 100);
  EXPECT_GT(get_metric(2, "repair_continuation_pages_total"), 10);
}

}  // namespace
}  // namespace epochstore::server
