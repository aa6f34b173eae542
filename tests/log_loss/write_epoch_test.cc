// What a client of protocol version 8 decodes from the catalog entries of a copy.
#include "log_loss/test_cluster.h"
#include "protocol/data/catalog.h"

namespace epochstore::log_loss {
namespace {

TEST(WriteEpochTest, NegativeValueIsZeroInTheUnsignedField) {
  constexpr auto kWriteEpoch = static_cast<EpochNumber>(-2);
  TestCluster cluster;
  simulation::Simulation& simulation = cluster.simulation;
  const auto client = cluster.make_client();
  const auto container = *simulation.run_task(client->create_container("clone"));
  const auto writer = *simulation.run_task(container.open_epoch(1, {"run"}));
  (*simulation.run_task(writer->require_key_value("tracer")))
      ->inherit_write_epoch(kWriteEpoch, /*source_epoch=*/5);
  ASSERT_TRUE(simulation.run_task(writer->commit()).is_ok());

  const auto snapshot = *simulation.run_task(container.acquire_snapshot({}));
  EXPECT_EQ(*simulation.run_task(snapshot->get_write_epoch("tracer")), kWriteEpoch);
  const auto page = *simulation.run_task(snapshot->list_readable_entries(kCatalogObject, {}));
  ASSERT_EQ(page.entries.size(), 1);
  wire::CatalogValue value;
  ASSERT_TRUE(value.ParseFromString(page.entries[0].value));
  EXPECT_EQ(value.write_epoch(), 0);
}

}  // namespace
}  // namespace epochstore::log_loss
