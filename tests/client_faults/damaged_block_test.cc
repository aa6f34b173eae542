// Servers send stored blocks without verifying them, so the client must find the damage.
#include "client_faults/client_fixture.h"
#include "common/coding.h"

namespace epochstore::client {
namespace {

// The parameter is whether the array is compressed.
class DamagedBlockTest : public ClientFaultsTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr size_t kChunkBytes = size_t{256} << 10;

  void SetUp() override {
    start_cluster(3, 10s);
    while (data_.size() < kArrayBytes) append_fixed(data_, client_node_.generate_random() >> 32);
    const auto writer = open_epoch(1);
    const auto array = *run(writer->require_array("array", {.data_type = DataType::kUint64,
                                                            .shape = {kArrayBytes / 8},
                                                            .chunk_shape = {kChunkBytes / 8},
                                                            .compression = GetParam()}));
    ASSERT_TRUE(run(writer->write(*array, selection_, {data_.data(), data_.size()})).is_ok());
    ASSERT_TRUE(run(writer->commit()).is_ok());
    simulation_.run_for(3s);
  }

  // Flips a bit in every chunk, but not in the index at the end of a segment.
  void damage_payloads(uint32_t server) {
    simulation::SimulatedDisk& disk = server_nodes_[server]->get_disk();
    for (const auto& [name, contents] : disk.capture_image()) {
      for (size_t offset = 0; offset + kChunkBytes / 2 < contents.size();
           offset += kChunkBytes / 4) {
        if (offset != 0) disk.flip_bit(name, offset);
      }
    }
  }

  Status read_array(std::string& bytes) {
    const auto snapshot = *run(container_->acquire_snapshot({}));
    const ReadableObject array = *run(snapshot->open_array("array"));
    bytes.assign(kArrayBytes, '\0');
    return run(snapshot->read(array, selection_, {bytes.data(), bytes.size()}));
  }

  const Selection selection_ = Hyperslab{{0}, {kArrayBytes / 8}};
  std::string data_;
};

TEST_P(DamagedBlockTest, AnotherReplicaAnswersAndTheServerRepairsItsOwn) {
  damage_payloads(0);
  std::string bytes;
  ASSERT_EQ(read_array(bytes).to_string(), "ok");
  EXPECT_TRUE(bytes == data_);
  EXPECT_GT(get_counter("client_read_checksum_failures_total"), 0);
  simulation_.run_for(10s);
  Metrics& metrics = server_nodes_[0]->get_metrics();
  EXPECT_GT(metrics.get_series("storage_damaged_replicas_total"), 0);
  EXPECT_GT(metrics.get_series("transferred_bytes_total"), 0);
}

TEST_P(DamagedBlockTest, NoDamagedByteReachesTheCaller) {
  for (uint32_t server = 0; server < 3; ++server) damage_payloads(server);
  std::string bytes;
  EXPECT_FALSE(read_array(bytes).is_ok());
  EXPECT_TRUE(bytes == std::string(kArrayBytes, '\0'));
}

INSTANTIATE_TEST_SUITE_P(Compression, DamagedBlockTest, testing::Bool());

}  // namespace
}  // namespace epochstore::client
