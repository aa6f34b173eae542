#include "storage/segment_reader.h"

#include <algorithm>
#include <numeric>

#include "common/error.h"

namespace epochstore::storage {
namespace {

constexpr uint64_t kMaxGapBytes = uint64_t{16} << 10;
constexpr uint64_t kMaxCoalescedBytes = uint64_t{1} << 20;
constexpr int kMaxReadAttemptCount = 3;
constexpr size_t kCacheItemOverheadBytes = 256;

// Bytes [begin, end) of a segment's file.
struct Extent {
  const Segment* segment = nullptr;
  uint64_t begin = 0;
  uint64_t end = 0;
};

// Widens `range` to whole checksummed pieces.
Extent get_extent(const PayloadRange& range) {
  const Entry& entry = *range.entry;
  return {entry.segment, entry.payload_offset + range.begin / kPieceBytes * kPieceBytes,
          entry.payload_offset +
              std::min<uint64_t>(round_up(range.end, kPieceBytes), entry.payload_bytes)};
}

bool has_valid_checksums(const PayloadRange& range, std::string_view pieces) {
  ByteReader checksums(range.entry->checksums.substr(range.begin / kPieceBytes * 4));
  for (size_t offset = 0; offset < pieces.size(); offset += kPieceBytes) {
    if (checksums.read_fixed<uint32_t>() !=
        compute_piece_checksum(pieces.substr(offset, kPieceBytes))) {
      return false;
    }
  }
  return true;
}

}  // namespace

const SegmentReader::CacheItem* SegmentReader::find_item(const CacheKey& key) {
  const auto position = positions_.find(key);
  if (position == positions_.end()) return nullptr;
  items_.splice(items_.end(), items_, position->second);
  return &*position->second;
}

void SegmentReader::add_item(CacheItem item) {
  if (positions_.contains(item.key)) return;
  item.memory_bytes += kCacheItemOverheadBytes;
  memory_bytes_ += item.memory_bytes;
  positions_[item.key] = items_.insert(items_.end(), item);
  while (memory_bytes_ > context_.options.memory_bytes / 4 * 3) {
    remove_item(positions_.find(items_.front().key));
  }
  context_.runtime.get_metrics().set_gauge("storage_index_memory_bytes",
                                           static_cast<double>(memory_bytes_));
}

SegmentReader::CacheIndex::iterator SegmentReader::remove_item(CacheIndex::iterator position) {
  memory_bytes_ -= position->second->memory_bytes;
  items_.erase(position->second);
  return positions_.erase(position);
}

void SegmentReader::forget_segment(uint64_t segment_id) {
  auto position = positions_.lower_bound({segment_id, 0});
  while (position != positions_.end() && position->first.first == segment_id) {
    position = remove_item(position);
  }
}

Status SegmentReader::report_corruption(const Segment& segment, uint64_t offset,
                                        std::string_view cause) const {
  context_.count_event("storage_checksum_errors_total");
  return make_error(ErrorCode::kCorruption, "{} at offset {}: {}", segment.get_name(), offset,
                    cause);
}

Task<Result<Buffer>> SegmentReader::read_exactly(const Segment& segment, uint64_t offset,
                                                 size_t size) {
  if (size == 0) co_return Buffer();
  Result<Buffer> data = co_await context_.disk.read_file(segment.get_name(), offset, size);
  for (int attempt_count = 1;
       data.status().code() == ErrorCode::kIoError && attempt_count < kMaxReadAttemptCount;
       ++attempt_count) {
    context_.count_event("storage_read_retries_total");
    data = co_await context_.disk.read_file(segment.get_name(), offset, size);
  }
  if (!data.is_ok()) co_return report_corruption(segment, offset, data.status().message());
  if (data->size() != size) co_return report_corruption(segment, offset, "the file is truncated");
  co_return data;
}

std::shared_ptr<const disk::Directory> SegmentReader::find_cached_directory(
    const Segment& segment) {
  const CacheItem* const item = find_item({segment.info.id(), segment.info.directory_offset()});
  return item != nullptr ? item->directory : nullptr;
}

Task<Result<std::shared_ptr<const disk::Directory>>> SegmentReader::load_directory(
    const Segment& segment) {
  if (auto cached = find_cached_directory(segment)) co_return cached;
  const disk::SegmentInfo& info = segment.info;
  const Result<Buffer> data =
      co_await read_exactly(segment, info.directory_offset(), info.directory_size());
  CO_RETURN_IF_ERROR(data);
  auto directory = std::make_shared<disk::Directory>();
  if (compute_hash64(data->view()) != info.directory_checksum() ||
      !directory->ParseFromArray(data->data(), static_cast<int>(data->size()))) {
    co_return report_corruption(segment, info.directory_offset(), "directory checksum mismatch");
  }
  add_item({{info.id(), info.directory_offset()},
            data->size() + directory->blocks().size() * kCacheItemOverheadBytes,
            directory});
  co_return std::shared_ptr<const disk::Directory>(std::move(directory));
}

Task<Result<Buffer>> SegmentReader::load_block(const Segment& segment,
                                               const disk::Directory::Block& block) {
  const CacheKey key{segment.info.id(), segment.info.index_offset() + block.offset()};
  if (const CacheItem* const item = find_item(key)) co_return item->block;
  const Result<Buffer> data = co_await read_exactly(segment, key.second, block.size());
  CO_RETURN_IF_ERROR(data);
  if (compute_hash64(data->view()) != block.checksum()) {
    co_return report_corruption(segment, key.second, "index block checksum mismatch");
  }
  // The copy sheds the alignment padding of the disk buffer.
  const Buffer copy = Buffer::copy_from(data->view());
  add_item({key, copy.size(), nullptr, copy});
  co_return copy;
}

Task<Result<BufferList>> SegmentReader::read_payloads(std::vector<PayloadRange> ranges) {
  std::vector<size_t> order(ranges.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) {
    const Extent extent = get_extent(ranges[index]);
    return std::tuple(extent.segment->info.id(), extent.begin, index);
  });

  std::vector<Extent> reads;
  std::vector<size_t> read_indexes(ranges.size());
  for (const size_t index : order) {
    const Extent extent = get_extent(ranges[index]);
    if (reads.empty() || reads.back().segment != extent.segment ||
        extent.begin > reads.back().end + kMaxGapBytes ||
        extent.end - reads.back().begin > kMaxCoalescedBytes) {
      reads.push_back(extent);
    }
    reads.back().end = std::max(reads.back().end, extent.end);
    read_indexes[index] = reads.size() - 1;
  }

  std::vector<Task<Result<Buffer>>> tasks;
  tasks.reserve(reads.size());
  for (const Extent& read : reads) {
    tasks.push_back(read_exactly(*read.segment, read.begin, read.end - read.begin));
  }
  const std::vector<Result<Buffer>> results = co_await wait_for_all(std::move(tasks));

  BufferList payloads;
  payloads.reserve(ranges.size());
  for (size_t index = 0; index < ranges.size(); ++index) {
    const Result<Buffer>& data = results[read_indexes[index]];
    CO_RETURN_IF_ERROR(data);
    const PayloadRange& range = ranges[index];
    const Extent extent = get_extent(range);
    const Buffer pieces =
        data->slice(extent.begin - reads[read_indexes[index]].begin, extent.end - extent.begin);
    if (!has_valid_checksums(range, pieces.view())) {
      co_return report_corruption(*extent.segment, extent.begin, "payload checksum mismatch");
    }
    payloads.push_back(pieces.slice(range.begin % kPieceBytes, range.end - range.begin));
  }
  co_return payloads;
}

Task<Result<BufferList>> read_whole_payloads(SegmentReader& reader,
                                             std::span<const Entry> entries) {
  std::vector<PayloadRange> ranges;
  ranges.reserve(entries.size());
  for (const Entry& entry : entries) ranges.push_back({&entry, 0, entry.payload_bytes});
  return reader.read_payloads(std::move(ranges));
}

}  // namespace epochstore::storage
