#include "storage/version_cursor.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::storage {

VersionCursor::VersionCursor(SegmentReader& reader, const SegmentList& segments, KeyRange range,
                             EpochNumber max_epoch)
    : reader_(reader),
      range_(std::move(range)),
      start_key_hash_(compute_hash64(range_.start_key)),
      max_epoch_(max_epoch) {
  for (const auto& segment : segments) {
    if (segment->info.min_epoch() > max_epoch) continue;
    Source source{segment.get(), reader.find_cached_directory(*segment)};
    if (!source.directory || select_first_block(source)) sources_.push_back(std::move(source));
  }
}

bool VersionCursor::select_first_block(Source& source) const {
  const auto& blocks = source.directory->blocks();
  const auto block = std::partition_point(
      blocks.begin(), blocks.end(),
      [this](const disk::Directory::Block& other) { return other.last_key() < range_.start_key; });
  source.next_block_index = static_cast<int>(block - blocks.begin());
  return block != blocks.end() &&
         (!range_.is_single_key || may_contain_key(*block, start_key_hash_));
}

bool VersionCursor::is_in_range(std::string_view key) const {
  return range_.is_single_key ? key == range_.start_key : key.starts_with(range_.prefix);
}

Task<Result<bool>> VersionCursor::advance_source(Source& source) {
  while (true) {
    while (source.decoder.read_next()) {
      const std::string& key = source.decoder.get_key();
      if (key >= range_.start_key) co_return is_in_range(key);
    }
    if (source.decoder.has_failed()) {
      co_return make_error(ErrorCode::kCorruption, "{} has a malformed index block",
                           source.segment->get_name());
    }
    if (source.next_block_index == source.directory->blocks_size()) co_return false;
    Result<Buffer> block = co_await reader_.load_block(
        *source.segment, source.directory->blocks(source.next_block_index++));
    CO_RETURN_IF_ERROR(block);
    source.block = *std::move(block);
    source.decoder = BlockDecoder(source.block.view());
  }
}

Task<Status> VersionCursor::open_source(Source& source) {
  if (!source.directory) {
    auto directory = co_await reader_.load_directory(*source.segment);
    CO_RETURN_IF_ERROR(directory);
    source.directory = *std::move(directory);
    if (!select_first_block(source)) co_return Status();
  }
  const Result<bool> has_entry = co_await advance_source(source);
  CO_RETURN_IF_ERROR(has_entry);
  if (*has_entry) push_source(source);
  co_return Status();
}

Task<Status> VersionCursor::open_sources() {
  std::vector<Task<Status>> tasks;
  tasks.reserve(sources_.size());
  for (Source& source : sources_) tasks.push_back(open_source(source));
  const std::vector<Status> results = co_await wait_for_all(std::move(tasks));
  for (const Status& status : results) CO_RETURN_IF_ERROR(status);
  co_return Status();
}

bool VersionCursor::is_after(const Source* left, const Source* right) {
  return left->decoder.get_key() > right->decoder.get_key();
}

void VersionCursor::push_source(Source& source) {
  heap_.push_back(&source);
  std::ranges::push_heap(heap_, is_after);
}

VersionCursor::Source& VersionCursor::pop_source() {
  std::ranges::pop_heap(heap_, is_after);
  Source& source = *heap_.back();
  heap_.pop_back();
  return source;
}

Task<Result<bool>> VersionCursor::read_next(KeyVersions& versions) {
  if (!std::exchange(is_open_, true)) CO_RETURN_IF_ERROR(co_await open_sources());
  versions.entries.clear();
  versions.blocks.clear();
  while (!heap_.empty() &&
         (versions.entries.empty() || heap_.front()->decoder.get_key() == versions.sort_key)) {
    Source& source = pop_source();
    if (source.decoder.get_entry().order.epoch <= max_epoch_) {
      if (versions.entries.empty()) versions.sort_key = source.decoder.get_key();
      versions.entries.push_back(source.decoder.get_entry());
      versions.entries.back().segment = source.segment;
      if (versions.blocks.empty() || versions.blocks.back().data() != source.block.data()) {
        versions.blocks.push_back(source.block);
      }
    }
    if (source.decoder.read_next()) {
      if (is_in_range(source.decoder.get_key())) push_source(source);
      continue;
    }
    const Result<bool> has_entry = co_await advance_source(source);
    CO_RETURN_IF_ERROR(has_entry);
    if (*has_entry) push_source(source);
  }
  // A batch that was stored twice gives equal order keys; the copy in the newer segment wins.
  std::ranges::sort(versions.entries, std::greater(), [](const Entry& entry) {
    return std::tuple(entry.order, entry.segment->info.id(), entry.payload_offset);
  });
  co_return !versions.entries.empty();
}

Task<Result<KeyVersions>> find_versions(SegmentReader& reader, const SegmentList& segments,
                                        std::string sort_key, EpochNumber max_epoch) {
  KeyVersions versions{.sort_key = sort_key};
  VersionCursor cursor(reader, segments, {.start_key = std::move(sort_key), .is_single_key = true},
                       max_epoch);
  CO_RETURN_IF_ERROR(co_await cursor.read_next(versions));
  co_return versions;
}

}  // namespace epochstore::storage
