#include "protocol/deferral.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

namespace epochstore {
namespace {

// Member `index` is server `index`.
wire::GroupEntry make_group(uint32_t member_count) {
  wire::GroupEntry group;
  for (uint32_t index = 0; index < member_count; ++index) group.add_members()->set_server(index);
  return group;
}

TEST(DeferralTest, FindsExactlyTheMembersThatWereSet) {
  EXPECT_TRUE(rc::check([] {
    const auto indexes = *rc::gen::container<std::map<uint32_t, int>>(
        rc::gen::inRange<uint32_t>(0, 1000), rc::gen::inRange(0, 3));
    wire::Deferral deferral;
    for (const auto& [group, index] : indexes) set_deferred_member(deferral, GroupId(group), index);
    const wire::GroupEntry entry = make_group(3);
    std::map<uint32_t, int> found_indexes;
    for (uint32_t group = 0; group < 1010; ++group) {
      if (const auto server = find_deferred_member(deferral, GroupId(group), entry.members())) {
        found_indexes[group] = static_cast<int>(server->value);
      }
    }
    RC_ASSERT(found_indexes == indexes);
  }));
}

TEST(DeferralTest, DefersNoMemberOfAGroupThatIsChanging) {
  wire::Deferral deferral;
  set_deferred_member(deferral, GroupId(0), 2);
  wire::GroupEntry group = make_group(3);
  EXPECT_TRUE(find_deferred_member(deferral, GroupId(0), group.members()));
  group.mutable_members(0)->set_is_learner(true);
  for (const wire::GroupEntry& changing : {group, make_group(2), make_group(4)}) {
    EXPECT_FALSE(find_deferred_member(deferral, GroupId(0), changing.members()));
  }
}

}  // namespace
}  // namespace epochstore
