#include "storage/store.h"

#include <gtest/gtest.h>

#include "protocol/data/placement.h"
#include "storage/test_store.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;

constexpr ReplicaId kReplica{kContainer, GroupId(0)};
constexpr ReplicaId kOtherReplica{kContainer, GroupId(1)};
constexpr char kLongValue[] = "a value that is too long to be stored in its index entry";

class StoreTest : public ::testing::Test {
 protected:
  void commit_value(EpochNumber epoch, const std::string& value) {
    const Batch batch = make_put_batch(kReplica, epoch, 0, "key", value);
    ASSERT_TRUE(store_.commit_batches(kReplica, epoch, {batch}).is_ok());
  }

  // Returns "absent" or the error's name if there is no value.
  std::string get_value(const TestStore& store, EpochNumber epoch, const std::string& key = "key") {
    const std::shared_ptr<View> view = store->open_view(kReplica, epoch);
    const auto value = simulation_.run_task(view->get_value(kPutObject, key));
    if (!value.is_ok()) return std::string(get_error_name(value.status().code()));
    return std::string(*value ? (*value)->view() : "absent");
  }

  bool is_damaged() const { return store_->get_replica_state(kReplica).is_damaged; }

  simulation::Simulation simulation_{1};
  TestStore store_{simulation_, "server", {.scrub_interval = 1h}};
};

TEST_F(StoreTest, InstallsOnlyDurableBatchesWithExpectedDigest) {
  const Batch batch = make_put_batch(kReplica, 1, 0, "key", "value");
  ASSERT_TRUE(store_->append_batch(batch).is_ok());
  EXPECT_EQ(store_->get_durable_digest(kReplica, 1), Digest());
  EXPECT_FALSE(store_->install_epoch(kReplica, 1, compute_digest({batch})));
  ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, 1)).is_ok());
  EXPECT_FALSE(store_->install_epoch(kReplica, 1, compute_digest({batch, batch})));
  EXPECT_EQ(get_value(store_, 1), "absent");
  EXPECT_TRUE(store_->install_epoch(kReplica, 1, compute_digest({batch})));
  EXPECT_EQ(get_value(store_, 1), "value");
  EXPECT_EQ(store_->append_batch(batch).code(), ErrorCode::kEpochClosed);
}

TEST_F(StoreTest, DiscardedBatchStaysInvisibleWhenItsEpochIsInstalled) {
  ASSERT_TRUE(store_->append_batch(make_put_batch(kOtherReplica, 1, 0, "other", "")).is_ok());
  ASSERT_TRUE(store_->append_batch(make_put_batch(kReplica, 1, 9, "key", "discarded")).is_ok());
  store_->discard_epoch(kReplica, 1);
  commit_value(1, "committed");
  EXPECT_EQ(get_value(store_, 1), "committed");
}

TEST_F(StoreTest, RefusesValueAboveMaxBytes) {
  commit_value(1, "value");
  const std::shared_ptr<View> view = store_->open_view(kReplica, 1);
  EXPECT_EQ(simulation_.run_task(view->get_value(kPutObject, "key", 4)).status().code(),
            ErrorCode::kLimitExceeded);
  EXPECT_TRUE(simulation_.run_task(view->get_value(kPutObject, "key", 5)).is_ok());
}

TEST_F(StoreTest, StoresSmallBatchesOfOneGroupTogether) {
  constexpr uint32_t kGroupCount = 50;
  std::vector<Batch> first_group_batches;
  for (uint32_t rank = 0; rank < 100; ++rank) {
    for (uint32_t group = 0; group < kGroupCount; ++group) {
      const Batch batch = make_put_batch({kContainer, GroupId(group)}, 1, rank,
                                         std::to_string(rank), std::string(200, 'x'));
      ASSERT_TRUE(store_->append_batch(batch).is_ok());
      if (group == 0) first_group_batches.push_back(batch);
    }
  }
  ASSERT_TRUE(store_.commit_batches(kReplica, 1, first_group_batches).is_ok());
  store_.wait_until_idle();
  const uint64_t initial_read_bytes = store_.get_disk().get_read_bytes();  // For the index copy.
  const std::shared_ptr<View> view = store_->open_view(kReplica, 1);
  EXPECT_EQ(simulation_.run_task(view->compute_summary())->byte_count, 20'000U);
  EXPECT_LT(store_.get_disk().get_read_bytes() - initial_read_bytes, 100'000U);
}

// Salvages of 0.4.0 marked the objects, but not the group.
TEST_F(StoreTest, SummaryReportsLostKeysOfAnEarlierEpoch) {
  commit_value(1, "value");
  std::vector<OwnedRecord> records{{RecordKind::kLostKeys, kPutObject, {}, {}, {}}};
  const Batch batch = make_batch({kContainer, 2, kReplica.group, {0, 1, 0}}, records);
  ASSERT_TRUE(store_.commit_batches(kReplica, 2, {batch}).is_ok());
  commit_value(3, "value");
  const std::shared_ptr<View> view = store_->open_view(kReplica, 3);
  EXPECT_TRUE(simulation_.run_task(view->compute_summary())->has_lost_keys);
}

TEST_F(StoreTest, FailedSyncForgetsBatches) {
  const Batch batch = make_put_batch(kReplica, 1, 0, "key", "value");
  store_.get_disk().get_options().sync_failure_probability = 1;
  EXPECT_EQ(store_.commit_batches(kReplica, 1, {batch}).code(), ErrorCode::kIoError);
  store_.get_disk().get_options() = {};
  std::ignore = simulation_.run_task(store_->flush_epoch(kContainer, 1));
  EXPECT_EQ(store_->get_durable_digest(kReplica, 1), Digest());
  EXPECT_EQ(store_->count_batches(kReplica, 1), 0U);
  commit_value(1, "value");
}

TEST_F(StoreTest, RecoversPendingBatchesWithoutReadingPayloads) {
  std::vector<Batch> batches{make_put_batch(kReplica, 1, 0, "name", "spec", kCatalogObject)};
  for (uint32_t rank = 1; rank < 100; ++rank) {
    batches.push_back(make_put_batch(kReplica, 1, rank, "key", std::string(200'000, 'x')));
  }
  for (const Batch& batch : batches) ASSERT_TRUE(store_->append_batch(batch).is_ok());
  ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, 1)).is_ok());
  store_.wait_until_idle();
  store_.crash_node();
  store_.restart_node();
  // Only the last segment, which is not full, is scanned.
  EXPECT_LT(store_.get_disk().get_read_bytes(), TestOptions().segment_bytes);
  EXPECT_EQ(store_->get_durable_digest(kReplica, 1), compute_digest(batches));
  const auto updates = store_->get_catalog_updates(kReplica, 1);
  ASSERT_EQ(updates.size(), 1U);
  EXPECT_EQ(updates.at("name").at(0).value, "spec");
}

TEST_F(StoreTest, ScrubFindsDamageAndFullImportRepairsIt) {
  commit_value(1, kLongValue);
  TestStore peer(simulation_, "peer");
  ASSERT_TRUE(peer.import_replica(store_, kReplica, 0).is_ok());
  store_.flip_bit_in(kLongValue);
  ASSERT_TRUE(simulation_.run_until([&] { return is_damaged(); }, 2h));
  EXPECT_EQ(get_value(store_, 1), "corruption");

  simulation_.run_for(10min);
  store_.crash_node();
  store_.restart_node();
  EXPECT_TRUE(is_damaged());
  ASSERT_TRUE(store_.import_replica(peer, kReplica, 0).is_ok());
  EXPECT_FALSE(is_damaged());
  EXPECT_EQ(get_value(store_, 1), kLongValue);
}

TEST_F(StoreTest, TransientReadErrorsLeaveNoLastingDamage) {
  commit_value(1, "value");
  store_.get_disk().get_options().read_failure_probability = 1;
  EXPECT_EQ(get_value(store_, 1), "corruption");
  EXPECT_TRUE(is_damaged());
  store_.get_disk().get_options() = {};
  EXPECT_TRUE(simulation_.run_until([&] { return !is_damaged(); }, 5min));
  EXPECT_EQ(get_value(store_, 1), "value");
}

TEST_F(StoreTest, CorruptPendingBatchIsForgotten) {
  const Batch batch = make_put_batch(kReplica, 1, 0, "key", "pending value");
  ASSERT_TRUE(store_->append_batch(batch).is_ok());
  ASSERT_TRUE(simulation_.run_task(store_->flush_epoch(kContainer, 1)).is_ok());
  store_.flip_bit_in("pending value");
  const auto read = store_.export_batches(kReplica, 1);
  EXPECT_EQ(read.status().code(), ErrorCode::kCorruption);
  EXPECT_EQ(store_->get_durable_digest(kReplica, 1), Digest());
  commit_value(1, "pending value");
  EXPECT_EQ(get_value(store_, 1), "pending value");
}

TEST_F(StoreTest, MetadataIsAsDurableAsTheNextInstallation) {
  store_->set_metadata("erased", "value");
  store_->set_metadata("erased", "");
  store_->set_metadata("key", "first");
  commit_value(1, "value");
  ASSERT_TRUE(simulation_.run_until(
      [&] { return store_->get_replica_state(kReplica).durable_through == 1; },
      std::chrono::milliseconds(500)));
  store_.crash_node();
  store_.restart_node();
  EXPECT_EQ(store_->get_metadata(), (Metadata{{"key", "first"}}));

  store_->set_metadata("key", "second");
  simulation_.run_for(std::chrono::seconds(2));
  store_.crash_node();
  store_.restart_node();
  EXPECT_EQ(store_->get_metadata(), (Metadata{{"key", "second"}}));
}

TEST_F(StoreTest, ImportRefusesCorruptPartAndDroppedReplica) {
  commit_value(1, "value");
  TestStore target(simulation_, "target");
  const auto source = store_->open_export(kReplica, 0);
  const Buffer part = *simulation_.run_task(source->read_part(1000));
  const Buffer corrupt_part = Buffer::copy_from(part.view());
  corrupt_part.data()[part.size() - 1] ^= 1;

  auto input = target->open_import(kReplica, source->get_range());
  EXPECT_EQ(simulation_.run_task(input->add_part(corrupt_part)).code(), ErrorCode::kCorruption);
  EXPECT_FALSE(simulation_.run_task(input->install()).is_ok());
  input = target->open_import(kReplica, source->get_range());
  ASSERT_TRUE(simulation_.run_task(input->add_part(part)).is_ok());
  target->drop_replica(kReplica);
  EXPECT_EQ(simulation_.run_task(input->install()).code(), ErrorCode::kConflict);
  EXPECT_EQ(get_value(target, 1), "absent");
}

TEST_F(StoreTest, ImportFailsIfTheBatchesOfAnOmittedEpochAreGone) {
  const std::vector batches{make_put_batch(kReplica, 1, 0, "key", "value")};
  ASSERT_TRUE(store_.commit_batches(kReplica, 1, batches).is_ok());
  TestStore target(simulation_, "target");
  ASSERT_TRUE(target->append_batch(batches[0]).is_ok());
  ASSERT_TRUE(simulation_.run_task(target->flush_epoch(kContainer, 1)).is_ok());
  const auto source = store_->open_export(kReplica, 0, /*omittable_after_epoch=*/0);
  const auto input =
      target->open_import(kReplica, source->get_range(), {{1, compute_digest(batches)}});
  ASSERT_TRUE(simulation_.run_task(source->read_part(1000))->empty());
  target->discard_epoch(kReplica, 1);
  EXPECT_EQ(simulation_.run_task(input->install()).code(), ErrorCode::kConflict);
  EXPECT_EQ(target->get_replica_state(kReplica).installed_through, 0U);
}

}  // namespace
}  // namespace epochstore::storage::testing
