#include <gtest/gtest.h>

#include "protocol/data/stored_object.h"
#include "storage/test_store.h"

namespace epochstore::storage::testing {
namespace {

constexpr ReplicaId kReplica{kContainer, GroupId(3)};

TEST(StoredObjectsTest, PagesHaveEachObjectOfTheViewOnce) {
  simulation::Simulation simulation(1);
  TestStore store(simulation, "server");
  std::vector<ObjectId> expected_ids;
  std::vector<OwnedRecord> records;
  for (const int key_count : {1, 1000, 0, 255, 256, 2, 3000}) {
    const ObjectId id = expected_ids.emplace_back(ObjectId{7, 254 + expected_ids.size()});
    records.push_back({RecordKind::kEraseObject, id});
    for (int index = 0; index < key_count; ++index) {
      const std::string key =
          index == 0 ? std::string(kMaxKeyBytes, '\xff') : std::to_string(index);
      records.push_back({RecordKind::kPut, id, key});
    }
  }
  for (const EpochNumber epoch : {1, 2, 3}) {
    if (epoch == 3) records.push_back({RecordKind::kPut, {8, 8}, "later"});
    const Batch batch = make_batch({kContainer, epoch, kReplica.group, {0, 1, 0}}, records);
    ASSERT_TRUE(store.commit_batches(kReplica, epoch, {batch}).is_ok());
  }
  const std::shared_ptr<View> view = store->open_view(kReplica, 2);
  for (const uint32_t limit : {1, 2, 3, 100}) {
    std::vector<ObjectId> ids;
    for (ListQuery query{.limit = limit, .lists_stored_objects = true};;) {
      const KeyPage page = *simulation.run_task(view->list_keys(query));
      for (const KeyValuePair& entry : page.entries) {
        const StoredObject object = decode_stored_object(entry.value).value_or(StoredObject());
        EXPECT_EQ(object.group, kReplica.group);
        ids.push_back(object.id);
      }
      if (!page.next_start_key) break;
      // A client continues in both ways.
      query.start_key = limit == 2 ? *page.next_start_key : page.entries.back().key + '\0';
    }
    EXPECT_EQ(ids, expected_ids) << limit;
  }
  const ListQuery query{
      .prefix = encode_object_id(expected_ids[1]), .limit = 100, .lists_stored_objects = true};
  const KeyPage page = *simulation.run_task(view->list_keys(query));
  ASSERT_EQ(page.entries.size(), 1);
  EXPECT_EQ(page.entries.front().value, encode_stored_object({kReplica.group, expected_ids[1]}));
}

}  // namespace
}  // namespace epochstore::storage::testing
