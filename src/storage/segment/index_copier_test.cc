#include <gtest/gtest.h>

#include "storage/format/segment_name.h"
#include "storage/salvage/salvage_stream.h"
#include "storage/test_store.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;
using simulation::DiskImage;

constexpr ReplicaId kReplica{kContainer, GroupId(0)};
constexpr Duration kScrubInterval = 1h;

DiskImage select_files(DiskImage image, std::string_view suffix) {
  std::erase_if(image, [&](const auto& file) { return !file.first.ends_with(suffix); });
  return image;
}

uint64_t count_file_bytes(const DiskImage& image) {
  uint64_t byte_count = 0;
  for (const auto& [name, contents] : image) byte_count += contents.size();
  return byte_count;
}

class IndexCopierTest : public ::testing::Test {
 protected:
  explicit IndexCopierTest(uint64_t seed = 1) : simulation_(seed) {}

  // Each batch has up to 100 values.
  std::vector<Batch> make_batches(size_t value_count, size_t value_bytes) {
    ++epoch_;
    std::vector<Batch> batches;
    for (size_t index = 0; index < value_count;) {
      std::vector<OwnedRecord> records;
      for (; index < value_count && records.size() < 100 &&
             records.size() * value_bytes < size_t{256} << 10;
           ++index) {
        records.push_back({RecordKind::kPut,
                           kPutObject,
                           fmt::format("key-{:08}", index),
                           {},
                           generate_bytes(simulation_.get_random(), value_bytes)});
      }
      const BatchKey key{static_cast<uint32_t>(batches.size()), 1, 0};
      batches.push_back(make_batch({kContainer, epoch_, kReplica.group, key}, records));
    }
    return batches;
  }

  void commit_values(size_t value_count, size_t value_bytes) {
    const std::vector<Batch> batches = make_batches(value_count, value_bytes);
    ASSERT_TRUE(store_.commit_batches(kReplica, epoch_, batches).is_ok());
  }

  DiskImage list_copies() const { return select_files(disk_.capture_image(), kIndexCopySuffix); }
  DiskImage list_segments() const { return select_files(disk_.capture_image(), kSegmentSuffix); }

  void edit_files(absl::FunctionRef<void(DiskImage&)> edit) {
    store_.crash_node();
    DiskImage image = disk_.capture_image();
    edit(image);
    disk_.restore_image(image);
    store_.restart_node();
  }

  void remove_files(std::string_view suffix) {
    edit_files([&](DiskImage& image) {
      std::erase_if(image, [&](const auto& file) { return file.first.ends_with(suffix); });
    });
  }

  // Removes all segments, and returns how many values a salvage of the last epoch can still name.
  size_t count_known_values() {
    remove_files(kSegmentSuffix);
    const auto source = store_->open_salvage_export(kReplica, {.epochs = {epoch_}});
    size_t value_count = 0;
    for (Buffer part; !(part = *simulation_.run_task(source->read_part(1 << 20))).empty();) {
      const auto records = decode_transfer_part(part, kReplica.group);
      for (const TransferRecord& transferred : *records) {
        value_count += transferred.record.kind == RecordKind::kLostValue;
      }
    }
    return value_count;
  }

  simulation::Simulation simulation_;
  TestStore store_{
      simulation_, "server", {.segment_bytes = 16 << 20, .scrub_interval = kScrubInterval}};
  simulation::SimulatedDisk& disk_ = store_.get_disk();
  EpochNumber epoch_ = 0;
};

TEST_F(IndexCopierTest, FlushAndInstallationDoNotWaitForTheCopy) {
  commit_values(10, 100);
  EXPECT_EQ(list_segments().size(), 1);
  EXPECT_TRUE(list_copies().empty());
  store_.wait_until_idle();
  EXPECT_EQ(count_known_values(), 10);
}

TEST_F(IndexCopierTest, CopyIsCountedAndDeletedWithItsSegment) {
  for (int count = 0; count < 3; ++count) commit_values(10, 100'000);
  store_.wait_until_idle();
  EXPECT_EQ(list_copies().size(), 3);
  EXPECT_EQ(store_->get_usage().used_bytes, disk_.get_used_bytes());
  store_->set_retained_epochs(kContainer, 3, {3});
  simulation_.run_for(30s);
  EXPECT_EQ(list_copies().size(), 1);
  EXPECT_EQ(store_->get_usage().used_bytes, disk_.get_used_bytes());
  store_->drop_replica(kReplica);
  store_.wait_until_idle();
  EXPECT_TRUE(list_copies().empty());
}

TEST_F(IndexCopierTest, CopiesAreASmallShareOfTheSegments) {
  struct Case {
    size_t value_bytes = 0;
    size_t value_count = 0;
    double max_share = 0;
  };
  for (const auto [value_bytes, value_count, max_share] :
       {Case{1 << 20, 64, 0.0005}, Case{24 << 10, 2000, 0.001}, Case{4 << 10, 10'000, 0.003},
        Case{100, 200'000, 0.1}, Case{16, 200'000, 0.33}}) {
    commit_values(value_count, value_bytes);
    store_.wait_until_idle();
    const double share = static_cast<double>(count_file_bytes(list_copies())) /
                         static_cast<double>(count_file_bytes(list_segments()));
    fmt::print("values of {} bytes: the index copies add {:.3f}%\n", value_bytes, 100 * share);
    EXPECT_GT(share, 0);
    EXPECT_LT(share, max_share);
    store_->drop_replica(kReplica);
    store_.wait_until_idle();
  }
}

TEST_F(IndexCopierTest, CopiesCountTowardTheRetainedBytes) {
  commit_values(200'000, 16);
  store_.wait_until_idle();
  store_->set_retained_epochs(kContainer, 1, {1});
  store_->request_analysis(kContainer);
  store_.wait_until_idle();
  const uint64_t file_bytes = count_file_bytes(list_segments()) + count_file_bytes(list_copies());
  EXPECT_NEAR(store_->get_retained_bytes(kContainer).at(1) +
                  store_->get_container_usage(kContainer).index_bytes.at(1),
              file_bytes, 0.1 * static_cast<double>(file_bytes));
}

// Storage versions 3 to 6 have no index copies.
TEST_F(IndexCopierTest, RestartWritesMissingCopiesAndDeletesOrphans) {
  for (const size_t value_bytes : {16, 100}) commit_values(5000, value_bytes);
  store_.wait_until_idle();
  const DiskImage copies = list_copies();
  remove_files(kIndexCopySuffix);
  edit_files([&](DiskImage& image) { image["99-7-9.index"] = copies.begin()->second; });
  store_.wait_until_idle();
  EXPECT_TRUE(list_copies() == copies);
  EXPECT_EQ(store_->get_usage().used_bytes, disk_.get_used_bytes());
}

TEST_F(IndexCopierTest, RestartRejectsTheCopyOfAnotherSegment) {
  for (const size_t value_count : {10, 20}) commit_values(value_count, 100);
  store_.wait_until_idle();
  const DiskImage copies = list_copies();
  edit_files([](DiskImage& image) { image.at("1-7-1.index").swap(image.at("2-7-2.index")); });
  store_.wait_until_idle();
  EXPECT_TRUE(list_copies() == copies);
}

TEST_F(IndexCopierTest, ScrubberRewritesADamagedCopy) {
  commit_values(5000, 16);
  store_.wait_until_idle();
  const DiskImage copies = list_copies();
  const auto& [name, contents] = *copies.begin();
  for (const size_t offset : {size_t{0}, contents.size() / 2, contents.find_last_not_of('\0')}) {
    disk_.flip_bit(name, offset);
    simulation_.run_for(kScrubInterval);
    EXPECT_TRUE(list_copies() == copies) << offset;
  }
  EXPECT_FALSE(store_->get_replica_state(kReplica).is_damaged);
}

TEST_F(IndexCopierTest, DamagedCopyStaysWhileItHasABlockThatTheIndexLacks) {
  commit_values(5000, 16);
  store_.wait_until_idle();
  edit_files([](DiskImage& image) {
    image.at("1-7-1.index").at(100) ^= 1;  // In the first block.
    std::string& segment = image.at("1-7-1.segment");
    segment.at(segment.find("key-00004", segment.size() / 2)) ^= 1;  // In a later block.
  });
  simulation_.run_for(30s);
  const auto source = store_->open_salvage_export(kReplica, {.epochs = {1}});
  std::map<RecordKind, size_t> record_counts;
  for (Buffer part; !(part = *simulation_.run_task(source->read_part(1 << 20))).empty();) {
    const auto records = decode_transfer_part(part, kReplica.group);
    for (const TransferRecord& transferred : *records) ++record_counts[transferred.record.kind];
  }
  EXPECT_EQ(record_counts[RecordKind::kLostKeys], 0);
  EXPECT_GT(record_counts[RecordKind::kLostValue], 0);
  EXPECT_GT(record_counts[RecordKind::kPut], 4000);
  EXPECT_EQ(record_counts[RecordKind::kPut] + record_counts[RecordKind::kLostValue], 5000);
}

TEST_F(IndexCopierTest, CopyWaitsForSpaceOutsideTheReserve) {
  commit_values(20'000, 100);
  store_.wait_until_idle();
  disk_.get_options().capacity_bytes = count_file_bytes(list_segments()) * 9 / 8;
  remove_files(kIndexCopySuffix);
  simulation_.run_for(30s);
  ASSERT_EQ(store_->get_usage().available_bytes, 0);
  EXPECT_TRUE(list_copies().empty());
  EXPECT_EQ(store_.get_metric("storage_missing_index_copies"), 1);
  disk_.get_options().capacity_bytes *= 2;
  simulation_.run_for(30s);
  EXPECT_EQ(store_.get_metric("storage_missing_index_copies"), 0);
  EXPECT_EQ(count_known_values(), 20'000);
}

// The parameter is the size of a key and that of a value.
class FullStoreCopyTest : public IndexCopierTest,
                          public ::testing::WithParamInterface<std::pair<size_t, size_t>> {
 protected:
  static constexpr uint64_t kCapacityBytes = 2 << 20;

  FullStoreCopyTest() {
    disk_.get_options().capacity_bytes = kCapacityBytes;
    simulation_.run_for(2s);
  }

  Batch make_random_batch(uint32_t rank) {
    const auto [key_bytes, value_bytes] = GetParam();
    std::vector<OwnedRecord> records;
    while (records.size() * (key_bytes + value_bytes) < 20'000) {
      records.push_back({RecordKind::kPut,
                         kPutObject,
                         generate_bytes(simulation_.get_random(), key_bytes),
                         {},
                         generate_bytes(simulation_.get_random(), value_bytes)});
    }
    return make_batch({kContainer, epoch_, kReplica.group, {rank, 1, 0}}, records);
  }

  void expect_full_store_with_all_copies() {
    simulation_.run_for(30s);
    EXPECT_GT(disk_.get_used_bytes(), kCapacityBytes / 2);
    EXPECT_EQ(store_.get_metric("storage_missing_index_copies"), 0);
    EXPECT_EQ(list_copies().size(), list_segments().size());
  }
};

TEST_P(FullStoreCopyTest, AdmissionLeavesSpaceForTheCopy) {
  epoch_ = 1;
  std::vector<Batch> batches;
  for (uint32_t rank = 0;; ++rank) {
    Batch batch = make_random_batch(rank);
    if (!store_->append_batch(batch).is_ok()) break;
    batches.push_back(std::move(batch));
  }
  ASSERT_TRUE(store_.commit_batches(kReplica, 1, batches).is_ok());
  expect_full_store_with_all_copies();
}

TEST_P(FullStoreCopyTest, CatchUpLeavesSpaceForTheCopy) {
  TestStore peer(simulation_, "peer");
  do {
    ++epoch_;
    ASSERT_TRUE(peer.commit_batches(kReplica, epoch_, {make_random_batch(0)}).is_ok());
  } while (store_.import_replica(peer, kReplica, epoch_ - 1).is_ok());
  expect_full_store_with_all_copies();
}

INSTANTIATE_TEST_SUITE_P(Sizes, FullStoreCopyTest,
                         ::testing::Values(std::pair(1000, 40'000), std::pair(200, 100),
                                           std::pair(12, 16)));

class IndexCopierFaultTest : public IndexCopierTest, public ::testing::WithParamInterface<int> {
 protected:
  IndexCopierFaultTest() : IndexCopierTest(GetParam()) {}
};

TEST_P(IndexCopierFaultTest, CopiesAreCompleteAfterPowerLossesAndDiskErrors) {
  simulation::Random& random = simulation_.get_random();
  for (int count = 0; count < 3; ++count) commit_values(3000, random.pick_value<size_t>({16, 300}));
  ASSERT_TRUE(simulation_.run_task(store_->flush_all()).is_ok());
  remove_files(kIndexCopySuffix);
  for (int count = 0; count < 5; ++count) {
    simulation_.run_for(random.generate_duration(0ms, 3ms));
    store_.crash_node();
    store_.restart_node();
  }
  simulation::DiskOptions& options = disk_.get_options();
  options.write_failure_probability = options.sync_failure_probability = 0.5;
  simulation_.run_for(30s);
  options.write_failure_probability = options.sync_failure_probability = 0;
  simulation_.run_for(30s);
  EXPECT_EQ(store_->get_usage().used_bytes, disk_.get_used_bytes());
  const DiskImage copies = list_copies();
  store_.crash_node();
  EXPECT_TRUE(list_copies() == copies) << "the copies are durable";
  store_.restart_node();
  EXPECT_EQ(count_known_values(), 3000);
  remove_files(kIndexCopySuffix);
  EXPECT_EQ(count_known_values(), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, IndexCopierFaultTest, ::testing::Range(0, 30));

}  // namespace
}  // namespace epochstore::storage::testing
