// Reads of a container with the code 4+2, on six servers, each of which is in every group.
#include "client_faults/client_fixture.h"
#include "common/coding.h"

namespace epochstore::client {
namespace {

class CodedReadTest : public ClientFaultsTest {
 protected:
  static constexpr uint32_t kServerCount = 6;
  static constexpr uint64_t kSide = 512;  // Of a square of 8-byte elements.
  static constexpr uint64_t kTileSide = 200;

  void SetUp() override { write_container(); }

  void write_container() {
    container_options_.code = "4+2";
    start_cluster(kServerCount * servers_per_domain_, /*unreachable_timeout=*/10s);
    // The first half is compressible.
    while (elements_.size() < kSide * kSide) {
      elements_.push_back(client_node_.generate_random() >>
                          (elements_.size() < kSide * kSide / 2 ? 32 : 0));
    }
    const auto writer = open_epoch(1);
    const auto array =
        *run(writer->require_array("array", {DataType::kUint64, {kSide, kSide}, {256, 128}}));
    for (const Hyperslab& tile : list_tiles(kTileSide)) {
      const std::vector<uint64_t> data = gather_box(tile);
      ASSERT_TRUE(run(writer->write(*array, tile, {data.data(), 8 * data.size()})).is_ok());
    }
    const auto object = *run(writer->require_key_value("values"));
    for (const size_t size : {0, 100, 1024, 5001, 16'385, 700'003}) {
      std::string& value = values_[std::to_string(size)];
      value.assign(reinterpret_cast<const char*>(elements_.data()), size);
      ASSERT_TRUE(run(writer->put(*object, std::to_string(size), value)).is_ok());
    }
    ASSERT_EQ(run(writer->commit())->min_copy_count, 3);
    simulation_.run_for(3s);
    snapshot_ = *run(container_->acquire_snapshot({}));
  }

  static std::vector<Hyperslab> list_tiles(uint64_t side) {
    std::vector<Hyperslab> tiles;
    for (uint64_t row = 0; row < kSide; row += side) {
      for (uint64_t column = 0; column < kSide; column += side) {
        tiles.push_back(
            {{row, column}, {std::min(side, kSide - row), std::min(side, kSide - column)}});
      }
    }
    return tiles;
  }

  std::vector<uint64_t> gather_box(const Hyperslab& box) const {
    std::vector<uint64_t> data;
    for (uint64_t row = box.start[0]; row < box.start[0] + box.count[0]; ++row) {
      const uint64_t* const first = &elements_[row * kSide + box.start[1]];
      data.insert(data.end(), first, first + box.count[1]);
    }
    return data;
  }

  Task<Status> verify_box(ReadableObject array, Hyperslab box) {
    const std::vector<uint64_t> expected = gather_box(box);
    std::vector<uint64_t> data(expected.size());
    const Selection selection = box;
    CO_RETURN_IF_ERROR(co_await snapshot_->read(array, selection, {data.data(), 8 * data.size()}));
    EXPECT_TRUE(data == expected);
    co_return Status();
  }

  // Reads all tiles concurrently.
  Status verify_tiles(uint64_t side) {
    const auto array = run(snapshot_->open_array("array"));
    RETURN_IF_ERROR(array);
    std::vector<Task<Status>> reads;
    for (const Hyperslab& tile : list_tiles(side)) reads.push_back(verify_box(*array, tile));
    return run(snapshot_->run_reads(std::move(reads)));
  }

  void verify_values() {
    const ReadableObject object = *run(snapshot_->open_key_value("values"));
    const std::vector<KeyValuePair> entries =
        run(snapshot_->list_keys(object, {.include_values = true}))->entries;
    ASSERT_EQ(entries.size(), values_.size());
    for (const auto& [key, value] : entries) {
      EXPECT_TRUE(value == values_.at(key)) << key;
      EXPECT_TRUE(run(snapshot_->get_many(object, {&key, 1}))->front() == value) << key;
    }
  }

  void partition_servers(const std::vector<uint32_t>& left_side,
                         const std::vector<uint32_t>& right_side) {
    auto& network = simulation_.get_network();
    for (const uint32_t left : left_side) {
      for (const uint32_t right : right_side) {
        network.block_link(server_nodes_[left]->get_host(), server_nodes_[right]->get_host());
        network.block_link(server_nodes_[right]->get_host(), server_nodes_[left]->get_host());
      }
    }
  }

  double sum_metric(const std::string& name) { return simulation_.sum_metrics()[name]; }

  std::vector<uint64_t> elements_;
  std::map<std::string, std::string> values_;
  std::shared_ptr<SnapshotReader> snapshot_;
};

TEST_F(CodedReadTest, OwnersSendWholeFragmentsAsStored) {
  ASSERT_EQ(verify_tiles(kTileSide).to_string(), "ok");
  EXPECT_EQ(sum_metric("fetched_fragment_bytes_total"), 0);
  EXPECT_GT(sum_metric("storage_matching_reads_total"), 0);
  EXPECT_LT(sum_metric("client_read_bytes_total"), 0.8 * 8 * kSide * kSide);
}

TEST_F(CodedReadTest, AnotherDecompositionMovesNoExtraBytes) {
  ASSERT_EQ(verify_tiles(77).to_string(), "ok");
  EXPECT_EQ(sum_metric("fetched_fragment_bytes_total"), 0);
  EXPECT_LT(sum_metric("client_read_bytes_total"), 1.01 * 8 * kSide * kSide);
}

TEST_F(CodedReadTest, OnlySmallValuesPassThroughAnotherMember) {
  verify_values();
  EXPECT_GT(sum_metric("fetched_fragment_bytes_total"), 0);
  EXPECT_LT(sum_metric("fetched_fragment_bytes_total"), 1024 + 5001 + 1);
}

TEST_F(CodedReadTest, AnyTwoMembersCanBeUnreachable) {
  for (uint32_t first = 0; first < kServerCount; ++first) {
    for (uint32_t second = 0; second < first; ++second) {
      for (const uint32_t server : {first, second})
        simulation_.isolate_node(*server_nodes_[server]);
      ASSERT_EQ(verify_tiles(first % 2 == 0 ? kTileSide : 77).to_string(), "ok");
      verify_values();
      for (const uint32_t server : {first, second})
        simulation_.reconnect_node(*server_nodes_[server]);
      simulation_.run_for(10s);
    }
  }
  EXPECT_GT(sum_metric("storage_decoded_fragments_total"), 0);
}

TEST_F(CodedReadTest, ThreeSilentMembersAreNoDamage) {
  for (const uint32_t server : {0, 1, 2}) server_nodes_[server]->pause();
  EXPECT_EQ(verify_tiles(kTileSide).code(), ErrorCode::kTimeout);
  server_nodes_[0]->resume();
  EXPECT_EQ(verify_tiles(kTileSide).to_string(), "ok");
  EXPECT_EQ(sum_metric("storage_damaged_replicas_total"), 0);
}

// The other members fail slowly, so each item always has a request at one of them.
TEST_F(CodedReadTest, TimesOutIfTwoMembersAreDeadAndAThirdIsSilent) {
  ASSERT_EQ(verify_tiles(kTileSide).to_string(), "ok");
  for (const uint32_t server : {0, 1})
    server_nodes_[server]->crash(simulation::CrashKind::kProcess);
  server_nodes_[2]->pause();
  // Without a timeout, the read succeeds then.
  const auto timer = client_node_.start_timer(40s, [&] { server_nodes_[2]->resume(); });
  const Duration duration =
      measure_duration([&] { EXPECT_EQ(verify_tiles(77).code(), ErrorCode::kTimeout); });
  EXPECT_GE(duration / 1s, 10);
  EXPECT_LT(duration / 1s, 20);
}

// The client and the leader reach five members, but none of those reaches three others.
TEST_F(CodedReadTest, TimesOutIfThePeersOfEveryDecoderAreCutOff) {
  ASSERT_EQ(verify_tiles(kTileSide).to_string(), "ok");
  server_nodes_[0]->crash(simulation::CrashKind::kProcess);
  partition_servers({1, 2}, {3, 4, 5});
  const Duration duration =
      measure_duration([&] { EXPECT_EQ(verify_tiles(77).code(), ErrorCode::kTimeout); });
  EXPECT_LT(duration / 1s, 60);  // A decoder waits for its silent peers several times.
}

// Any member answers for a small value, but needs its peers' cells.
TEST_F(CodedReadTest, SmallValueTimesOutIfNoMemberReachesEnoughPeers) {
  const ReadableObject object = *run(snapshot_->open_key_value("values"));
  partition_servers({0, 1, 2}, {3, 4, 5});
  const std::string key = "5001";
  ErrorCode code = ErrorCode::kOk;
  TaskScope tasks;
  tasks.spawn(snapshot_->get_many(object, {&key, 1}),
              [&](const auto& values) { code = values.status().code(); });
  simulation_.run_for(40s);
  EXPECT_EQ(code, ErrorCode::kTimeout);
}

TEST_F(CodedReadTest, ASlowDecodingDoesNotTimeOut) {
  const ReadableObject array = *run(snapshot_->open_array("array"));
  for (const uint32_t server : {0, 1})
    server_nodes_[server]->crash(simulation::CrashKind::kProcess);
  for (const uint32_t server : {2, 3, 4, 5}) {
    auto& options = server_nodes_[server]->get_disk().get_options();
    options.min_latency = options.max_latency = 25s;
  }
  const Duration duration = measure_duration(
      [&] { EXPECT_EQ(run(verify_box(array, {{256, 0}, {64, 512}})).to_string(), "ok"); });
  EXPECT_GT(duration / 1s, 10);  // The timeout.
}

TEST_F(CodedReadTest, AHedgeAvoidsAnOwnerThatOnlyAnswersPings) {
  ASSERT_EQ(verify_tiles(kTileSide).to_string(), "ok");
  server_nodes_[0]->get_disk().get_options().failure = simulation::DiskFailure::kHung;
  const Duration duration =
      measure_duration([&] { EXPECT_EQ(verify_tiles(kTileSide).to_string(), "ok"); });
  EXPECT_LT(duration / 1ms, 1000);
  EXPECT_GT(get_counter("client_read_hedges_total"), 0);
}

class RackCodedReadTest : public CodedReadTest {
 protected:
  RackCodedReadTest() { servers_per_domain_ = 4; }
};

TEST_F(RackCodedReadTest, OneSilentRackIsNoOverload) {
  ASSERT_EQ(verify_tiles(kTileSide).to_string(), "ok");
  for (uint32_t server = 0; server < servers_per_domain_; ++server) {
    simulation_.get_network().block_link(server_nodes_[server]->get_host(),
                                         client_node_.get_host());
  }
  const Duration duration =
      measure_duration([&] { EXPECT_EQ(verify_tiles(kTileSide).to_string(), "ok"); });
  EXPECT_LT(duration / 1ms, 2000);
}

class SmallMemoryCodedReadTest : public CodedReadTest {
 protected:
  void SetUp() override {
    cluster_.settings.server_memory_bytes = 64 << 10;
    write_container();
  }
};

// Each read takes all of its server's read memory, and then waits for the others' fragments.
TEST_F(SmallMemoryCodedReadTest, DegradedReadsDoNotDeadlock) {
  server_nodes_[0]->crash(simulation::CrashKind::kProcess);
  simulation_.run_for(3s);
  ASSERT_EQ(verify_tiles(kTileSide).to_string(), "ok");
  EXPECT_EQ(sum_metric("peer_call_timeouts_total"), 0);
}

}  // namespace
}  // namespace epochstore::client
