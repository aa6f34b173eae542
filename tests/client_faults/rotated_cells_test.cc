// Coded arrays that are written in latitude bands, by clients with and without rotated cells.
#include <random>

#include "client/epoch/sessions.h"
#include "tests/client_faults/coded_fixture.h"

namespace epochstore::client {
namespace {

class RotatedCellsTest : public CodedClusterTest {
 protected:
  static constexpr uint64_t kLevelCount = 128;
  static constexpr uint64_t kRowCount = 16;
  static constexpr uint64_t kRowBytes = 512;

  RotatedCellsTest() { start_coded_cluster(6); }

  // Overwrites the first `band_count` rows of all levels, with one record per row. Release 0.9.0
  // ignores `has_rotated_cells`, and declares the array without it.
  void commit_bands(EpochNumber epoch, uint64_t band_count, bool is_old_release = false) {
    const auto writer = open_epoch(epoch);
    if (is_old_release) writer->get_session()->epoch->container->allows_rotated_cells = false;
    const auto array = *run(writer->require_array("bands", spec_));
    if (is_old_release) array->has_rotated_cells = false;
    for (uint64_t row = 0; row < band_count; ++row) {
      std::string band(kLevelCount * kRowBytes, '\0');
      std::ranges::generate(band, std::ref(random_));
      for (uint64_t level = 0; level < kLevelCount; ++level) {
        expected_.replace((level * kRowCount + row) * kRowBytes, kRowBytes, band, level * kRowBytes,
                          kRowBytes);
      }
      const Hyperslab selection{{0, row, 0}, {kLevelCount, 1, kRowBytes}};
      ASSERT_TRUE(run(writer->write(*array, selection, {band.data(), band.size()})).is_ok());
    }
    ASSERT_EQ(run(writer->commit()).status().to_string(), "ok");
  }

  // Returns the array's `has_rotated_cells`.
  bool check_array(bool is_old_release = false) {
    const auto snapshot = *run(container_->acquire_snapshot({}));
    const ReadableObject stored = *run(snapshot->open_array("bands"));
    ReadableObject array = stored;
    if (is_old_release) array.has_rotated_cells = false;
    std::string bytes(expected_.size(), '\0');
    const Status status =
        run(snapshot->read(array, Hyperslab{{0, 0, 0}, spec_.shape}, {bytes.data(), bytes.size()}));
    EXPECT_EQ(status.to_string(), "ok");
    EXPECT_TRUE(bytes == expected_);
    return stored.has_rotated_cells;
  }

  const ArraySpec spec_{.data_type = DataType::kUint8,
                        .shape = {kLevelCount, kRowCount, kRowBytes},
                        .chunk_shape = {kLevelCount, kRowCount, kRowBytes}};
  std::string expected_ = std::string(kLevelCount * kRowCount * kRowBytes, '\0');
  std::mt19937 random_{1};
};

TEST_F(RotatedCellsTest, BandsGetTheGainOfTheCodeInEveryEpoch) {
  for (EpochNumber epoch = 1; epoch <= 3; ++epoch) {
    commit_bands(epoch, kRowCount);
    EXPECT_NEAR(
        get_counter("client_sent_bytes_total") / static_cast<double>(epoch * expected_.size()), 1.5,
        0.03);
    EXPECT_TRUE(check_array());
  }
  EXPECT_EQ(sum_metric("served_fragment_bytes_total"), 0);
  for (const uint32_t server : {1, 4}) simulation_.isolate_node(*server_nodes_[server]);
  check_array();
  EXPECT_GT(sum_metric("served_fragment_bytes_total"), 0);
}

TEST_F(RotatedCellsTest, ClientsWithEitherGridReadTheRecordsOfBoth) {
  commit_bands(1, kRowCount);
  check_array(/*is_old_release=*/true);
  commit_bands(2, kRowCount / 2, /*is_old_release=*/true);
  check_array(/*is_old_release=*/true);
  EXPECT_FALSE(check_array());
}

TEST_F(RotatedCellsTest, ExistingArrayKeepsItsGrid) {
  commit_bands(1, kRowCount, /*is_old_release=*/true);
  commit_bands(2, kRowCount / 2);
  EXPECT_FALSE(check_array());
  EXPECT_EQ(sum_metric("served_fragment_bytes_total"), 0);
}

}  // namespace
}  // namespace epochstore::client
