#include "protocol/packed_map.h"

#include <gtest/gtest.h>

#include <random>

namespace epochstore {
namespace {

wire::ClusterMap make_new_map(uint32_t server_count, uint32_t group_count,
                              std::mt19937_64& random) {
  wire::ClusterMap map;
  for (uint32_t server = 0; server < server_count; ++server) map.add_servers();
  for (uint32_t index = 0; index < 3 * group_count; ++index) {
    if (index % 3 == 0) map.add_groups();
    wire::Member& member = *map.mutable_groups()->rbegin()->add_members();
    member.set_server(random() % server_count);
    member.set_assignment(1);
  }
  return map;
}

void add_layout(uint32_t group_count, uint32_t data_count, std::mt19937_64& random,
                wire::ClusterMap& map) {
  const GroupLayout layout(map.groups_size(), group_count, data_count);
  *map.add_added_layouts() = encode_layout(layout);
  for (uint32_t group = 0; group < group_count; ++group) {
    wire::GroupEntry& entry = *map.add_groups();
    for (int index = 0; index < layout.get_member_count(); ++index) {
      wire::Member& member = *entry.add_members();
      member.set_server(random() % map.servers_size());
      member.set_assignment(2);
      member.set_slot(layout.get_slot(index));
    }
  }
}

TEST(PackedMapTest, PackingLosesNothing) {
  ASSERT_EQ(wire::Member::descriptor()->field_count(), 6) << "is_regular() must cover each field";
  for (uint64_t seed = 0; seed < 256; ++seed) {
    std::mt19937_64 random(seed);
    wire::ClusterMap map = make_new_map(1 + random() % 1200, 1 + random() % 50, random);
    for (uint64_t count = seed % 4; count != 0; --count) {
      add_layout(1 + random() % 20, 1 + random() % 12, random, map);
    }
    for (wire::GroupEntry& group : *map.mutable_groups()) {
      wire::Member& member = *group.mutable_members(static_cast<int>(random() % 3));
      member.set_assignment(random() >> seed % 64);
      if (random() % 16 == 0) member.set_is_learner(true);
      if (random() % 16 == 0) member.set_replaced_server(0);
      if (random() % 16 == 0) member.set_departure_version(random());
      if (random() % 16 == 0) member.set_slot(0);
      if (random() % 16 == 0) group.mutable_members()->RemoveLast();
      if (random() % 16 == 0) group.add_members();
    }
    const wire::ClusterMap packed = pack_map(map);
    ASSERT_TRUE(is_valid_packed_map(packed)) << seed;
    ASSERT_EQ(unpack_map(packed).SerializeAsString(), map.SerializeAsString()) << seed;
  }
}

TEST(PackedMapTest, MemberOfANewClusterTakesOnlyTheBitsOfItsServerId) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): reproducible.
  EXPECT_EQ(pack_map(make_new_map(400, 4000, random)).packed_groups().members().size(), 13'500);
}

TEST(PackedMapTest, CodedLayoutTakesNoBitsForItsSlots) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): reproducible.
  wire::ClusterMap map = make_new_map(3200, get_default_group_count(3200), random);
  add_layout(get_default_group_count(3200, 8), 8, random, map);
  // Each layout has 96,000 members, with 12 bits of server id and one of assignment.
  EXPECT_LE(pack_map(map).packed_groups().ByteSizeLong(), 2 * 96'000 * 13 / 8 + 20);
}

TEST(PackedMapTest, MalformedLayoutsAreInvalid) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): reproducible.
  wire::ClusterMap unpacked_map = make_new_map(8, 4, random);
  add_layout(4, 2, random, unpacked_map);
  unpacked_map.mutable_groups(5)->mutable_members(0)->set_is_learner(true);
  const auto is_valid_after = [&](auto change) {
    wire::ClusterMap map = pack_map(unpacked_map);
    change(*map.mutable_added_layouts(0),
           *map.mutable_packed_groups()->mutable_irregular_groups(0));
    return is_valid_packed_map(map);
  };
  EXPECT_TRUE(is_valid_after([](auto&, auto& group) { group.mutable_members(0)->set_slot(3); }));
  EXPECT_FALSE(is_valid_after([](auto&, auto& group) { group.mutable_members(0)->set_slot(4); }));
  EXPECT_FALSE(is_valid_after([](auto&, auto& group) {
    while (group.members_size() < 10) group.add_members();
  }));
  for (const uint32_t value : {0U, 3U, UINT32_MAX}) {
    EXPECT_FALSE(is_valid_after([&](auto& layout, auto&) { layout.set_first_group(value); }));
    EXPECT_FALSE(is_valid_after([&](auto& layout, auto&) { layout.set_group_count(value); }));
    EXPECT_FALSE(is_valid_after([&](auto& layout, auto&) { layout.set_data_count(value); }));
  }
}

TEST(PackedMapTest, MalformedMapsAreInvalid) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): reproducible.
  const wire::ClusterMap valid_map = pack_map(make_new_map(5, 40, random));
  const auto is_valid_after = [&](auto change) {
    wire::ClusterMap map = valid_map;
    change(map, *map.mutable_packed_groups());
    return is_valid_packed_map(map);
  };
  EXPECT_FALSE(is_valid_after([](auto& map, auto&) { map.mutable_servers()->RemoveLast(); }));
  EXPECT_FALSE(is_valid_after([](auto& map, auto&) { map.add_groups(); }));
  EXPECT_FALSE(is_valid_after([](auto&, auto& groups) { groups.set_group_count(UINT32_MAX); }));
  EXPECT_FALSE(is_valid_after([](auto&, auto& groups) { groups.mutable_members()->pop_back(); }));
  EXPECT_FALSE(is_valid_after([](auto&, auto& groups) { groups.add_irregular_ids(0); }));
  EXPECT_FALSE(is_valid_after([](auto&, auto& groups) {
    groups.add_irregular_ids(0);
    groups.add_irregular_groups();
  }));
}

}  // namespace
}  // namespace epochstore
