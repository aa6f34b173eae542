#include "storage/format/batch_key_set.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

namespace epochstore::storage {
namespace {

RC_GTEST_PROP(BatchKeySetTest, MatchesStandardSet, ()) {
  SessionTable sessions;
  std::array<BatchKeySet, 2> sets{BatchKeySet(sessions), BatchKeySet(sessions)};
  std::array<std::set<BatchKey>, 2> models;
  for (int step = 0; step < 200; ++step) {
    const auto index = *rc::gen::inRange<size_t>(0, 2);
    // Negative numbers give the highest sequences.
    const BatchKey key{*rc::gen::element(0U, 1U), *rc::gen::element<uint64_t>(5, 6),
                       static_cast<uint32_t>(*rc::gen::element(-2, -1, 0, 1, 2, 3, 4))};
    RC_ASSERT(sets[index].contains_key(key) == models[index].contains(key));
    if (*rc::gen::element(true, false, false)) {
      sets[index].erase_key(key);
      models[index].erase(key);
    } else if (models[index].insert(key).second) {
      sets[index].insert_key(key);
    }
    std::multiset<BatchKey> listed_keys;
    for (BatchRangePage page{.next_cursor = 0}; page.next_cursor;) {
      page = sets[index].list_ranges(*page.next_cursor, 1 + step % 3);
      RC_ASSERT(page.ranges.size() <= 1U + step % 3);
      for (const auto& [first, last_sequence] : page.ranges) {
        for (uint64_t sequence = first.sequence; sequence <= last_sequence; ++sequence) {
          listed_keys.insert({first.rank, first.session, static_cast<uint32_t>(sequence)});
        }
      }
    }
    RC_ASSERT(std::ranges::equal(listed_keys, models[index]));
    RC_ASSERT(sets[index].is_empty() == models[index].empty());
  }
}

}  // namespace
}  // namespace epochstore::storage
