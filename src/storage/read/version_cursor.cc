#include "storage/read/version_cursor.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::storage {
namespace {

constexpr size_t kTotalReadAheadBytes = size_t{4} << 20;
constexpr size_t kMaxReadAheadBytes = size_t{512} << 10;
constexpr size_t kMaxConcurrentOpenCount = 256;
constexpr size_t kMaxOpenCountPerStep = 1024;  // Opening a cached segment does not suspend.
// With its key and its nodes in the merger.
constexpr size_t kSourceOverheadBytes = 640;
constexpr size_t kMinPartBytes = 1536;  // The typical entries between two restart entries.
// The smallest read-ahead, and the directory of a typical segment.
constexpr size_t kWholeSourceBytes = 2 * kIndexBlockBytes + (size_t{8} << 10);

// Appends `block` to the first `block_count` of `blocks`, unless it is their last. Successive keys
// mostly have the same blocks, whose reference counts then stay unchanged.
void add_block(const Buffer& block, BufferList& blocks, size_t& block_count) {
  if (block_count != 0 && blocks[block_count - 1].data() == block.data()) return;
  if (block_count == blocks.size()) blocks.emplace_back();
  Buffer& slot = blocks[block_count++];
  if (slot.data() != block.data()) slot = block;
}

}  // namespace

// A batch that was stored twice gives equal order keys; the copy in the newer segment wins.
void sort_versions(std::span<Entry> entries) {
  const auto get_precedence = [](const Entry& entry) {
    return std::tuple(entry.order, entry.segment->info.id(), entry.payload_offset);
  };
  if (!std::ranges::is_sorted(entries, std::greater(), get_precedence)) {
    std::ranges::sort(entries, std::greater(), get_precedence);
  }
}

VersionCursor::VersionCursor(SegmentReader& reader, const SegmentList& segments, KeyRange range,
                             EpochRange epochs)
    : reader_(reader), range_(std::move(range)), epochs_(epochs) {
  for (const auto& segment : segments) {
    if (!epochs.overlaps(*segment)) continue;
    Source source{segment.get(), reader.find_cached_directory(*segment)};
    if (!source.directory || select_first_block(source)) sources_.push_back(std::move(source));
  }
  if (sources_.empty()) return;
  sources_.shrink_to_fit();
  const uint64_t share_bytes =
      subtract_saturating(reader.get_reservable_bytes() / sources_.size(), kSourceOverheadBytes);
  if (share_bytes < kWholeSourceBytes) {
    part_bytes_ = share_bytes;
    for (Source& source : sources_) source.directory = nullptr;
  }
  reservation_.set_size(sources_.size() *
                        (kSourceOverheadBytes + part_bytes_.value_or(kWholeSourceBytes)));
}

size_t VersionCursor::estimate_min_bytes(size_t segment_count) {
  return segment_count * (kSourceOverheadBytes + kMinPartBytes) +
         std::min(segment_count, kMaxConcurrentOpenCount) * kIndexBlockBytes;
}

bool VersionCursor::select_first_block(Source& source) const {
  source.next_block_index = source.directory->find_block(range_.start_key);
  source.has_next_block = source.next_block_index != source.directory->get_block_count();
  return source.has_next_block;
}

// A range within one block is left to the cache, since the scans of other groups share that block.
Task<Status> VersionCursor::read_ahead(Source& source) {
  if (!source.has_next_block) co_return Status();
  const IndexDirectory& directory = *source.directory;
  const size_t max_bytes = std::min(kMaxReadAheadBytes, kTotalReadAheadBytes / sources_.size());
  size_t byte_count = get_total_size(source.prefetched_blocks);
  if (byte_count > max_bytes / 2) co_return Status();
  const int first_index =
      source.next_block_index + static_cast<int>(source.prefetched_blocks.size());
  int last_index = first_index;
  while (byte_count < max_bytes && last_index + 1 < directory.get_block_count() &&
         is_in_range(directory.get_block(last_index).last_key)) {
    byte_count += directory.get_block(last_index++).size;
  }
  if (last_index == first_index) co_return Status();
  const Result<BufferList> blocks = co_await reader_.read_blocks(
      *source.segment, directory, first_index, last_index + 1, get_io_class(range_.pattern));
  CO_RETURN_IF_ERROR(blocks);
  source.prefetched_blocks.insert(source.prefetched_blocks.begin(), blocks->rbegin(),
                                  blocks->rend());
  co_return Status();
}

// A read waits tens of milliseconds behind a checkpoint's writes. With one source at a time, an
// analysis would slow down as the segments that it must free accumulate.
Task<Status> VersionCursor::read_all_ahead() {
  std::vector<Task<Status>> tasks;
  tasks.reserve(merged_sources_.size());
  for (Source* source : merged_sources_) tasks.push_back(read_ahead(*source));
  return wait_for_success(std::move(tasks));
}

Task<Status> VersionCursor::load_directory(Source& source) {
  auto directory = co_await reader_.load_directory(*source.segment);
  CO_RETURN_IF_ERROR(directory);
  source.directory = *std::move(directory);
  co_return Status();
}

Task<Status> VersionCursor::load_next_part(Source& source) {
  const Result<Buffer> block = co_await reader_.load_block(*source.segment, source.block_location);
  CO_RETURN_IF_ERROR(block);
  const RestartTable restarts(block->view());
  const size_t first_index =
      std::max<size_t>(source.next_restart_index, restarts.find_start(range_.start_key));
  const size_t remaining_bytes = restarts.get_entries(first_index).size();
  size_t end_index = first_index + 1;
  const auto has_more = [&] {
    return end_index < restarts.get_count() && is_in_range(restarts.get_key(end_index));
  };
  while (has_more() &&
         remaining_bytes - restarts.get_entries(end_index + 1).size() <= part_bytes_) {
    ++end_index;
  }
  source.next_restart_index = has_more() ? static_cast<uint32_t>(end_index) : 0;
  source.block = restarts.copy_part(first_index, end_index);
  source.decoder = BlockDecoder(source.block.view(), {}, source.segment->is_index_copy());
  co_return Status();
}

Task<Status> VersionCursor::load_next_block(Source& source) {
  if (!source.directory) CO_RETURN_IF_ERROR(co_await load_directory(source));
  if (!part_bytes_ && is_scan(range_.pattern) && source.prefetched_blocks.empty()) {
    // The sources are opened concurrently, each by a task of its own.
    CO_RETURN_IF_ERROR(co_await (merger_.is_empty() ? read_ahead(source) : read_all_ahead()));
  }
  const int block_index = source.next_block_index++;
  const IndexDirectory::Block& next = source.directory->get_block(block_index);
  // The later blocks have no key in the range, so damage in them must not fail this cursor.
  source.has_next_block =
      source.next_block_index != source.directory->get_block_count() && is_in_range(next.last_key);
  source.block_location = {.offset = next.offset, .checksum = next.checksum, .size = next.size};
  if (part_bytes_) source.directory = nullptr;
  if (range_.skipped_blocks != nullptr &&
      range_.skipped_blocks->contains({source.segment->info.id(), block_index})) {
    co_return Status();
  }
  if (part_bytes_) co_return co_await load_next_part(source);
  if (source.prefetched_blocks.empty()) {
    Result<Buffer> block = co_await reader_.load_block(*source.segment, source.block_location);
    CO_RETURN_IF_ERROR(block);
    source.block = *std::move(block);
  } else {
    source.block = std::move(source.prefetched_blocks.back());
    source.prefetched_blocks.pop_back();
  }
  source.decoder =
      BlockDecoder(source.block.view(), range_.start_key, source.segment->is_index_copy());
  co_return Status();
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
    if (source.next_restart_index != 0) {
      CO_RETURN_IF_ERROR(co_await load_next_part(source));
    } else if (source.has_next_block) {
      CO_RETURN_IF_ERROR(co_await load_next_block(source));
    } else {
      co_return false;
    }
  }
}

Task<Status> VersionCursor::open_source(Source& source) {
  if (!source.directory) {
    CO_RETURN_IF_ERROR(co_await load_directory(source));
    select_first_block(source);
  }
  const Result<bool> has_entry = co_await advance_source(source);
  CO_RETURN_IF_ERROR(has_entry);
  if (*has_entry) {
    merged_sources_.push_back(&source);
  } else {
    source = {};
  }
  co_return Status();
}

Task<Status> VersionCursor::open_remaining_sources(size_t& next_index, size_t end_index) {
  while (next_index < end_index) {
    CO_RETURN_IF_ERROR(co_await open_source(sources_[next_index++]));
  }
  co_return Status();
}

Task<Status> VersionCursor::open_sources() {
  for (size_t next_index = 0; next_index < sources_.size();) {
    if (next_index != 0) co_await reader_.get_runtime().sleep_for({});
    const size_t end_index = std::min(sources_.size(), next_index + kMaxOpenCountPerStep);
    std::vector<Task<Status>> tasks;
    while (tasks.size() < std::min(end_index - next_index, kMaxConcurrentOpenCount)) {
      tasks.push_back(open_remaining_sources(next_index, end_index));
    }
    CO_RETURN_IF_ERROR(co_await wait_for_success(std::move(tasks)));
  }
  uint64_t byte_count = sources_.size() * kSourceOverheadBytes;
  for (const Source* source : merged_sources_) {
    byte_count += part_bytes_ ? source->block.size() : kWholeSourceBytes;
  }
  reservation_.set_size(byte_count);
  std::vector<const BlockDecoder*> decoders;
  decoders.reserve(merged_sources_.size());
  for (const Source* source : merged_sources_) decoders.push_back(&source->decoder);
  merger_ = EntryMerger(std::move(decoders));
  co_return Status();
}

Task<Result<bool>> VersionCursor::read_next(KeyVersions& versions, size_t max_count) {
  if (!std::exchange(is_open_, true)) CO_RETURN_IF_ERROR(co_await open_sources());
  versions.entries.clear();
  size_t block_count = 0;
  const bool is_continuation = std::exchange(is_within_key_, false);
  while (!merger_.is_empty() &&
         ((versions.entries.empty() && !is_continuation) || merger_.has_repeated_key())) {
    if (versions.entries.size() == max_count) {
      is_within_key_ = true;
      break;
    }
    Source& source = *merged_sources_[merger_.get_decoder_index()];
    if (versions.entries.empty()) versions.sort_key = source.decoder.get_key();
    if (const Entry& entry = source.decoder.get_entry();
        is_selected(source.decoder.get_key(), entry, *source.segment, epochs_) &&
        (versions.entries.empty() || !is_superseded_by(entry, versions.entries.back()))) {
      versions.entries.push_back(entry);
      versions.entries.back().segment = source.segment;
      add_block(source.block, versions.blocks, block_count);
    }
    if (!source.decoder.read_next()) {
      const Result<bool> has_entry = co_await advance_source(source);
      CO_RETURN_IF_ERROR(has_entry);
      if (!*has_entry) {
        merger_.remove_decoder();
        continue;
      }
    }
    const size_t common_bytes = count_common_bytes(versions.sort_key, source.decoder.get_key());
    if (common_bytes >= range_.prefix.size()) {
      merger_.replace_entry(common_bytes);
    } else {
      merger_.remove_decoder();
    }
  }
  versions.blocks.resize(block_count);
  sort_versions(versions.entries);
  versions.is_incomplete = is_within_key_;
  co_return is_continuation || !versions.entries.empty();
}

}  // namespace epochstore::storage
