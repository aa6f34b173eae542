#include "storage/index_format.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <map>

#include "storage/index_builder.h"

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

RC_GTEST_PROP(IndexFormatTest, PositionsIdentifyEntriesWithinTheirGroup, ()) {
  const auto keys =
      *rc::gen::nonEmpty(rc::gen::container<std::vector<std::string>>(generate_key()));
  IndexBuilder builder;
  std::vector<std::string> sort_keys;
  for (const std::string& key : keys) {
    const ObjectId object{*rc::gen::inRange<uint64_t>(0, 2), *rc::gen::inRange<uint64_t>(0, 2)};
    sort_keys.push_back(make_sort_key(GroupId(*rc::gen::inRange(0U, 3U)), object, key));
    // Large regions make several blocks.
    builder.add_record(sort_keys.back(),
                       {.order = {1, 0, sort_keys.size() - 1}, .region = std::string(900, 'r')}, 0);
  }
  disk::SegmentInfo info;
  IndexEncoder encoder(builder);
  const std::string index = encoder.finish(0, info);
  disk::Directory directory;
  RC_ASSERT(directory.ParseFromString(index.substr(info.directory_offset())));

  std::map<std::string, uint32_t> group_entry_counts;
  std::vector<std::string> decoded_keys;
  for (const disk::Directory::Block& block : directory.blocks()) {
    for (BlockDecoder decoder(std::string_view(index).substr(block.offset(), block.size()), {});
         decoder.read_next();) {
      const std::string& key = decoded_keys.emplace_back(decoder.get_key());
      const uint64_t record_index = decoder.get_entry().order.sequence;
      RC_ASSERT(key == sort_keys.at(record_index));
      RC_ASSERT(may_contain_key(block, compute_hash64(key)));
      const uint32_t expected_position = group_entry_counts[key.substr(0, kGroupPrefixBytes)]++;
      RC_ASSERT(encoder.get_positions()[record_index] == expected_position);
    }
    RC_ASSERT(block.last_key() == decoded_keys.back());
  }
  std::ranges::sort(sort_keys);
  RC_ASSERT(decoded_keys == sort_keys);
  RC_ASSERT(info.group_count() == group_entry_counts.size());
}

}  // namespace
}  // namespace epochstore::storage
