// A transfer to a slow target must not keep the space that its source needs for later epochs.
#include "server_fixture/server_fixture.h"

namespace epochstore::server {
namespace {

using namespace std::chrono_literals;

class TransferSpaceTest : public ServerFixture {
 protected:
  static constexpr size_t kValueBytes = 1 << 20;
  static constexpr int kValueCount = 8;

  // Overwrites all values on servers 0 and 1, and releases the previous epoch.
  void commit_values(EpochNumber epoch) {
    const std::string value(kValueBytes, static_cast<char>('a' + epoch));
    for (int index = 1; index < kValueCount; ++index) {
      write_to_servers({0, 1}, make_put(epoch, std::to_string(index), value));
    }
    commit_put(epoch, "0", value, {0, 1});
    drop_digests();
  }

  void limit_send_rates(uint64_t bytes_per_second) {
    for (const uint32_t server : {0, 1}) {
      simulation.get_network().limit_send_rate(get_node(server).get_host(), bytes_per_second);
    }
  }

  // Server 2 transfers epoch 1 during the commits of epochs 2 and 3.
  void commit_during_transfer(uint64_t capacity_bytes) {
    for (const uint32_t server : {0, 1}) {
      get_node(server).get_disk().get_options().capacity_bytes = capacity_bytes;
    }
    crash_server(2);
    commit_values(1);
    limit_send_rates(200'000);
    start_server(2);
    ASSERT_TRUE(wait_for_metric(2, "transferred_bytes_total"));
    for (const EpochNumber epoch : {2, 3}) {
      commit_values(epoch);
      simulation.run_for(5s);
    }
    limit_send_rates(100'000'000);
    ASSERT_TRUE(wait_for_install(2, 3));
    EXPECT_TRUE(read_value(2, 3, "1") == std::string(kValueBytes, 'd'));
  }

  double count_evictions() {
    return get_metric(0, "evicted_transfers_total") + get_metric(1, "evicted_transfers_total");
  }
};

TEST_F(TransferSpaceTest, SourceEndsATransferWhoseSpaceAnEpochNeeds) {
  commit_during_transfer(3 * kValueCount * kValueBytes);
  EXPECT_GT(count_evictions(), 0);
  EXPECT_EQ(get_metric(2, "salvaged_replicas_total"), 0);
}

TEST_F(TransferSpaceTest, SourceWithEnoughSpaceContinuesTheTransfer) {
  commit_during_transfer(6 * kValueCount * kValueBytes);
  EXPECT_EQ(count_evictions(), 0);
}

}  // namespace
}  // namespace epochstore::server
