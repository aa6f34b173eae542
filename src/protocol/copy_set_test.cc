#include "protocol/copy_set.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>
#include <set>

namespace epochstore {
namespace {

struct Member {
  uint32_t slot = 0;
  uint32_t domain = 0;
};

constexpr uint32_t kDomainCount = 8;

CopySet make_set(uint32_t data_count, const std::vector<Member>& members) {
  return collect_copies(data_count, members, [](const Member&) { return true; });
}

// Tries the loss of every set of domains.
int count_by_definition(uint32_t data_count, const std::vector<Member>& members) {
  int min_count = kDomainCount;
  for (uint32_t lost_domains = 0; lost_domains < 1U << kDomainCount; ++lost_domains) {
    std::set<uint32_t> slots;
    for (const Member& member : members) {
      if ((lost_domains >> member.domain & 1) == 0) slots.insert(member.slot);
    }
    if (slots.size() < data_count) min_count = std::min(min_count, std::popcount(lost_domains));
  }
  return min_count;
}

TEST(CopySetTest, CountEqualsTheDefinition) {
  for (uint64_t seed = 0; seed < 5000; ++seed) {
    std::mt19937_64 random(seed);
    const uint32_t data_count = 1 + random() % 5;
    std::vector<Member> members(random() % 11);
    for (Member& member : members) {
      member.slot = data_count == 1 ? 0 : random() % (data_count + 2);
      member.domain = random() % kDomainCount;
    }
    ASSERT_EQ(make_set(data_count, members).count_copies(),
              count_by_definition(data_count, members))
        << seed;
  }
}

TEST(CopySetTest, CodeInDistinctDomainsHasThreeCopiesWithAllSlots) {
  CopySet copies(8);
  std::vector<int> counts;
  for (uint32_t slot = 0; slot < 10; ++slot) {
    EXPECT_TRUE(copies.is_improved_by(slot, slot));
    copies.add_member(slot, slot);
    counts.push_back(copies.count_copies());
  }
  EXPECT_EQ(counts, std::vector({0, 0, 0, 0, 0, 0, 0, 1, 2, 3}));
}

TEST(CopySetTest, NeitherASecondHolderOfASlotNorASharedDomainAddsACopy) {
  EXPECT_EQ(make_set(2, {{0, 0}, {1, 1}, {1, 2}}).count_copies(), 1);
  EXPECT_EQ(make_set(2, {{0, 0}, {1, 1}, {2, 1}}).count_copies(), 1);
  EXPECT_FALSE(make_set(2, {{0, 0}, {1, 1}}).is_improved_by(1, 2));
  EXPECT_TRUE(make_set(2, {{0, 0}, {1, 1}, {2, 1}}).is_improved_by(2, 2));
  EXPECT_FALSE(make_set(1, {{0, 0}, {0, 1}}).is_improved_by(0, 1));
}

}  // namespace
}  // namespace epochstore
