#include "protocol/data/placement.h"

#include <gtest/gtest.h>

#include <set>

#include "simulated_runtime/object_names.h"

namespace epochstore {
namespace {

// Each name, and every name that differs from it in the two low bits of up to two characters.
std::set<std::string> generate_similar_names() {
  simulation::Random random(1);
  std::set<std::string> names;
  for (std::string name : simulation::generate_object_names(random, 100)) {
    name.resize(std::min<size_t>(name.size(), 20));
    for (size_t first = 0; first < name.size(); ++first) {
      for (size_t second = 0; second < first; ++second) {
        for (int mask = 0; mask < 16; ++mask) {
          std::string variant = name;
          variant[first] = static_cast<char>(variant[first] ^ (mask % 4));
          variant[second] = static_cast<char>(variant[second] ^ (mask / 4));
          names.insert(variant);
        }
      }
    }
  }
  return names;
}

using IdFunction = ObjectId (*)(std::string_view);

size_t count_shared_ids(IdFunction get_data_id, IdFunction get_attribute_id) {
  const std::set<std::string> names = generate_similar_names();
  std::set<ObjectId> ids{kCatalogObject, get_attribute_id("")};
  for (const std::string& name : names) ids.insert({get_data_id(name), get_attribute_id(name)});
  return 2 * names.size() + 2 - ids.size();
}

TEST(PlacementTest, SimilarNamesShareNoId) {
  EXPECT_EQ(count_shared_ids(get_object_id, get_attribute_object_id), 0);
  // These names do collide under two seeds of XXH3.
  EXPECT_GT(count_shared_ids([](std::string_view name) { return compute_hash128(name, 1); },
                             [](std::string_view name) { return compute_hash128(name, 2); }),
            0);
}

// The expected values are from sha256sum.
TEST(PlacementTest, IdsArePartOfTheDiskFormat) {
  EXPECT_EQ(get_object_id("uvel1"), (ObjectId{0x232d1232bd986e4d, 0xf5f1954e3e70158d}));
  EXPECT_EQ(get_attribute_object_id("uvel1"), (ObjectId{0x64646ee44329d193, 0x506bd5f9d04fa58d}));
}

}  // namespace
}  // namespace epochstore
