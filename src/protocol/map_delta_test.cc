#include "protocol/map_delta.h"

#include <gtest/gtest.h>

#include "protocol/packed_map.h"

namespace epochstore {
namespace {

// Groups return to earlier states, and servers are added and changed.
std::vector<wire::ClusterMap> make_map_versions() {
  wire::ClusterMap map;
  for (int group = 0; group < 5; ++group) map.add_groups()->add_members();
  std::vector<wire::ClusterMap> maps;
  for (int version = 1; version <= 20; ++version) {
    map.set_version(version);
    if (version % 3 == 1) map.add_servers()->set_address(std::to_string(version));
    if (version % 4 == 0) map.mutable_servers(version / 4)->set_state(wire::ServerEntry::DRAINING);
    wire::Member& member = *map.mutable_groups(version % 5)->mutable_members(0);
    member.set_is_learner(!member.is_learner());
    maps.push_back(map);
  }
  return maps;
}

TEST(MapDeltaTest, UpdatesEveryVersionFromItsBaseOn) {
  const std::vector<wire::ClusterMap> maps = make_map_versions();
  MapChangeTracker tracker;
  for (const wire::ClusterMap& map : maps) tracker.record_map(map);
  for (const wire::ClusterMap& base : maps) {
    ASSERT_TRUE(tracker.can_make_delta(base.version()));
    const wire::ClusterMapDelta delta = tracker.make_delta(base.version());
    EXPECT_LE(delta.groups_size(), maps.back().version() - base.version());
    for (wire::ClusterMap map : maps) {
      ASSERT_EQ(can_apply_map_delta(delta, map), map.version() >= base.version());
      if (map.version() < base.version()) continue;
      apply_map_delta(delta, map);
      EXPECT_EQ(map.SerializeAsString(), maps.back().SerializeAsString());
    }
  }
}

TEST(MapDeltaTest, HasNoDeltaFromAnUnrecordedVersion) {
  const std::vector<wire::ClusterMap> maps = make_map_versions();
  MapChangeTracker tracker;
  tracker.record_map(maps[2]);
  tracker.record_map(maps[4]);
  for (const uint64_t version : {0, 2, 4, 6}) EXPECT_FALSE(tracker.can_make_delta(version));
}

TEST(MapDeltaTest, DeltaAcrossOneNewLayoutOmitsItsUnchangedGroups) {
  wire::ClusterMap map = make_map_versions().front();
  wire::ClusterMap server_map = pack_map(map);
  const uint32_t first_group = count_groups(map);
  MapChangeTracker tracker;
  const auto publish_map = [&] {
    map.set_version(map.version() + 1);
    tracker.record_map(map);
  };
  const auto add_layout = [&] {
    *map.add_added_layouts() = encode_layout({count_groups(map), 3, 2});
    for (int count = 0; count < 3; ++count) map.add_groups()->add_members();
    publish_map();
  };
  tracker.record_map(map);
  add_layout();
  map.mutable_groups(static_cast<int>(first_group) + 1)->add_members();
  publish_map();
  ASSERT_TRUE(tracker.can_make_delta(1) && tracker.spans_new_layout(1));
  EXPECT_FALSE(tracker.spans_new_layout(2));
  wire::ClusterMapDelta delta = tracker.make_delta(1);
  ASSERT_EQ(delta.groups_size(), 1);
  EXPECT_EQ(delta.groups(0).id(), first_group + 1);
  EXPECT_FALSE(can_apply_map_delta(delta, make_map_versions().front()));
  ASSERT_TRUE(can_apply_map_delta(delta, server_map));
  delta.clear_groups();
  apply_map_delta(delta, server_map);
  EXPECT_EQ(list_layouts(server_map), list_layouts(map));
  EXPECT_EQ(count_groups(server_map), count_groups(map));
  add_layout();
  EXPECT_FALSE(tracker.can_make_delta(1));
  EXPECT_TRUE(tracker.can_make_delta(2));
}

TEST(MapDeltaTest, RefusesIdsOutsideTheMap) {
  const wire::ClusterMap map = make_map_versions().front();
  wire::ClusterMapDelta delta;
  delta.set_version(2);
  ASSERT_TRUE(can_apply_map_delta(delta, map));
  delta.add_groups()->set_id(5);
  EXPECT_FALSE(can_apply_map_delta(delta, map));
  delta.clear_groups();
  delta.add_servers()->set_id(2);
  EXPECT_FALSE(can_apply_map_delta(delta, map));
}

}  // namespace
}  // namespace epochstore
