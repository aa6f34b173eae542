#include "storage/read/entry_merger.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>

#include "storage/format/index_builder.h"

namespace epochstore::storage {
namespace {

using Version = std::pair<std::string, EpochNumber>;

// Prefixes of one string, mostly of zeros, give equal keys and differences at every offset.
std::string generate_key(const std::string& stem) {
  const auto suffix =
      *rc::gen::resize(2, rc::gen::container<std::string>(rc::gen::element('\0', '\x01', '\xff')));
  return make_sort_key(GroupId(1), {2, *rc::gen::element<uint64_t>(0, 0, 0, 1)},
                       stem.substr(0, *rc::gen::inRange<size_t>(0, stem.size() + 1)) + suffix);
}

RC_GTEST_PROP(EntryMergerTest, OrdersByKeyAndThenByDescendingEpoch, ()) {
  const auto stem = *rc::gen::container<std::string>(22, rc::gen::element('\0', '\0', '\xff'));
  std::vector<std::string> blocks(*rc::gen::inRange<size_t>(0, 12));
  std::vector<BlockDecoder> decoders(blocks.size());
  std::vector<const BlockDecoder*> pointers;
  std::vector<Version> expected;
  for (size_t index = 0; index < blocks.size(); ++index) {
    IndexBuilder builder;
    for (auto count = *rc::gen::inRange<uint64_t>(1, 40); count != 0; --count) {
      const auto& [key, epoch] =
          expected.emplace_back(generate_key(stem), *rc::gen::element<EpochNumber>(1, 2, 3, 4));
      builder.add_record(key, {.kind = RecordKind::kDeleteKey, .order = {epoch, 0, count}}, 0);
    }
    disk::SegmentInfo info;
    blocks[index] = builder.encode_index(0, info);
    blocks[index].resize(info.directory_offset());
    decoders[index] = BlockDecoder(blocks[index], {});
    RC_ASSERT(decoders[index].read_next());
    pointers.push_back(&decoders[index]);
  }
  std::ranges::sort(expected, [](const Version& left, const Version& right) {
    return std::tie(left.first, right.second) < std::tie(right.first, left.second);
  });

  std::vector<Version> merged;
  for (EntryMerger merger(pointers); !merger.is_empty();) {
    BlockDecoder& decoder = decoders[merger.get_decoder_index()];
    const bool is_repeated = !merged.empty() && merged.back().first == decoder.get_key();
    RC_ASSERT(merger.has_repeated_key() == is_repeated);
    merged.emplace_back(decoder.get_key(), decoder.get_entry().order.epoch);
    if (decoder.read_next()) {
      merger.replace_entry(count_common_bytes(merged.back().first, decoder.get_key()));
    } else {
      merger.remove_decoder();
    }
  }
  RC_ASSERT(merged == expected);
}

}  // namespace
}  // namespace epochstore::storage
