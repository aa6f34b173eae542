#include <gtest/gtest-spi.h>

#include "tests/client_faults/client_fixture.h"

namespace epochstore::client {
namespace {

// See journal/bugs/losses/earlier-acceptance-leaves-loss-markers.md. The first epoch has the
// markers of a declaration after a loss, in a container that lacks `has_accepted_loss`.
TEST_F(ClientFaultsTest, KnownIssueDeletionEndsALossThatAnEarlierReleaseAccepted) {
  start_cluster(3);
  const auto commit_field = [&](EpochNumber epoch, uint64_t length) {
    const auto writer = open_epoch(epoch);
    const ArraySpec spec{.data_type = DataType::kUint8, .shape = {length}, .chunk_shape = {1}};
    const auto array = *run(writer->require_array("field", spec));
    for (uint32_t group = 0; epoch == 1 && group < cluster_.group_count; ++group) {
      const Record marker{.kind = RecordKind::kLostKeys, .object = array->id};
      ASSERT_TRUE(run(writer->add_record(GroupId(group), marker)).is_ok());
    }
    ASSERT_TRUE(run(writer->commit()).is_ok());
  };
  commit_field(1, /*length=*/1);
  const auto writer = open_epoch(2);
  ASSERT_TRUE(run(writer->delete_object("field")).is_ok());
  ASSERT_TRUE(run(writer->commit()).is_ok());
  commit_field(3, /*length=*/64);

  const auto snapshot = *run(container_->acquire_snapshot({}));
  const auto array = *run(snapshot->open_array("field"));
  std::string bytes(64, 'x');
  const std::string result =
      run(snapshot->read(array, Hyperslab{{0}, {64}}, {bytes.data(), bytes.size()})).to_string();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result, "ok"), "data_lost");
}

}  // namespace
}  // namespace epochstore::client
