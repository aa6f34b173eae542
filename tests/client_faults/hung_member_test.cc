// One reader of an otherwise idle coded container, beside a member that only answers pings.

#include "client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

class HungMemberTest : public ClientFaultsTest, public testing::WithParamInterface<uint32_t> {
 protected:
  static constexpr uint64_t kChunkBytes = 2 << 20;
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
    ASSERT_TRUE(run(writer->commit()).is_ok());
    restart_member();
    snapshot_ = *run(container_->acquire_snapshot({}));
    array_ = *run(snapshot_->open_array("array"));
  }

  // Empties its cache.
  void restart_member() {
    server_nodes_[1]->crash(simulation::CrashKind::kProcess);
    servers_[1].reset();
    server_nodes_[1]->get_disk().get_options().failure = simulation::DiskFailure::kNone;
    server_nodes_[1]->restart();
    start_server(1);
    simulation_.run_for(3s);
  }

  void hang_disk() {
    server_nodes_[1]->get_disk().get_options().failure = simulation::DiskFailure::kHung;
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

  Duration get_max_duration() const { return 2 * cluster_.settings.lag_timeout; }

 private:
  std::shared_ptr<SnapshotReader> snapshot_;
  std::optional<ReadableObject> array_;
};

// A server that has had little to send states a low rate, and so counts as slow.
TEST_P(HungMemberTest, MembersThatStateLowRatesDecodeForAHungOwner) {
  for (int round = 0; round < 10; ++round) {
    for (int index = 0; index < 24; ++index) {
      if (index == 8) hang_disk();
      const uint64_t offset = client_node_.generate_random() % (kTotalBytes - kChunkBytes);
      const uint64_t byte_count = 1 + client_node_.generate_random() % kChunkBytes;
      EXPECT_LT(measure_read(offset, byte_count) / 1ms, get_max_duration() / 1ms);
      simulation_.run_for(300ms);
    }
    restart_member();
  }
}

TEST_P(HungMemberTest, AnotherMemberDecodesForADeadOwnerAndAHungDecoder) {
  server_nodes_[0]->crash(simulation::CrashKind::kProcess);
  hang_disk();
  simulation_.run_for(1s);
  for (uint64_t offset = 0; offset < kTotalBytes; offset += kChunkBytes) {
    EXPECT_LT(measure_read(offset, kChunkBytes) / 1ms, get_max_duration() / 1ms);
  }
}

INSTANTIATE_TEST_SUITE_P(DataCounts, HungMemberTest, testing::Values(4, 8));

}  // namespace
}  // namespace epochstore::client
