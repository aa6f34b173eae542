#include <gtest/gtest.h>

#include "storage/test_store.h"

namespace epochstore::storage::testing {
namespace {

using namespace std::chrono_literals;

TEST(TransientErrorTest, LeaksNoFileAndNoSpace) {
  constexpr ReplicaId kReplica{kContainer, GroupId(0)};
  simulation::Simulation simulation(1);
  TestStore store(simulation, "server");
  EpochNumber epoch = 0;
  const auto commit_value = [&] {
    ++epoch;
    return store.commit_batches(
        kReplica, epoch, {make_put_batch(kReplica, epoch, 0, "key", std::string(200'000, 'v'))});
  };
  while (epoch < 4) ASSERT_TRUE(commit_value().is_ok());
  store->set_retained_epochs(kContainer, 4, {3, 4});
  ASSERT_TRUE(simulation.run_until(
      [&] { return store.get_metric("storage_deleted_segments_total") == 2; }, 2s));

  store.get_disk().get_options().failure = simulation::DiskFailure::kReadOnly;
  while (epoch < 200) ASSERT_FALSE(commit_value().is_ok());
  simulation.run_for(10s);
  store.get_disk().get_options().failure = simulation::DiskFailure::kNone;
  ASSERT_TRUE(commit_value().is_ok());
  store->set_retained_epochs(kContainer, epoch, {epoch});
  simulation.run_for(5s);
  EXPECT_EQ(store.get_disk().capture_image().size(), 4)
      << "two manifests, one segment and its index copy";
  EXPECT_EQ(store->get_usage().used_bytes, store.get_disk().get_used_bytes());
}

}  // namespace
}  // namespace epochstore::storage::testing
