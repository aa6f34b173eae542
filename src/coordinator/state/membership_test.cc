#include "coordinator/state/membership.h"

#include <gtest/gtest.h>

#include "coordinator/placement/server_loads.h"
#include "coordinator/state/state_machine.h"
#include "coordinator/test_messages.h"

namespace epochstore::coordinator {
namespace {

using ::testing::ElementsAre;

// Three servers in a map that an earlier release formatted.
class UpgradedPlacementTest : public ::testing::Test {
 protected:
  UpgradedPlacementTest() {
    wire::ClusterMap map = *make_initial_map(make_cluster(3, 4));
    map.clear_placement();
    EXPECT_THAT(membership_.format_cluster(map), is_ok());
  }

  void register_server(uint32_t server, uint64_t drive_bytes) {
    EXPECT_THAT(membership_.register_server(parse_text<stored::RegisterServer>(
                    "request <server: {} start_nonce: {} drive_bytes: {}>", server, ++start_nonce_,
                    drive_bytes)),
                is_ok());
  }

  Membership membership_;
  uint64_t start_nonce_ = 0;
};

TEST_F(UpgradedPlacementTest, DifferentDrivesKeepEqualSharesUntilTheOperatorDecides) {
  register_server(0, 1000);
  register_server(1, 1000);
  register_server(2, 4000);
  EXPECT_THAT(membership_.list_weights(), ElementsAre(1, 1, 1));
  EXPECT_THAT(membership_.set_placement(wire::BY_DRIVE_SIZE), is_ok());
  EXPECT_THAT(membership_.list_weights(), ElementsAre(1000, 1000, 4000));
}

TEST_F(UpgradedPlacementTest, EqualDrivesAreWeighedAgainstLaterOnes) {
  for (const uint32_t server : {0, 1, 2}) register_server(server, 1000 + server);
  register_server(2, 4000);
  EXPECT_THAT(membership_.list_weights(), ElementsAre(1000, 1000, 4000));
}

TEST_F(UpgradedPlacementTest, AChosenEqualPlacementStays) {
  EXPECT_THAT(membership_.set_placement(wire::EQUAL), is_ok());
  for (const uint32_t server : {0, 1, 2}) register_server(server, 1000);
  register_server(2, 4000);
  EXPECT_THAT(membership_.list_weights(), ElementsAre(1, 1, 1));
}

}  // namespace
}  // namespace epochstore::coordinator
