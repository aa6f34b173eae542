#include "storage/index_format.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

namespace epochstore::storage {
namespace {

// Zeros and long shared prefixes are the hard cases of the word-wise sort.
rc::Gen<std::string> generate_key() {
  return rc::gen::container<std::string>(rc::gen::element('\0', '\0', '\0', 'a', '\xff'));
}

RC_GTEST_PROP(IndexFormatTest, SeekFindsFirstKeyNotBelowStart, ()) {
  auto keys = *rc::gen::nonEmpty(rc::gen::container<std::vector<std::string>>(generate_key()));
  IndexBuilder builder;
  for (std::string& key : keys) {
    key = make_sort_key(GroupId(1), {2, 3}, key);
    builder.add_record(key, {.kind = RecordKind::kDeleteKey, .order = {1, 0, 0}}, 0);
  }
  disk::SegmentInfo info;
  const std::string index = builder.encode_index(0, info);
  disk::Directory directory;
  RC_ASSERT(directory.ParseFromString(index.substr(info.directory_offset())));

  const std::string start_key = make_sort_key(GroupId(1), {2, 3}, *generate_key());
  std::vector<std::string> decoded_keys;
  for (const disk::Directory::Block& block : directory.blocks()) {
    BlockDecoder decoder(std::string_view(index).substr(block.offset(), block.size()), start_key);
    while (decoder.read_next()) {
      RC_ASSERT(may_contain_key(block, compute_hash64(decoder.get_key())));
      if (decoder.get_key() >= start_key) decoded_keys.push_back(decoder.get_key());
    }
    RC_ASSERT(!decoder.has_failed());
  }
  std::ranges::sort(keys);
  keys.erase(keys.begin(), std::ranges::lower_bound(keys, start_key));
  RC_ASSERT(decoded_keys == keys);
}

}  // namespace
}  // namespace epochstore::storage
