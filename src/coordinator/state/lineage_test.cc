#include "coordinator/state/lineage.h"

#include <gtest/gtest.h>

#include "simulated_runtime/random.h"

namespace epochstore::coordinator {
namespace {

bool is_admitted(const Lineage& lineage, const wire::LogRevision& revision) {
  wire::RegisterServerRequest request;
  *request.mutable_revision() = revision;
  return lineage.check_registration(request).is_ok();
}

// Starts with a new leadership, as a log does after each restart. Returns the added revisions.
std::vector<wire::LogRevision> extend_lineage(Lineage& lineage, simulation::Random& random) {
  std::vector<wire::LogRevision> revisions;
  uint64_t leadership = 0;
  for (uint64_t count = random.generate_between(1, 20); count > 0; --count) {
    if (leadership == 0 || random.generate() % 4 == 0) leadership = random.generate() | 1;
    lineage.add_revision(leadership);
    revisions.push_back(lineage.get_revision());
  }
  return revisions;
}

TEST(LineageTest, AdmitsExactlyItsOwnRevisions) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    simulation::Random random(seed);
    Lineage original;
    const auto common_revisions = extend_lineage(original, random);
    Lineage restored(original.save_state());
    original.add_revision(original.get_revision().leadership());
    const wire::LogRevision first_lost_revision = original.get_revision();
    const auto original_revisions = extend_lineage(original, random);
    for (const auto& revision : extend_lineage(restored, random)) {
      EXPECT_TRUE(is_admitted(restored, revision));
      EXPECT_FALSE(is_admitted(original, revision));
    }
    EXPECT_FALSE(is_admitted(restored, first_lost_revision));
    for (const auto& revision : original_revisions) EXPECT_FALSE(is_admitted(restored, revision));
    for (const auto& revision : common_revisions) EXPECT_TRUE(is_admitted(restored, revision));
  }
}

TEST(LineageTest, RebuiltLogChecksTheLastRevisionThatChangedMoreThanPins) {
  Lineage original;
  original.add_revision(1);
  Lineage fork = original;
  original.add_revision(2);
  fork.add_revision(3);
  stored::Lineage state = original.save_state();
  state.set_rebuild_number(100);
  state.add_last_revisions()->set_number(100);
  const Lineage rebuilt(state);
  for (const uint64_t leadership : {4, 5}) {
    original.add_revision(leadership, /*changes_only_pins=*/true);
    fork.add_revision(leadership, /*changes_only_pins=*/true);
    EXPECT_TRUE(is_admitted(rebuilt, original.get_revision()));
    EXPECT_FALSE(is_admitted(rebuilt, fork.get_revision()));
  }
}

TEST(LineageTest, ForkLeadershipsReachPastSeveralUncommittedOnes) {
  Lineage lost;
  lost.add_revision(1);
  Lineage restarted = lost;
  lost.add_revision(2);
  for (const uint64_t leadership : {3, 4, 5}) restarted.add_revision(leadership);
  restarted.add_majority_restart(/*leadership=*/6, /*uptime_ms=*/0);
  ASSERT_TRUE(restarted.confirm_restart(1));
  wire::RegisterServerRequest request;
  *request.mutable_revision() = lost.get_revision();
  EXPECT_EQ(restarted.list_fork_leaderships(request).at(0).id(), 1);
}

TEST(LineageTest, ForgetsOldLeadershipsButAdmitsTheirRevisions) {
  Lineage lineage;
  lineage.add_revision(1);
  const wire::LogRevision first_revision = lineage.get_revision();
  for (uint64_t leadership = 2; leadership < Lineage::kMaxLeadershipCount + 10; ++leadership) {
    lineage.add_revision(leadership);
  }
  EXPECT_EQ(lineage.save_state().last_revisions_size(), Lineage::kMaxLeadershipCount);
  EXPECT_TRUE(is_admitted(lineage, first_revision));
}

}  // namespace
}  // namespace epochstore::coordinator
