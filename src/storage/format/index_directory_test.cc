#include "storage/format/index_directory.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

#include "storage/format/storage.pb.h"

namespace epochstore::storage {
namespace {

// Many such keys are equal in their first word, also by its padding.
rc::Gen<std::string> generate_key() {
  return rc::gen::container<std::string>(
      rc::gen::weightedElement<char>({{20, '\0'}, {1, 'a'}, {1, '\xff'}}));
}

RC_GTEST_PROP(IndexDirectoryTest, FindsTheFirstBlockNotBelowAKey, ()) {
  auto keys = *rc::gen::container<std::vector<std::string>>(generate_key());
  std::ranges::sort(keys);
  disk::Directory message;
  for (const std::string& key : keys) {
    disk::Directory::Block& block = *message.add_blocks();
    block.set_last_key(key);
    block.set_filter("filter of " + key);
  }
  const auto directory = IndexDirectory::decode(message.SerializeAsString());
  RC_ASSERT(directory->get_blocks().size() == keys.size());
  for (size_t index = 0; const IndexDirectory::Block& block : directory->get_blocks()) {
    const std::string& key = keys[index++];
    RC_ASSERT(block.last_key == key);
    RC_ASSERT(block.filter == "filter of " + key);
  }

  const std::string key = *generate_key();
  const int first_index = *rc::gen::inRange(0, directory->get_block_count() + 1);
  RC_ASSERT(directory->find_block(key, first_index) ==
            std::lower_bound(keys.begin() + first_index, keys.end(), key) - keys.begin());
}

TEST(IndexDirectoryTest, RejectsATruncatedMessage) {
  disk::Directory message;
  message.add_blocks()->set_last_key("key");
  std::string encoded = message.SerializeAsString();
  encoded.pop_back();
  EXPECT_EQ(IndexDirectory::decode(encoded), nullptr);
}

}  // namespace
}  // namespace epochstore::storage
