#include "protocol/coding/test_batches.h"
#include "server_fixture/server_fixture.h"
#include "storage/store.h"

namespace epochstore::server {
namespace {

class SlotChangeTest : public ServerFixture {
 protected:
  // Stores the fragment of `stored_slot` on the disk of server 0, which then starts in `map_slot`.
  // Returns the batch count that the server reports at the seal.
  uint64_t count_batches_after_restart(uint32_t stored_slot, uint32_t map_slot) {
    const std::string value(4000, 'v');
    const Record record{
        .kind = RecordKind::kPut, .object = kObject, .key = "key", .payload = value};
    const Batch batch =
        build_slot_batches({kContainer, 1, GroupId(0)}, {&record, 1}, {})[stored_slot];
    crash_server(0);
    simulation::SimulatedNode& node = get_node(0);
    node.restart();
    {
      const auto store = *simulation.run_task(storage::Store::open(
          node, node.get_disk(), {.memory_bytes = 1 << 20, .segment_bytes = 1 << 20}));
      EXPECT_TRUE(store->append_batch(batch).is_ok());
      EXPECT_TRUE(simulation.run_task(store->flush_all()).is_ok());
      node.crash(simulation::CrashKind::kProcess);
    }
    coordinator.state.mutable_map()->mutable_groups(0)->mutable_members(0)->set_slot(map_slot);
    seal_epoch(1);
    start_server(0);
    simulation.run_for(std::chrono::seconds(5));
    return find_seal_report(0, 1).value().digest().batch_count();
  }
};

TEST_F(SlotChangeTest, KeepsTheFragmentsOfItsOwnSlot) {
  EXPECT_EQ(count_batches_after_restart(/*stored_slot=*/2, /*map_slot=*/2), 1);
}

TEST_F(SlotChangeTest, CertifiesNoFragmentOfAnotherSlot) {
  EXPECT_EQ(count_batches_after_restart(/*stored_slot=*/2, /*map_slot=*/0), 0);
}

}  // namespace
}  // namespace epochstore::server
