#include <gtest/gtest.h>

#include "storage/test_store.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;

constexpr ReplicaId kReplica{kContainer, GroupId(0)};
constexpr EpochNumber kEpoch = 1;
constexpr ObjectId kObject{5, 5};

class ReceivedBatchTest : public ::testing::TestWithParam<uint64_t> {
 protected:
  // Returns batches of one value each, decoded from one payload at a random block offset.
  std::vector<Batch> receive_batches(const std::vector<size_t>& value_sizes) {
    std::string encodings;
    for (const size_t size : value_sizes) {
      const auto sequence = static_cast<uint32_t>(values_.size());
      values_.push_back(generate_bytes(random_, size));
      std::vector<OwnedRecord> records{
          {RecordKind::kPut, kObject, std::to_string(sequence), {}, values_.back()}};
      batches_.push_back(
          make_batch({kContainer, kEpoch, kReplica.group, {0, 1, sequence}}, records, sequence));
      encodings += batches_.back().bytes.view();
    }
    const size_t offset = random_.generate_below(kDiskBlockBytes);
    const Buffer payload =
        Buffer::allocate_aligned(offset + encodings.size()).slice(offset, encodings.size());
    std::ranges::copy(encodings, payload.data());
    return *decode_batches(payload);
  }

  void append_batches(std::span<const Batch> batches) {
    for (const Batch& batch : batches) ASSERT_TRUE(store_->append_batch(batch).is_ok());
  }

  void flush_epoch() {
    ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, kEpoch)).is_ok());
  }

  void install_and_check_values() {
    ASSERT_TRUE(store_->install_epoch(kReplica, kEpoch, compute_digest(batches_)));
    const auto view = store_->open_view(kReplica, kEpoch);
    for (size_t index = 0; index < values_.size(); ++index) {
      const auto value = simulation_.run_task(view->get_value(kObject, std::to_string(index)));
      ASSERT_TRUE(value.is_ok() && value->has_value()) << index;
      ASSERT_TRUE(value->value().view() == values_[index]) << index;
    }
  }

  double get_zero_copy_bytes() const { return store_.get_metric("storage_zero_copy_bytes_total"); }

  simulation::Simulation simulation_{GetParam()};
  simulation::Random& random_ = simulation_.get_random();
  TestStore store_{simulation_, "server"};
  std::vector<Batch> batches_;
  std::vector<std::string> values_;
};

TEST_P(ReceivedBatchTest, AnyMixOfSizesAndDuplicatesIsDurableAfterAFlush) {
  for (int payload_index = 0; payload_index < 8; ++payload_index) {
    std::vector<size_t> sizes(1 + random_.generate_below(6));
    for (size_t& size : sizes) {
      size = random_.generate_below(random_.pick_value<size_t>({100, 100'000, 400'000, 1'500'000}));
    }
    const std::vector<Batch> batches = receive_batches(sizes);
    if (random_.generate_bool(0.3)) append_batches({&batches[batches.size() / 2], 1});
    append_batches(batches);
    if (random_.generate_bool(0.3)) simulation_.run_for(150ms);
  }
  flush_epoch();
  EXPECT_GT(get_zero_copy_bytes(), 0);
  if (random_.generate_bool(0.5)) {
    store_.crash_node();
    store_.restart_node();
  }
  install_and_check_values();
}

TEST_P(ReceivedBatchTest, ScanOfAnUnfinishedSegmentSkipsPadding) {
  for (int index = 0; index < 3; ++index) append_batches(receive_batches({200'000, 100'001}));
  EXPECT_GT(get_zero_copy_bytes(), 3 * (300'000 - 2 * kDiskBlockBytes));
  // The last partial block is not written before a flush, so the last batch is lost.
  append_batches(receive_batches({9000}));
  simulation_.run_for(1s);
  store_.crash_node(simulation::CrashKind::kProcess);
  store_.restart_node();
  EXPECT_GE(store_->get_durable_digest(kReplica, kEpoch).batch_count, 6);
  append_batches({&batches_.back(), 1});
  flush_epoch();
  install_and_check_values();
}

TEST_P(ReceivedBatchTest, SmallPartOfAPayloadDoesNotKeepItAllocated) {
  const std::vector<Batch> batches = receive_batches({300'000, 700'000});
  append_batches({&batches.front(), 1});
  flush_epoch();
  EXPECT_EQ(get_zero_copy_bytes(), 0);
}

TEST_P(ReceivedBatchTest, PackedPayloadsAreWrittenWithoutASecondCopy) {
  for (int window_index = 0; window_index < 4; ++window_index) {
    std::vector<size_t> sizes(window_index == 0 ? 700 : random_.pick_value<size_t>({2, 10, 300}));
    for (size_t& size : sizes) size = random_.generate_below(4000);
    append_batches(receive_batches(sizes));
    append_batches(receive_batches({20'000}));  // Verbatim, and copied.
    simulation_.run_for(300ms);
  }
  flush_epoch();
  EXPECT_GT(get_zero_copy_bytes(), 1'000'000);
  store_.crash_node();
  store_.restart_node();
  install_and_check_values();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReceivedBatchTest, ::testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace epochstore::storage::testing
