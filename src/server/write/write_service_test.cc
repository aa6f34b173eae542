#include <ranges>

#include "server/context.h"
#include "server_fixture/server_fixture.h"

namespace epochstore::server {
namespace {

using namespace std::chrono_literals;

class WriteServiceTest : public ServerFixture {
 protected:
  static wire::Message make_credit_request(uint64_t byte_count, uint64_t write_bytes = 0) {
    wire::Message message;
    message.mutable_write_credit()->set_byte_count(byte_count);
    message.mutable_write_credit()->set_write_bytes(write_bytes);
    return message;
  }

  // A grant takes at most half of it.
  void take_whole_window(Channel& channel) {
    const wire::Message request = make_credit_request(10 * get_budget_bytes());
    for (int index = 0; index < 2; ++index) {
      ASSERT_TRUE(simulation.run_task(start_call(channel, request)).is_ok());
    }
  }

  // Starts a write that exceeds the write budget for seconds.
  Completion<Response> overload_disk(Channel& channel) {
    auto& disk_options = get_node(0).get_disk().get_options();
    disk_options.min_latency = disk_options.max_latency = 2s;
    const Batch batch = make_put(1, "key", std::string(2 * get_budget_bytes(), 'x'));
    auto write = start_call(channel, make_write(), {batch.bytes});
    simulation.run_for(200ms);
    return write;
  }

  // Sends `byte_count` bytes from `offset` of a write of `bytes`, under a grant.
  Response send_piece(Channel& channel, const Buffer& bytes, size_t offset, size_t byte_count) {
    const Response grant = simulation.run_task(
        start_call(channel, make_credit_request(byte_count, offset == 0 ? bytes.size() : 0)));
    wire::Message message = make_write();
    message.mutable_write()->set_grant_id(grant->message.write_credit_response().grant_id());
    message.mutable_write()->set_write_bytes(bytes.size());
    message.mutable_write()->set_piece_offset(offset);
    return simulation.run_task(start_call(channel, message, {bytes.slice(offset, byte_count)}));
  }

  // Until a connection has sent a granted frame, it gets memory for pieces only if some is free.
  void show_rate(Channel& channel) {
    const Buffer bytes = make_put(1, "small", std::string(16'000, 'x')).bytes;
    ASSERT_TRUE(send_whole_write(channel, request_grant(channel, bytes.size()), bytes).is_ok());
  }

  uint64_t request_grant(Channel& channel, size_t byte_count) {
    const Response grant =
        simulation.run_task(start_call(channel, make_credit_request(byte_count)));
    return grant->message.write_credit_response().grant_id();
  }

  Response send_whole_write(Channel& channel, uint64_t grant_id, const Buffer& bytes) {
    wire::Message message = make_write();
    message.mutable_write()->set_grant_id(grant_id);
    return simulation.run_task(start_call(channel, message, {bytes}));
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

TEST_F(WriteServiceTest, CreditEndsWithItsConnection) {
  auto holder = connect_client(0);
  const wire::Message request = make_credit_request(get_budget_bytes());
  take_whole_window(*holder);
  const auto waiter = connect_client(0);
  auto credit = start_call(*waiter, request);
  simulation.run_for(10ms);
  EXPECT_FALSE(credit.await_ready());
  holder.reset();
  simulation.run_for(10ms);
  EXPECT_TRUE(credit.await_ready());
  EXPECT_EQ(get_metric(0, "link_overdue_transfers_total"), 0);
}

TEST_F(WriteServiceTest, ReturnedCreditAdmitsAWaiterAtOnce) {
  const auto holder = connect_client(0);
  take_whole_window(*holder);
  const auto waiter = connect_client(0);
  auto credit = start_call(*waiter, make_credit_request(1));
  simulation.run_for(10ms);
  EXPECT_FALSE(credit.await_ready());
  wire::Message returned_credit;
  returned_credit.mutable_write_credit()->set_returned_grant_id(1);
  EXPECT_TRUE(simulation.run_task(start_call(*holder, returned_credit)).is_ok());
  simulation.run_for(10ms);
  EXPECT_TRUE(credit.await_ready());
  EXPECT_EQ(get_metric(0, "link_overdue_transfers_total"), 0);
}

TEST_F(WriteServiceTest, CreditOfAPausedClientDelaysOthersOnlyBriefly) {
  const auto holder = connect_client(0);
  const wire::Message request = make_credit_request(10 * get_budget_bytes());
  take_whole_window(*holder);
  const Duration start_time = simulation.get_elapsed();
  EXPECT_TRUE(call_server(0, request).is_ok());
  EXPECT_LT(simulation.get_elapsed() - start_time, 100ms);
  EXPECT_EQ(get_metric(0, "link_overdue_transfers_total"), 2);
}

TEST_F(WriteServiceTest, RefusesCreditAboveTheFrameLimit) {
  EXPECT_EQ(call_server(0, make_credit_request(~uint64_t{0})).status().code(),
            ErrorCode::kLimitExceeded);
  EXPECT_EQ(call_server(0, make_credit_request(1, ~uint64_t{0})).status().code(),
            ErrorCode::kLimitExceeded);
}

TEST_F(WriteServiceTest, AssemblesConsecutivePiecesOnly) {
  const std::string value(30'000, 'x');
  const Batch batch = make_put(1, "key", value);
  const size_t size = batch.bytes.size();
  const auto channel = connect_client(0);
  EXPECT_EQ(send_piece(*channel, batch.bytes, 100, 100).status().code(), ErrorCode::kTimeout);
  EXPECT_TRUE(send_piece(*channel, batch.bytes, 0, 100).is_ok());
  EXPECT_EQ(send_piece(*channel, batch.bytes, 101, 100).status().code(), ErrorCode::kTimeout);
  wire::Message oversized = make_write();
  oversized.mutable_write()->set_write_bytes(size);
  oversized.mutable_write()->set_piece_offset(100);
  EXPECT_EQ(simulation.run_task(start_call(*channel, oversized, {batch.bytes})).status().code(),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_metric(0, "client_write_bytes_total"), 0);
  EXPECT_TRUE(send_piece(*channel, batch.bytes, 100, size - 100).is_ok());
  write_to_servers({1, 2}, batch);
  seal_epoch(1);
  EXPECT_TRUE(wait_for_certificate(0, 1));
}

TEST_F(WriteServiceTest, SlowSenderRepeatsItsWriteWithoutDelayingOthersAgain) {
  // It takes all of the memory for pieces.
  const Buffer bytes = make_put(1, "key", std::string(4 * get_budget_bytes(), 'x')).bytes;
  const auto measure_fast_write = [&] {
    const Duration start_time = simulation.get_elapsed();
    const auto channel = connect_client(0);
    show_rate(*channel);
    EXPECT_TRUE(send_piece(*channel, bytes, 0, 100).is_ok());
    EXPECT_TRUE(send_piece(*channel, bytes, 100, bytes.size() - 100).is_ok());
    return simulation.get_elapsed() - start_time;
  };
  const auto slow_channel = connect_client(0);
  ASSERT_TRUE(send_piece(*slow_channel, bytes, 0, 100).is_ok());
  const Duration first_duration = measure_fast_write();
  EXPECT_GT(first_duration, 500ms);
  EXPECT_LT(first_duration, 1s);
  EXPECT_EQ(send_piece(*slow_channel, bytes, 100, 100).status().code(), ErrorCode::kTimeout);

  ASSERT_TRUE(simulation.run_task(start_call(*slow_channel, make_credit_request(1))).is_ok());
  simulation.run_for(1s);
  ASSERT_TRUE(send_piece(*slow_channel, bytes, 0, 100).is_ok());
  EXPECT_LT(measure_fast_write(), 100ms);
  EXPECT_TRUE(send_piece(*slow_channel, bytes, 100, bytes.size() - 100).is_ok());
}

TEST_F(WriteServiceTest, SlowSenderLosesItsPiecesOnlyOnceBesidePeriodicFastWrites) {
  const Buffer bytes = make_put(1, "key", std::string(4 * get_budget_bytes(), 'x')).bytes;
  const auto slow_channel = connect_client(0);
  const auto fast_channel = connect_client(0);
  show_rate(*fast_channel);
  const auto send_slow_write = [&] {
    EXPECT_TRUE(send_piece(*slow_channel, bytes, 0, 100).is_ok());
    simulation.run_for(1s);
    EXPECT_TRUE(send_piece(*fast_channel, bytes, 0, 100).is_ok());
    EXPECT_TRUE(send_piece(*fast_channel, bytes, 100, bytes.size() - 100).is_ok());
    return send_piece(*slow_channel, bytes, 100, 100).status().code();
  };
  EXPECT_EQ(send_slow_write(), ErrorCode::kTimeout);
  EXPECT_EQ(send_slow_write(), ErrorCode::kOk);
}

TEST_F(WriteServiceTest, SlowSenderDelaysANewConnectionOnlyBriefly) {
  const Buffer bytes = make_put(1, "key", std::string(4 * get_budget_bytes(), 'x')).bytes;
  const auto slow_channel = connect_client(0);
  ASSERT_TRUE(send_piece(*slow_channel, bytes, 0, 100).is_ok());
  const Duration start_time = simulation.get_elapsed();
  const auto channel = connect_client(0);
  // The first piece only measures the connection's rate.
  EXPECT_EQ(send_piece(*channel, bytes, 0, 16'000).status().code(), ErrorCode::kTimeout);
  EXPECT_TRUE(send_piece(*channel, bytes, 0, 100).is_ok());
  EXPECT_TRUE(send_piece(*channel, bytes, 100, bytes.size() - 100).is_ok());
  EXPECT_LT(simulation.get_elapsed() - start_time, 1s);
}

TEST_F(WriteServiceTest, PausedSendersDoNotHoldTheMemoryForPiecesInTurn) {
  const Buffer bytes = make_put(1, "key", std::string(4 * get_budget_bytes(), 'x')).bytes;
  std::vector<std::unique_ptr<Channel>> channels(20);
  for (auto& channel : channels) {
    channel = connect_client(0);
    show_rate(*channel);
  }
  for (const auto& paused_channel : channels | std::views::drop(1)) {
    std::ignore = start_call(*paused_channel, make_credit_request(100, bytes.size()));
  }
  simulation.run_for(10ms);
  const Duration start_time = simulation.get_elapsed();
  Channel& channel = *channels.front();
  EXPECT_EQ(send_piece(channel, bytes, 0, 100).status().code(), ErrorCode::kTimeout);
  EXPECT_TRUE(send_piece(channel, bytes, 0, 100).is_ok());
  EXPECT_TRUE(send_piece(channel, bytes, 100, bytes.size() - 100).is_ok());
  EXPECT_LT(simulation.get_elapsed() - start_time, 3 * settings.suspect_timeout);
}

TEST_F(WriteServiceTest, PausedSlowSendersDoNotHoldTheirBudgetInTurn) {
  const Buffer bytes = make_put(1, "key", std::string(4 * get_budget_bytes(), 'x')).bytes;
  const auto fast_channel = connect_client(0);
  show_rate(*fast_channel);
  // Each loses a reservation to the fast sender, and is slow from then on.
  std::vector<std::unique_ptr<Channel>> channels(10);
  for (auto& channel : channels) {
    channel = connect_client(0);
    ASSERT_TRUE(send_piece(*channel, bytes, 0, 100).is_ok());
    simulation.run_for(1s);
    ASSERT_TRUE(send_piece(*fast_channel, bytes, 0, 100).is_ok());
    ASSERT_TRUE(send_piece(*fast_channel, bytes, 100, bytes.size() - 100).is_ok());
    ASSERT_EQ(send_piece(*channel, bytes, 100, 100).status().code(), ErrorCode::kTimeout);
  }
  for (const auto& paused_channel : channels | std::views::drop(1)) {
    std::ignore = start_call(*paused_channel, make_credit_request(100, bytes.size()));
  }
  simulation.run_for(10ms);
  const Duration start_time = simulation.get_elapsed();
  Channel& channel = *channels.front();
  if (!send_piece(channel, bytes, 0, 100).is_ok())
    ASSERT_TRUE(send_piece(channel, bytes, 0, 100).is_ok());
  EXPECT_TRUE(send_piece(channel, bytes, 100, bytes.size() - 100).is_ok());
  EXPECT_LT(simulation.get_elapsed() - start_time, 3 * settings.lag_timeout);
}

TEST_F(WriteServiceTest, OverdueGrantsCannotExhaustTheMemory) {
  const size_t value_bytes = get_budget_bytes() / 2;
  std::vector<std::pair<std::unique_ptr<Channel>, uint64_t>> grants(100);
  for (auto& [channel, grant_id] : grants) {
    channel = connect_client(0);
    grant_id = request_grant(*channel, 1);
  }
  simulation.run_for(1s);
  get_node(0).get_disk().get_options().failure = simulation::DiskFailure::kHung;
  for (const auto& [channel, grant_id] : grants) {
    const Batch batch = make_put(1, std::to_string(grant_id), std::string(value_bytes, 'x'));
    const Response response = send_whole_write(*channel, grant_id, batch.bytes);
    EXPECT_TRUE(response.is_ok() || response.status().code() == ErrorCode::kTimeout);
  }
  EXPECT_GT(get_metric(0, "client_write_bytes_total"), get_budget_bytes());
  // The store counts bytes as buffered only once they fill a disk request of 1 MiB.
  EXPECT_LT(get_metric(0, "client_write_bytes_total"), 4 * get_budget_bytes() + (1 << 20));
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
  const auto channel = connect_client(0);
  auto first_write = overload_disk(*channel);
  auto second_write = start_call(*channel, make_write(), {make_put(1, "other", "value").bytes});
  auto credit = start_call(*channel, make_credit_request(1));
  simulation.run_for(1s);
  EXPECT_FALSE(second_write.await_ready());
  EXPECT_FALSE(credit.await_ready());
  EXPECT_TRUE(simulation.run_task(std::move(first_write)).is_ok());
  EXPECT_TRUE(simulation.run_task(std::move(second_write)).is_ok());
  EXPECT_TRUE(simulation.run_task(std::move(credit)).is_ok());
}

// The senders divide the window into their allowances of uncredited bytes.
TEST_F(WriteServiceTest, ConnectionThatClosesWhileItAwaitsTheDiskIsNoSender) {
  const auto channel = connect_client(0);
  auto first_write = overload_disk(*channel);
  for (int index = 0; index < 200; ++index) {
    const auto closing_channel = connect_client(0);
    auto write = start_call(*closing_channel, make_write(), {make_put(1, "other", "value").bytes});
    simulation.run_for(5ms);
    ASSERT_FALSE(write.await_ready());
  }
  ASSERT_TRUE(simulation.run_task(std::move(first_write)).is_ok());
  simulation.run_for(10s);
  const Response response = call_server(0, make_write(), {make_put(1, "last", "value").bytes});
  EXPECT_EQ(response->message.write_response().max_uncredited_bytes(), kUncreditedWriteBytes);
}

}  // namespace
}  // namespace epochstore::server
