// Digests are equal in all slots, so only the stored slot keeps a replica from mixing fragments.
#include "storage/coding/test_coded_store.h"

namespace epochstore::storage::testing {
namespace {

class SlotTest : public CodedStoreTest {
 protected:
  SlotTest() { start_group(2); }

  std::vector<OwnedRecord> generate_records() {
    return {make_write(0, 0, generate_bytes(random_, 20'000))};
  }
  Status flush_epoch(TestStore& store) {
    return simulation_.run_task(store->flush_epoch(kContainer, epoch_ + 1));
  }
  static void restart_store(TestStore& store) {
    store.crash_node();
    store.restart_node();
  }
};

TEST_F(SlotTest, RefusesAnotherSlotUntilTheReplicaIsDropped) {
  commit_epoch(generate_records());
  TestStore& store = members_[1]->store;
  store->rewind_replica(kReplica, 1);
  ASSERT_TRUE(simulation_.run_task(store->flush_all()).is_ok());
  restart_store(store);
  EXPECT_EQ(store->get_replica_state(kReplica).slot, 1);
  const auto batches = make_epoch(generate_records());
  EXPECT_EQ(store->append_batch(batches[2][0]).code(), ErrorCode::kConflict);
  EXPECT_EQ(store.import_replica(members_[2]->store, kReplica, 0).code(), ErrorCode::kConflict);
  store->drop_replica(kReplica);
  EXPECT_TRUE(store->append_batch(batches[2][0]).is_ok());
  EXPECT_EQ(store->get_replica_state(kReplica).slot, 2);
}

// The other group keeps the segment with the batch of the old slot.
TEST_F(SlotTest, RestartIgnoresBatchesOfThePreviousSlot) {
  TestStore& store = members_[0]->store;
  const auto batches = make_epoch(generate_records());
  ASSERT_TRUE(store->append_batch(batches[0][0]).is_ok());
  ASSERT_TRUE(store->append_batch(make_epoch(generate_records(), GroupId(1))[0][0]).is_ok());
  ASSERT_TRUE(simulation_.run_task(store->flush_all()).is_ok());
  // The next manifest write follows a delay, and thus the segment's.
  store.get_disk().get_options().write_failure_probability = 1;
  ASSERT_FALSE(simulation_.run_task(store->force_manifest_write()).is_ok());
  store.get_disk().get_options() = {};
  store->drop_replica(kReplica);
  ASSERT_TRUE(store->append_batch(batches[3][0]).is_ok());
  ASSERT_TRUE(flush_epoch(store).is_ok());
  restart_store(store);
  EXPECT_EQ(store->get_replica_state(kReplica).slot, 3);
  EXPECT_EQ(store.export_batches(kReplica, 1)->begin()->second.view(), batches[3][0].encoding);
}

TEST_F(SlotTest, BatchesHaveTheirSlotWithoutAManifest) {
  TestStore& store = members_[2]->store;
  ASSERT_TRUE(store->append_batch(make_epoch(generate_records())[2][0]).is_ok());
  ASSERT_TRUE(flush_epoch(store).is_ok());
  store.crash_node();
  simulation::DiskImage image = store.get_disk().capture_image();
  std::erase_if(image, [](const auto& file) { return file.first.starts_with("MANIFEST"); });
  store.get_disk().restore_image(image);
  store.restart_node();
  EXPECT_EQ(store->count_batches(kReplica, 1), 1);
  EXPECT_EQ(store->get_replica_state(kReplica).slot, 2);
}

TEST_F(SlotTest, ImportRefusesRecordsOfAnotherSlot) {
  commit_epoch(generate_records());
  TestStore target(simulation_, "target");
  for (const std::optional<uint32_t> slot : {std::optional<uint32_t>(), std::optional(1U)}) {
    const std::unique_ptr<Export> source = members_[0]->store->open_export(kReplica, 0);
    const std::unique_ptr<Import> import =
        target->open_import(kReplica, {.through_epoch = 1, .slot = slot});
    EXPECT_EQ(target.copy_parts(*source, *import, 4096).code(), ErrorCode::kCorruption);
  }
}

}  // namespace
}  // namespace epochstore::storage::testing
