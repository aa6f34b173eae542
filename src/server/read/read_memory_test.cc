#include "server/read/read_memory.h"

#include "protocol/data/region_slice.h"
#include "server_fixture/server_fixture.h"

namespace epochstore::server {
namespace {

using namespace std::chrono_literals;

class ReadMemoryTest : public ServerFixture {
 protected:
  void commit_chunk(const std::string& region, const std::string& payload) {
    write_to_servers(
        kMembers,
        make_batch({.object = kObject, .key = "chunk", .region = region, .payload = payload},
                   {kContainer, 1, GroupId(0)}));
    commit_epoch(1);
    ASSERT_TRUE(wait_for_install(0, 1));
  }

  // A compressed reply would take no memory.
  std::string generate_incompressible_bytes(size_t byte_count) {
    std::string bytes(byte_count, '\0');
    for (char& byte : bytes) byte = static_cast<char>(get_node(0).generate_random());
    return bytes;
  }

  static wire::Message make_chunk_read(const std::string& region) {
    wire::Message request = make_get(1, "chunk");
    request.mutable_read()->mutable_items(0)->set_region(region);
    request.mutable_read()->mutable_objects(0)->set_fill_value(".");
    request.mutable_read()->set_accepts_pieces(true);
    return request;
  }

  // The reader sends `request_count` copies of `request`, and receives nothing.
  void add_stalled_reader(const wire::Message& request, int request_count) {
    Channel& channel = *stalled_readers_.emplace_back(connect_client(0));
    simulation.run_for(10ms);
    simulation.get_network().block_link(get_node(0).get_host(),
                                        simulation.get_nodes().back()->get_host());
    for (int index = 0; index < request_count; ++index) std::ignore = start_call(channel, request);
  }

  // Each sends `request` again after each response, which its link needs about 2 s to receive.
  void add_slow_readers(int reader_count, const wire::Message& request, size_t response_bytes) {
    for (int index = 0; index < reader_count; ++index) {
      simulation::SimulatedNode& node = simulation.add_node("slow-client");
      node.attach_link(std::make_shared<simulation::SimulatedLink>(simulation::LinkOptions{
          .bytes_per_second = response_bytes / 2, .queue_bytes = 10 * response_bytes}));
      slow_reads_.spawn(read_repeatedly(
          std::make_unique<Channel>(node, node.get_network().connect(get_node(0).get_name()),
                                    settings, Channel::Handlers()),
          request));
    }
  }

  Task<> read_repeatedly(std::unique_ptr<Channel> channel, wire::Message request) {
    while (true) {
      const Response response = co_await start_call(*channel, request);
      if (!response.is_ok()) co_return;
      if (!expected_payload_.empty()) EXPECT_TRUE(response->payload.view() == expected_payload_);
      ++slow_response_count_;
    }
  }

  // Returns the longest time of `request` during 10 s.
  Duration measure_longest_read(const wire::Message& request) {
    Duration longest_time{};
    for (int index = 0; index < 40; ++index) {
      simulation.run_for(250ms);
      const Duration start_time = simulation.get_elapsed();
      EXPECT_FALSE(call_server(0, request)->payload.empty());
      longest_time = std::max(longest_time, simulation.get_elapsed() - start_time);
    }
    return longest_time;
  }

  // Checks that stalled readers neither exceed the budget nor block `request` permanently.
  void check_read_beside_stalled_readers(const wire::Message& request,
                                         const std::string& expected) {
    for (int index = 0; index < 30; ++index) add_stalled_reader(request, 2);
    simulation.run_for(100ms);
    EXPECT_GT(get_metric(0, "server_unsent_read_bytes"), 0);
    EXPECT_LE(get_metric(0, "client_read_bytes_total"), Limits(settings).read_bytes);
    EXPECT_EQ(get_metric(0, "stalled_readers_closed_total"), 0);
    simulation.run_for(10s);
    EXPECT_TRUE(describe_value(call_server(0, request)) == expected);
    EXPECT_GT(get_metric(0, "stalled_readers_closed_total"), 0);
    EXPECT_LE(get_metric(0, "server_unsent_read_bytes"), 1.01 * Limits(settings).read_bytes);
  }

  int slow_response_count_ = 0;
  std::string expected_payload_;  // Of the slow readers, unless it is empty.

 private:
  std::vector<std::unique_ptr<Channel>> stalled_readers_;
  TaskScope slow_reads_;
};

TEST_F(ReadMemoryTest, UnsentChunksStayWithinTheBudget) {
  const std::string payload = generate_incompressible_bytes(30'000);
  const std::string region = encode_region({{0, 30'000}});
  commit_chunk(region, payload);
  check_read_beside_stalled_readers(make_chunk_read(region), payload);
}

TEST_F(ReadMemoryTest, UnsentLargeValuesStayWithinTheBudget) {
  const std::string value(30'000, 'x');
  commit_put(1, "key", value);
  check_read_beside_stalled_readers(make_get(1, "key"), value);
}

TEST_F(ReadMemoryTest, SmallReadDoesNotWaitForLargeOnes) {
  const std::string region = encode_region({{0, 100'000}});
  const std::string payload = generate_incompressible_bytes(100'000);
  commit_chunk(region, payload);
  for (int index = 0; index < 20; ++index) add_stalled_reader(make_chunk_read(region), 1);
  simulation.run_for(300ms);  // Until the link has admitted every assembled reply.
  // The budget has no room for another large reply.
  ASSERT_GT(get_metric(0, "client_read_bytes_total") + payload.size(), Limits(settings).read_bytes);
  EXPECT_EQ(describe_value(call_server(0, make_chunk_read(encode_region({{5, 3}})))),
            payload.substr(5, 3));
  EXPECT_EQ(get_metric(0, "stalled_readers_closed_total"), 0);
}

TEST_F(ReadMemoryTest, SlowReaderOfTheWholeBudgetDelaysNoOther) {
  const auto byte_count = static_cast<uint32_t>(Limits(settings).read_bytes);
  const std::string region = encode_region({{0, byte_count}});
  commit_chunk(region, generate_incompressible_bytes(byte_count));
  add_slow_readers(1, make_chunk_read(region), byte_count);
  EXPECT_LT(measure_longest_read(make_chunk_read(region)) / 1ms, 500);
  EXPECT_GE(slow_response_count_, 3);
  EXPECT_EQ(get_metric(0, "stalled_readers_closed_total"), 0);
}

TEST_F(ReadMemoryTest, SlowReadersBeyondTheirBudgetAreDisconnectedButOneAdvances) {
  const auto byte_count = static_cast<uint32_t>(Limits(settings).read_bytes);
  const std::string region = encode_region({{0, byte_count}});
  commit_chunk(region, generate_incompressible_bytes(byte_count));
  wire::Message request = make_chunk_read(region);
  request.mutable_read()->set_accepts_pieces(false);  // As in release 0.9.0.
  add_slow_readers(4, request, byte_count / 15);      // Each needs 30 s.
  EXPECT_LT(measure_longest_read(make_chunk_read(region)) / 1ms, 5000);
  simulation.run_for(30s);
  EXPECT_GE(slow_response_count_, 1);
}

TEST_F(ReadMemoryTest, SeveralSlowReadersDelayNoLargeRead) {
  const auto byte_count = static_cast<uint32_t>(Limits(settings).read_bytes);
  const std::string region = encode_region({{0, byte_count}});
  expected_payload_ = generate_incompressible_bytes(byte_count);
  commit_chunk(region, expected_payload_);
  add_slow_readers(4, make_chunk_read(region), byte_count);
  EXPECT_LT(measure_longest_read(make_chunk_read(region)) / 1ms, 500);
  EXPECT_GE(slow_response_count_, 4);
  EXPECT_GT(get_metric(0, "reassembled_reads_total"), 0);
  EXPECT_EQ(get_metric(0, "stalled_readers_closed_total"), 0);
}

TEST_F(ReadMemoryTest, SeveralSlowReadersDelayNoLargeValue) {
  expected_payload_ = generate_incompressible_bytes(Limits(settings).read_bytes);
  commit_put(1, "key", expected_payload_);
  wire::Message request = make_get(1, "key");
  request.mutable_read()->set_accepts_pieces(true);
  add_slow_readers(4, request, expected_payload_.size());
  EXPECT_LT(measure_longest_read(request) / 1ms, 500);
  EXPECT_GE(slow_response_count_, 4);
  EXPECT_EQ(get_metric(0, "stalled_readers_closed_total"), 0);
}

TEST_F(ReadMemoryTest, VerySlowReadersAllAdvanceInTurns) {
  const auto byte_count = static_cast<uint32_t>(Limits(settings).read_bytes);
  const std::string region = encode_region({{0, byte_count}});
  expected_payload_ = generate_incompressible_bytes(byte_count);
  commit_chunk(region, expected_payload_);
  add_slow_readers(4, make_chunk_read(region), byte_count / 15);  // Each needs 30 s.
  simulation.run_for(70s);
  EXPECT_GE(slow_response_count_, 4);
  EXPECT_LE(get_metric(0, "reassembled_reads_total"), 70s / settings.suspect_timeout + 4);
  EXPECT_EQ(get_metric(0, "stalled_readers_closed_total"), 0);
}

TEST_F(ReadMemoryTest, DistantReaderNeedsFewRoundTripsForALargeChunk) {
  const auto byte_count = static_cast<uint32_t>(Limits(settings).read_bytes);
  const std::string region = encode_region({{0, byte_count}});
  commit_chunk(region, generate_incompressible_bytes(byte_count));
  simulation::SimulatedNode& node = simulation.add_node("distant-client");
  node.attach_link(std::make_shared<simulation::SimulatedLink>(simulation::LinkOptions{
      .bytes_per_second = 100'000'000, .queue_bytes = 10'000'000, .delay = 100ms}));
  Channel channel(node, node.get_network().connect(get_node(0).get_name()), settings, {});
  const auto measure_read = [&](const std::string& read_region) {
    const Duration start_time = simulation.get_elapsed();
    EXPECT_TRUE(simulation.run_task(start_call(channel, make_chunk_read(read_region))).is_ok());
    return simulation.get_elapsed() - start_time;
  };
  measure_read(encode_region({{0, 1}}));
  const Duration round_trip_time = measure_read(encode_region({{0, 1}}));
  EXPECT_LT(measure_read(region) / round_trip_time, 10);
}

// The later readers' replies queue on the link, which makes the server compress.
TEST_F(ReadMemoryTest, ResponseKeepsItsEncodingWhenItIsAssembledAgain) {
  const auto byte_count = static_cast<uint32_t>(Limits(settings).read_bytes);
  std::string payload = generate_incompressible_bytes(byte_count);
  for (size_t offset = 0; offset < byte_count; offset += 1024)
    payload.replace(offset, 512, 512, 'a');
  commit_chunk(encode_region({{0, byte_count}}), payload);
  add_slow_readers(3, make_chunk_read(encode_region({{1, byte_count - 1}})), byte_count / 15);
  simulation.run_for(5s);
  add_slow_readers(40, make_chunk_read(encode_region({{1, 30'000}})), 300'000);
  simulation.run_for(15s);
  EXPECT_GT(get_metric(0, "reassembled_reads_total"), 5);
  EXPECT_EQ(get_metric(0, "restarted_responses_total"), 0);
}

TEST_F(ReadMemoryTest, PausedReadersOfLargeChunksDelayNoOtherForLong) {
  const auto byte_count = static_cast<uint32_t>(Limits(settings).read_bytes);
  const std::string region = encode_region({{0, byte_count}});
  commit_chunk(region, generate_incompressible_bytes(byte_count));
  for (int index = 0; index < 4; ++index) add_stalled_reader(make_chunk_read(region), 2);
  EXPECT_LT(measure_longest_read(make_chunk_read(region)) / 1ms, 500);
  EXPECT_EQ(get_metric(0, "reassembled_reads_total"), 0);
}

TEST_F(ReadMemoryTest, OrdinaryReadDoesNotWaitForTheMemoryOfLargeOnes) {
  const auto byte_count = static_cast<uint32_t>(Limits(settings).read_bytes / 2);
  const std::string region = encode_region({{0, byte_count}});
  commit_chunk(region, generate_incompressible_bytes(byte_count));
  add_slow_readers(20, make_chunk_read(region), byte_count);
  EXPECT_LT(measure_longest_read(make_chunk_read(encode_region({{0, 20'000}}))) / 1ms, 500);
  EXPECT_EQ(get_metric(0, "stalled_readers_closed_total"), 0);
  EXPECT_LE(get_metric(0, "server_unsent_read_bytes"), 2.01 * Limits(settings).read_bytes);
}

TEST_F(ReadMemoryTest, KnownSlowReadersLeaveHalfOfTheBudget) {
  constexpr uint32_t kChunkBytes = 30'000;
  const std::string region = encode_region({{0, kChunkBytes}});
  commit_chunk(region, generate_incompressible_bytes(kChunkBytes));
  add_slow_readers(60, make_chunk_read(region), kChunkBytes);
  simulation.run_for(6s);
  EXPECT_LT(measure_longest_read(make_chunk_read(region)) / 1ms, 500);
  EXPECT_GE(slow_response_count_, 120);
  EXPECT_EQ(get_metric(0, "stalled_readers_closed_total"), 0);
}

TEST_F(ReadMemoryTest, StalledReaderStaysConnectedWhileNoOtherWaits) {
  commit_put(1, "key", std::string(30'000, 'x'));
  add_stalled_reader(make_get(1, "key"), 50);
  simulation.run_for(20s);
  EXPECT_EQ(get_metric(0, "stalled_readers_closed_total"), 0);
}

TEST_F(ReadMemoryTest, RequestsBeyondTheBacklogLimitAreDeferred) {
  commit_put(1, "key", std::string(30'000, 'x'));
  add_stalled_reader(make_get(1, "key"), 1000);
  simulation.run_for(100ms);
  EXPECT_GT(get_metric(0, "deferred_reads_total"), 800);
}

TEST_F(ReadMemoryTest, SlicedReadOfAStridedRecordMatchesAModel) {
  constexpr uint32_t kWrittenRunCount = 2 * kMaxSliceRunCount + 11;
  constexpr uint32_t kReadRunCount = 3 * kMaxSliceRunCount + 7;
  std::string chunk(7 * kReadRunCount, '.');
  std::string payload;
  for (uint32_t index = 0; index < kWrittenRunCount; ++index) {
    payload += chunk[100'001 + 3 * index] = static_cast<char>(index % 251);
  }
  commit_chunk(encode_box_region({100'001, 1}, {{{kWrittenRunCount, 3}}}), payload);
  std::string expected;
  for (size_t index = 0; index < kReadRunCount; ++index) expected += chunk.substr(1 + 7 * index, 2);
  const auto read_strided = [&](uint32_t offset) {
    return describe_value(
        call_server(0, make_chunk_read(encode_box_region({offset, 2}, {{{kReadRunCount, 7}}}))));
  };
  EXPECT_TRUE(read_strided(1) == expected);
  // Admission charges for the runs of one slice, so no step may expand more of them.
  EXPECT_EQ(get_metric(0, "read_slices_total"), 4);
  EXPECT_EQ(read_strided(1'000'000), "<not_found>");
}

}  // namespace
}  // namespace epochstore::server
