#include "server/context.h"
#include "server_fixture/server_fixture.h"

namespace epochstore::server {
namespace {

using namespace std::chrono_literals;

class WriteServiceTest : public ServerFixture {
 protected:
  static wire::Message make_credit_request(uint64_t byte_count) {
    wire::Message message;
    message.mutable_write_credit()->set_byte_count(byte_count);
    return message;
  }

  size_t get_budget_bytes() const { return Limits(settings).write_bytes; }
};

TEST_F(WriteServiceTest, RefusesCommittedAbortedAndSealedEpochs) {
  commit_put(2, "key", "value");
  EXPECT_EQ(write_batch(0, make_put(1, "key", "late")).code(), ErrorCode::kEpochClosed);
  // Group 1 has installed nothing, so only the directive closes the epoch there.
  EXPECT_EQ(write_batch(0, make_put(2, "key", "late", 1)).code(), ErrorCode::kEpochClosed);

  const Batch held_batch = make_put(5, "key", "held");
  write_to_servers({0}, held_batch);
  auto& aborted = *get_container().add_aborted_epochs();
  aborted.set_first(3);
  aborted.set_last(4);
  seal_epoch(5);
  EXPECT_EQ(write_batch(0, make_put(4, "key", "late")).code(), ErrorCode::kEpochAborted);
  EXPECT_EQ(write_batch(0, make_put(5, "key", "late")).code(), ErrorCode::kEpochClosed);
  EXPECT_TRUE(write_batch(0, held_batch).is_ok());
  EXPECT_TRUE(write_batch(0, make_put(6, "key", "next")).is_ok());
}

TEST_F(WriteServiceTest, AcceptsAContainerThatItHasNotHeardOfButNoDeletedOne) {
  const Batch batch = make_batch({.kind = RecordKind::kPut, .object = kObject, .key = "key"},
                                 {ContainerId(2), 1, GroupId(0)});
  EXPECT_TRUE(write_batch(0, batch).is_ok());
  coordinator.state.set_next_container(3);
  publish_state();
  EXPECT_EQ(write_batch(0, batch).code(), ErrorCode::kNotFound);
  EXPECT_EQ(get_metric(0, "dropped_replicas_total"), 1);
}

TEST_F(WriteServiceTest, GroupOfAnotherServerIsUnavailable) {
  EXPECT_EQ(write_batch(3, make_put(1, "key", "value")).code(), ErrorCode::kUnavailable);
  EXPECT_EQ(write_batch(0, make_put(1, "key", "value", 99)).code(), ErrorCode::kUnavailable);
}

TEST_F(WriteServiceTest, CorruptRequestStoresNothing) {
  const Batch batch = make_put(1, "key", "value");
  const Buffer flipped = Buffer::copy_from(batch.bytes.view());
  flipped.data()[flipped.size() - 1] ^= 1;
  for (const Buffer& invalid : {flipped, batch.bytes.slice(0, batch.bytes.size() - 1)}) {
    EXPECT_EQ(call_server(0, make_write(), {batch.bytes, invalid}).status().code(),
              ErrorCode::kCorruption);
  }
  seal_epoch(1);
  simulation.run_for(1s);
  EXPECT_FALSE(find_seal_report(0, 1).value().has_digest());
}

TEST_F(WriteServiceTest, FullDiskRefusesWritesAndServesReads) {
  commit_put(1, "key", "value");
  get_node(0).get_disk().get_options().capacity_bytes = get_node(0).get_disk().get_used_bytes();
  simulation.run_for(5s);
  EXPECT_EQ(write_batch(0, make_put(2, "key", "other")).code(), ErrorCode::kNoSpace);
  EXPECT_EQ(read_value(0, 1, "key"), "value");
}

TEST_F(WriteServiceTest, GracefulShutdownKeepsAcknowledgedBatches) {
  write_to_servers({0}, make_put(1, "key", "value"));
  EXPECT_TRUE(shut_down_server(0).is_ok());
  start_server(0);
  seal_epoch(1);
  EXPECT_TRUE(wait_for_certificate(0, 1));
}

TEST_F(WriteServiceTest, CreditIsFifoAndEndsWithItsConnection) {
  auto holder = connect_client(0);
  const size_t budget_bytes = get_budget_bytes();
  ASSERT_TRUE(
      simulation.run_task(start_call(*holder, make_credit_request(budget_bytes - 1))).is_ok());
  const auto waiter = connect_client(0);
  auto large_credit = start_call(*waiter, make_credit_request(budget_bytes / 2));
  auto small_credit = start_call(*waiter, make_credit_request(1));
  simulation.run_for(10ms);
  EXPECT_FALSE(large_credit.await_ready());
  EXPECT_FALSE(small_credit.await_ready());
  holder.reset();
  simulation.run_for(10ms);
  EXPECT_TRUE(large_credit.await_ready());
  EXPECT_TRUE(small_credit.await_ready());
  EXPECT_EQ(get_metric(0, "write_credit_expirations_total"), 0);
}

TEST_F(WriteServiceTest, ReturnedCreditAdmitsAWaiterAtOnce) {
  const auto holder = connect_client(0);
  const wire::Message request = make_credit_request(get_budget_bytes());
  ASSERT_TRUE(simulation.run_task(start_call(*holder, request)).is_ok());
  const auto waiter = connect_client(0);
  auto credit = start_call(*waiter, request);
  simulation.run_for(10ms);
  EXPECT_FALSE(credit.await_ready());
  wire::Message returned_credit;
  returned_credit.mutable_write_credit()->set_returned_byte_count(get_budget_bytes());
  EXPECT_TRUE(simulation.run_task(start_call(*holder, returned_credit)).is_ok());
  simulation.run_for(10ms);
  EXPECT_TRUE(credit.await_ready());
  EXPECT_EQ(get_metric(0, "write_credit_expirations_total"), 0);
}

TEST_F(WriteServiceTest, CreditOfAPausedClientIsReclaimed) {
  const auto holder = connect_client(0);
  const wire::Message request = make_credit_request(10 * get_budget_bytes());
  ASSERT_TRUE(simulation.run_task(start_call(*holder, request)).is_ok());
  EXPECT_TRUE(call_server(0, request).is_ok());
  EXPECT_EQ(get_metric(0, "write_credit_expirations_total"), 1);
  EXPECT_EQ(call_server(0, make_credit_request(~uint64_t{0})).status().code(),
            ErrorCode::kLimitExceeded);
}

TEST_F(WriteServiceTest, PartialGrantCoversTheMinimum) {
  wire::Message request = make_credit_request(kWriteCreditBytes);
  request.mutable_write_credit()->set_min_byte_count(kWriteCreditBytes / 2);
  EXPECT_EQ(call_server(0, request)->message.write_credit_response().byte_count(),
            kWriteCreditBytes / 2);
  request.mutable_write_credit()->set_min_byte_count(kWriteCreditBytes + 1);
  EXPECT_EQ(call_server(0, request).status().code(), ErrorCode::kInvalidArgument);
}

TEST_F(WriteServiceTest, WritersShareTheBytesThatNeedNoCredit) {
  std::vector<std::unique_ptr<Channel>> channels(1000);
  const Batch batch = make_put(1, "key", "value");
  size_t total_bytes = 0;
  for (auto& channel : channels) {
    channel = connect_client(0);
    const Response response =
        simulation.run_task(start_call(*channel, make_write(), {batch.bytes}));
    total_bytes += response->message.write_response().max_uncredited_bytes();
  }
  EXPECT_GT(total_bytes, kUncreditedWriteBytes);
  EXPECT_LT(total_bytes, 20 * kUncreditedWriteBytes);
}

TEST_F(WriteServiceTest, SlowDiskDelaysCreditAndUncreditedAcknowledgements) {
  auto& disk_options = get_node(0).get_disk().get_options();
  disk_options.min_latency = disk_options.max_latency = 2s;
  const auto channel = connect_client(0);
  const Batch batch = make_put(1, "key", std::string(2 * get_budget_bytes(), 'x'));
  auto first_write = start_call(*channel, make_write(), {batch.bytes});
  simulation.run_for(200ms);
  auto second_write = start_call(*channel, make_write(), {make_put(1, "other", "value").bytes});
  auto credit = start_call(*channel, make_credit_request(1));
  simulation.run_for(1s);
  EXPECT_FALSE(second_write.await_ready());
  EXPECT_FALSE(credit.await_ready());
  EXPECT_TRUE(simulation.run_task(std::move(first_write)).is_ok());
  EXPECT_TRUE(simulation.run_task(std::move(second_write)).is_ok());
  EXPECT_TRUE(simulation.run_task(std::move(credit)).is_ok());
}

}  // namespace
}  // namespace epochstore::server
