// One reader of an otherwise idle coded container, beside a member that only answers pings.

#include "client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

class HungMemberTest : public ClientFaultsTest, public testing::WithParamInterface<uint32_t> {
 protected:
  static constexpr uint64_t kChunkBytes = 2 << 20;
  static constexpr size_t kValueCount = 300;
  static constexpr uint64_t kTotalBytes = 24 * kChunkBytes;

  void SetUp() override {
    container_options_.code = fmt::format("{}+2", GetParam());
    start_cluster(GetParam() + 2);
    ArraySpec spec = kSpec;
    spec.shape = {kTotalBytes};
    spec.chunk_shape = {kChunkBytes};
    const auto writer = open_epoch(1);
    const auto array = *run(writer->require_array("array", spec));
    const std::string bytes(kTotalBytes, '\1');
    const Selection selection = Hyperslab{{0}, {kTotalBytes}};
    ASSERT_TRUE(run(writer->write(*array, selection, {bytes.data(), bytes.size()})).is_ok());
    const auto table = *run(writer->require_key_value("table"));
    for (size_t index = 0; index < kValueCount; ++index) {
      const std::string value(104 * index, '\1');
      ASSERT_TRUE(run(writer->put(*table, std::to_string(index), value)).is_ok());
    }
    ASSERT_TRUE(run(writer->commit()).is_ok());
    restart_member(1);
    snapshot_ = *run(container_->acquire_snapshot({}));
    array_ = *run(snapshot_->open_array("array"));
    table_ = *run(snapshot_->open_key_value("table"));
  }

  // Empties its cache.
  void restart_member(uint32_t index) {
    server_nodes_[index]->crash(simulation::CrashKind::kProcess);
    servers_[index].reset();
    server_nodes_[index]->get_disk().get_options().failure = simulation::DiskFailure::kNone;
    server_nodes_[index]->restart();
    start_server(index);
    simulation_.run_for(3s);
  }

  void hang_disk(uint32_t index) {
    server_nodes_[index]->get_disk().get_options().failure = simulation::DiskFailure::kHung;
  }

  Duration measure_read(uint64_t offset, uint64_t byte_count) {
    std::string bytes(byte_count, '\0');
    const Selection selection = Hyperslab{{offset}, {byte_count}};
    const Duration duration = measure_duration([&] {
      EXPECT_TRUE(run(snapshot_->read(*array_, selection, {bytes.data(), bytes.size()})).is_ok());
    });
    EXPECT_TRUE(bytes == std::string(byte_count, '\1'));
    return duration;
  }

  Duration measure_listing() {
    return measure_duration([&] {
      const auto page = run(snapshot_->list_keys(*table_, {.include_values = true}));
      EXPECT_EQ(page->entries.size(), kValueCount);
    });
  }

  Duration get_max_duration() const { return 2 * cluster_.settings.lag_timeout; }

 private:
  std::shared_ptr<SnapshotReader> snapshot_;
  std::optional<ReadableObject> array_;
  std::optional<ReadableObject> table_;
};

// A server that has had little to send states a low rate, and so counts as slow.
TEST_P(HungMemberTest, MembersThatStateLowRatesDecodeForAHungOwner) {
  for (int round = 0; round < 10; ++round) {
    for (int index = 0; index < 24; ++index) {
      if (index == 8) hang_disk(1);
      const uint64_t offset = client_node_.generate_random() % (kTotalBytes - kChunkBytes);
      const uint64_t byte_count = 1 + client_node_.generate_random() % kChunkBytes;
      EXPECT_LT(measure_read(offset, byte_count) / 1ms, get_max_duration() / 1ms);
      simulation_.run_for(300ms);
    }
    restart_member(1);
  }
}

TEST_P(HungMemberTest, AnotherMemberDecodesForADeadOwnerAndAHungDecoder) {
  server_nodes_[0]->crash(simulation::CrashKind::kProcess);
  hang_disk(1);
  simulation_.run_for(1s);
  for (uint64_t offset = 0; offset < kTotalBytes; offset += kChunkBytes) {
    EXPECT_LT(measure_read(offset, kChunkBytes) / 1ms, get_max_duration() / 1ms);
  }
}

TEST_P(HungMemberTest, TheOtherMembersDecodeForTwoHungOnes) {
  const uint32_t server_count = GetParam() + 2;
  for (uint32_t second = 1; second < server_count; ++second) {
    for (uint32_t index = 0; index < server_count; ++index) restart_member(index);
    hang_disk(0);
    hang_disk(second);
    EXPECT_LT(measure_listing() / 1ms, 2 * get_max_duration() / 1ms);
    EXPECT_LT(measure_read(0, kTotalBytes) / 1ms, 2 * get_max_duration() / 1ms);
  }
}

INSTANTIATE_TEST_SUITE_P(DataCounts, HungMemberTest, testing::Values(4, 8));

}  // namespace
}  // namespace epochstore::client
