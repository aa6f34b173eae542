#include "storage/format/index_format.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <map>

#include "storage/format/index_builder.h"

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
      RC_ASSERT(may_contain_key(block.filter(), compute_hash64(decoder.get_key())));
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
      RC_ASSERT(may_contain_key(block.filter(), compute_hash64(key)));
      const uint32_t expected_position = group_entry_counts[key.substr(0, kGroupPrefixBytes)]++;
      RC_ASSERT(encoder.get_positions()[record_index] == expected_position);
    }
    RC_ASSERT(block.last_key() == decoded_keys.back());
  }
  std::ranges::sort(sort_keys);
  RC_ASSERT(decoded_keys == sort_keys);
  RC_ASSERT(info.group_count() == group_entry_counts.size());
}

// Few distinct values make every combination of omitted fields likely.
RC_GTEST_PROP(IndexFormatTest, EntriesRoundTripFromAnyRestartEntry, ()) {
  const std::string bytes(2 * kPieceBytes, 'x');
  std::vector<std::pair<Record, uint64_t>> records(*rc::gen::inRange<size_t>(1, 150));
  const auto make_key = [](size_t index) {
    return make_sort_key(GroupId(1), {2, 3}, std::string(1, static_cast<char>(index)));
  };
  IndexBuilder builder;
  uint64_t end_offset = 0;
  for (size_t index = 0; auto& [record, offset] : records) {
    record.order = {*rc::gen::element<EpochNumber>(1, 300), *rc::gen::element(0U, 500U), index};
    record.region = std::string_view(bytes).substr(0, *rc::gen::element<size_t>(0, 3));
    record.payload =
        std::string_view(bytes).substr(0, *rc::gen::element<size_t>(0, 8, 40, 40, kPieceBytes + 1));
    offset = end_offset + *rc::gen::element(0, 0, 7);
    if (!is_inline_size(record.payload.size())) end_offset = offset + record.payload.size();
    builder.add_record(make_key(index++), record, offset);
  }
  disk::SegmentInfo info;
  const std::string index = builder.encode_index(0, info);

  BlockDecoder decoder(std::string_view(index).substr(0, info.directory_offset()),
                       make_key(*rc::gen::inRange<size_t>(0, records.size())));
  while (decoder.read_next()) {
    const Entry& entry = decoder.get_entry();
    const auto& [record, offset] = records.at(entry.order.sequence);
    RC_ASSERT(entry.order == record.order);
    RC_ASSERT(std::string(entry.region) == std::string(record.region));
    RC_ASSERT(entry.payload_bytes == record.payload.size());
    RC_ASSERT(is_inline_size(entry.payload_bytes) || entry.payload_offset == offset);
  }
  RC_ASSERT(!decoder.has_failed());
  RC_ASSERT(decoder.get_key() == make_key(records.size() - 1));
}

}  // namespace
}  // namespace epochstore::storage
