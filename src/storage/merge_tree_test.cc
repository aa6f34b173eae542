#include "storage/merge_tree.h"

#include <gtest/gtest.h>

#include <string>

#include "simulated_runtime/random.h"

namespace epochstore::storage {
namespace {

struct ListSource {
  std::string_view get_key() const { return keys[next_index]; }
  bool is_before_on_tie(const ListSource& other) const { return id < other.id; }

  size_t id = 0;
  std::vector<std::string> keys;
  size_t next_index = 0;
};

// Few letters and a long prefix give equal keys, and keys that are prefixes of others.
std::string generate_key(simulation::Random& random) {
  std::string key(random.pick_value<size_t>({0, 7, 16}), 'a');
  for (uint64_t count = random.generate_below(4); count != 0; --count) {
    key.push_back(random.pick_value({'\0', 'a', '\xf0'}));
  }
  return key;
}

TEST(MergeTreeTest, MatchesSort) {
  simulation::Random random(1);
  for (int round = 0; round < 500; ++round) {
    std::vector<ListSource> sources(random.generate_below(20));
    std::vector<ListSource*> pointers;
    std::vector<std::pair<std::string, size_t>> expected;
    for (ListSource& source : sources) {
      source.id = pointers.size();
      source.keys.resize(random.generate_between(1, 15));
      for (std::string& key : source.keys)
        expected.emplace_back(key = generate_key(random), source.id);
      std::ranges::sort(source.keys);
      pointers.push_back(&source);
    }
    std::ranges::sort(expected);

    MergeTree<ListSource> tree;
    tree.assign_sources(pointers);
    std::string previous_key;
    for (const auto& [key, id] : expected) {
      ListSource* const top = tree.get_top();
      ASSERT_TRUE(top != nullptr && top->get_key() == key && top->id == id) << "round " << round;
      ASSERT_EQ(tree.get_shared_bytes(),
                std::ranges::mismatch(key, previous_key).in1 - key.begin());
      previous_key = key;
      if (++top->next_index == top->keys.size()) {
        tree.remove_top();
      } else {
        tree.update_top(count_shared_bytes(top->get_key(), key));
      }
    }
    ASSERT_EQ(tree.get_top(), nullptr);
  }
}

}  // namespace
}  // namespace epochstore::storage
