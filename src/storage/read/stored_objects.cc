#include "storage/read/stored_objects.h"

#include "epochstore/limits.h"
#include "protocol/data/stored_object.h"

namespace epochstore::storage {
namespace {

// A seek opens every segment again, so it pays only for an object with more entries than this.
constexpr size_t kMaxScannedEntryCount = 256;

}  // namespace

Task<Result<KeyPage>> list_stored_objects(SegmentReader& reader, WorkSlicer slicer,
                                          const SegmentList& segments, GroupId group,
                                          EpochNumber epoch, ListQuery query) {
  KeyRange range = make_group_scan(group, AccessPattern::kLookup);
  const std::string group_prefix = range.prefix;
  constexpr size_t kIdBytes = kObjectPrefixBytes - kGroupPrefixBytes;
  range.prefix += query.prefix.substr(0, kIdBytes);
  range.start_key += std::max(query.prefix, query.start_key).substr(0, kIdBytes);
  KeyPage page;
  KeyVersions versions;
  while (true) {
    VersionCursor cursor(reader, segments, range, {0, epoch});
    size_t cost = segments.size();
    for (size_t entry_count = 0; entry_count < kMaxScannedEntryCount;) {
      const Result<bool> has_key = co_await cursor.read_next(versions, kMaxScannedEntryCount);
      CO_RETURN_IF_ERROR(has_key);
      if (!*has_key) co_return page;
      const std::string_view prefix = versions.get_object_prefix();
      // Merged listings need keys that are unique, and evenly spread over the groups.
      std::string key = std::string(prefix.substr(kGroupPrefixBytes)) + group_prefix;
      if (key >= query.start_key && (page.entries.empty() || page.entries.back().key != key)) {
        if (page.entries.size() == query.limit) {
          page.next_start_key = std::move(key);
          co_return page;
        }
        page.entries.push_back(
            {std::move(key), encode_stored_object({group, get_sort_key_object(prefix)})});
        entry_count = 0;
      }
      entry_count += versions.entries.size();
      cost += versions.entries.size();
      if (slicer.add_cost(std::exchange(cost, 0) * WorkSlicer::kEntryCost)) {
        co_await slicer.start_next_slice();
      }
    }
    range.start_key.assign(versions.get_object_prefix()).append(kMaxKeyBytes + 1, '\xff');
  }
}

Task<Result<KeyPage>> list_stored_chunks(SegmentReader& reader, WorkSlicer slicer,
                                         const SegmentList& segments, GroupId group,
                                         EpochNumber epoch, ListQuery query) {
  VersionCursor cursor(
      reader, segments,
      {make_sort_key(group, query.object, query.prefix),
       make_sort_key(group, query.object, std::max(query.prefix, query.start_key))},
      {0, epoch});
  KeyPage page;
  KeyVersions versions;
  while (true) {
    const Result<bool> has_key = co_await cursor.read_next(versions, kMaxScannedEntryCount);
    CO_RETURN_IF_ERROR(has_key);
    if (!*has_key) co_return page;
    if (slicer.add_cost(versions.entries.size() * WorkSlicer::kEntryCost))
      co_await slicer.start_next_slice();
    if (std::ranges::none_of(versions.entries, updates_chunk, &Entry::kind) ||
        (!page.entries.empty() && page.entries.back().key == versions.get_key())) {
      continue;
    }
    if (page.entries.size() >= std::max(query.limit, 1U)) {
      page.next_start_key = versions.get_key();
      co_return page;
    }
    page.entries.push_back({std::string(versions.get_key())});
  }
}

}  // namespace epochstore::storage
