#include "storage/segment_reader.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::storage {
namespace {

constexpr uint64_t kMaxGapBytes = uint64_t{16} << 10;
constexpr uint64_t kMaxCoalescedBytes = uint64_t{1} << 20;
constexpr size_t kMaxConcurrentReadCount = 32;
constexpr int kMaxReadAttemptCount = 3;
// A lookup reads a small extent as part of a cached page. Pages overlap by the size of the largest
// such extent, so that one page always contains it.
constexpr uint64_t kMaxSmallExtentBytes = kDiskBlockBytes;
constexpr uint64_t kPageStepBytes = uint64_t{32} << 10;

// Bytes [begin, end) of a segment's file, which hold whole checksummed pieces of one range.
struct Extent {
  const Segment* segment = nullptr;
  uint64_t begin = 0;
  uint64_t end = 0;
  size_t range_index = 0;

  bool is_small() const { return end - begin <= kMaxSmallExtentBytes; }
};

struct DiskRead {
  uint64_t begin = 0;
  uint64_t end = 0;
  bool is_page = false;
  std::span<const Extent> extents;
};

std::vector<Extent> list_extents(std::span<const PayloadRange> ranges) {
  std::vector<Extent> extents;
  extents.reserve(ranges.size());
  for (size_t index = 0; index < ranges.size(); ++index) {
    const auto [entry, begin, end] = ranges[index];
    if (begin == end || !entry->inline_payload.empty()) continue;
    const uint64_t piece_end = std::min<uint64_t>(round_up(end, kPieceBytes), entry->payload_bytes);
    extents.push_back({entry->segment, entry->payload_offset + begin / kPieceBytes * kPieceBytes,
                       entry->payload_offset + piece_end, index});
  }
  std::ranges::sort(extents, [](const Extent& left, const Extent& right) {
    if (left.segment != right.segment) return left.segment->info.id() < right.segment->info.id();
    return std::pair(left.begin, left.range_index) < std::pair(right.begin, right.range_index);
  });
  return extents;
}

std::vector<DiskRead> coalesce_extents(std::span<const Extent> extents, AccessPattern pattern) {
  std::vector<DiskRead> reads;
  for (const Extent& extent : extents) {
    DiskRead* const last = !reads.empty() && reads.back().extents[0].segment == extent.segment
                               ? &reads.back()
                               : nullptr;
    if (last != nullptr && (last->is_page ? extent.end <= last->end
                                          : extent.begin <= last->end + kMaxGapBytes &&
                                                extent.end - last->begin <= kMaxCoalescedBytes)) {
      last->end = std::max(last->end, extent.end);
      last->extents = {last->extents.data(), last->extents.size() + 1};
    } else if (pattern == AccessPattern::kLookup && extent.is_small() &&
               extent.end <= extent.segment->get_size()) {
      const uint64_t begin = extent.begin / kPageStepBytes * kPageStepBytes;
      const uint64_t end = begin + kPageStepBytes + kMaxSmallExtentBytes;
      reads.push_back({begin, std::min(end, extent.segment->get_size()), true, {&extent, 1}});
    } else {
      reads.push_back({extent.begin, extent.end, false, {&extent, 1}});
    }
  }
  return reads;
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

struct SegmentReader::PayloadPlan {
  std::span<const PayloadRange> ranges;
  std::span<const DiskRead> remaining_reads;
  BufferList payloads;
  // Small payloads are copied here, so that they do not keep far larger reads in memory.
  Buffer small_payloads;
  size_t small_payload_bytes = 0;

  Buffer copy_payload(std::string_view bytes) {
    Buffer copy = small_payloads.slice(small_payload_bytes, bytes.size());
    std::ranges::copy(bytes, copy.data());
    small_payload_bytes += bytes.size();
    return copy;
  }
};

SegmentReader::SegmentReader(StoreContext& context)
    : context_(context),
      cache_(context.options.memory_bytes / 4 * 3,
             context.runtime.get_metrics().get_series("storage_index_memory_bytes")) {}

Status SegmentReader::report_corruption(const Segment& segment, uint64_t offset,
                                        std::string_view cause) const {
  context_.count_event("storage_checksum_errors_total");
  return make_error(ErrorCode::kCorruption, "{} at offset {}: {}", segment.get_name(), offset,
                    cause);
}

Task<Result<Buffer>> SegmentReader::read_exactly(const Segment& segment, uint64_t offset,
                                                 size_t size) {
  if (size > segment.get_size() || offset > segment.get_size() - size) {
    co_return report_corruption(segment, offset, "the file is missing or truncated");
  }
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

Task<Result<CacheValue>> SegmentReader::read_value(const Segment& segment, CacheRequest request) {
  const Result<Buffer> data = co_await read_exactly(segment, request.offset, request.size);
  CO_RETURN_IF_ERROR(data);
  if (request.kind != CacheKind::kPayloadPage && compute_hash64(data->view()) != request.checksum) {
    co_return report_corruption(segment, request.offset, "index checksum mismatch");
  }
  if (request.kind != CacheKind::kDirectory) {
    // Long-lived aligned buffers would fragment the heap.
    co_return CacheValue{.bytes = Buffer::copy_from(data->view())};
  }
  auto directory = std::make_shared<disk::Directory>();
  if (!directory->ParseFromArray(data->data(), static_cast<int>(data->size()))) {
    co_return report_corruption(segment, request.offset, "malformed directory");
  }
  co_return CacheValue{.directory = std::move(directory)};
}

Task<> SegmentReader::fill_cache(std::shared_ptr<const Segment> segment, CacheRequest request) {
  constexpr size_t kDirectoryBytesPerBlock = 192;
  const Result<CacheValue> value = co_await read_value(*segment, request);
  const CacheKey key{segment->info.id(), request.offset, request.kind};
  if (value.is_ok()) {
    const size_t block_count = value->directory ? value->directory->blocks_size() : 0;
    cache_.insert_value(key, *value, request.size + block_count * kDirectoryBytesPerBlock);
  }
  auto waiters = waiters_.extract(key);
  for (Callback<Result<CacheValue>>& waiter : waiters.mapped()) waiter(value);
}

Task<Result<CacheValue>> SegmentReader::load_value(const Segment& segment, CacheRequest request) {
  const CacheKey key{segment.info.id(), request.offset, request.kind};
  if (const CacheValue* const value = cache_.find_value(key)) co_return *value;
  Completion<Result<CacheValue>> completion;
  const auto [waiters, is_first] = waiters_.try_emplace(key);
  waiters->second.emplace_back(completion.make_callback());
  if (is_first) tasks_.spawn(fill_cache(segment.shared_from_this(), request));
  co_return co_await completion;
}

std::shared_ptr<const disk::Directory> SegmentReader::find_cached_directory(
    const Segment& segment) {
  const CacheValue* const value =
      cache_.find_value({segment.info.id(), segment.info.directory_offset()});
  return value != nullptr ? value->directory : nullptr;
}

Task<Result<std::shared_ptr<const disk::Directory>>> SegmentReader::load_directory(
    const Segment& segment) {
  const disk::SegmentInfo& info = segment.info;
  const Result<CacheValue> value =
      co_await load_value(segment, {CacheKind::kDirectory, info.directory_offset(),
                                    info.directory_size(), info.directory_checksum()});
  CO_RETURN_IF_ERROR(value);
  co_return value->directory;
}

Task<Result<Buffer>> SegmentReader::load_bytes(const Segment& segment, CacheRequest request) {
  const Result<CacheValue> value = co_await load_value(segment, request);
  CO_RETURN_IF_ERROR(value);
  co_return value->bytes;
}

Task<Result<Buffer>> SegmentReader::load_block(const Segment& segment,
                                               const disk::Directory::Block& block) {
  return load_bytes(segment, {CacheKind::kIndexBlock, segment.info.index_offset() + block.offset(),
                              block.size(), block.checksum()});
}

Task<Result<BufferList>> SegmentReader::read_blocks(const Segment& segment,
                                                    const disk::Directory& directory,
                                                    int first_index, int end_index) {
  const uint64_t offset = segment.info.index_offset() + directory.blocks(first_index).offset();
  size_t size = 0;
  for (int index = first_index; index < end_index; ++index) size += directory.blocks(index).size();
  const Result<Buffer> data = co_await read_exactly(segment, offset, size);
  CO_RETURN_IF_ERROR(data);
  BufferList blocks;
  size_t block_offset = 0;
  for (int index = first_index; index < end_index; ++index) {
    blocks.push_back(data->slice(block_offset, directory.blocks(index).size()));
    if (compute_hash64(blocks.back().view()) != directory.blocks(index).checksum()) {
      co_return report_corruption(segment, offset + block_offset, "index checksum mismatch");
    }
    block_offset += blocks.back().size();
  }
  co_return blocks;
}

// Several of these share one plan.
Task<Status> SegmentReader::run_reads(PayloadPlan& plan) {
  while (!plan.remaining_reads.empty()) {
    const DiskRead& read = plan.remaining_reads.front();
    plan.remaining_reads = plan.remaining_reads.subspan(1);
    const Segment& segment = *read.extents[0].segment;
    const size_t read_bytes = read.end - read.begin;
    const Result<Buffer> data = co_await (
        read.is_page ? load_bytes(segment, {CacheKind::kPayloadPage, read.begin, read_bytes})
                     : read_exactly(segment, read.begin, read_bytes));
    CO_RETURN_IF_ERROR(data);
    for (const Extent& extent : read.extents) {
      const PayloadRange& range = plan.ranges[extent.range_index];
      const size_t offset = extent.begin - read.begin;
      const Buffer pieces = data->slice(offset, extent.end - extent.begin);
      if (!has_valid_checksums(range, pieces.view())) {
        co_return report_corruption(segment, extent.begin, "payload checksum mismatch");
      }
      const Buffer payload = pieces.slice(range.begin % kPieceBytes, range.end - range.begin);
      plan.payloads[extent.range_index] =
          extent.is_small() ? plan.copy_payload(payload.view()) : payload;
    }
  }
  co_return Status();
}

Task<Result<BufferList>> SegmentReader::read_payloads(std::vector<PayloadRange> ranges,
                                                      AccessPattern pattern) {
  const std::vector<Extent> extents = list_extents(ranges);
  const std::vector<DiskRead> reads = coalesce_extents(extents, pattern);
  size_t small_bytes = 0;
  for (const Extent& extent : extents)
    small_bytes += extent.is_small() ? extent.end - extent.begin : 0;
  for (const PayloadRange& range : ranges) small_bytes += range.entry->inline_payload.size();
  PayloadPlan plan{ranges, reads, BufferList(ranges.size()), Buffer::allocate(small_bytes)};
  for (size_t index = 0; index < ranges.size(); ++index) {
    const auto [entry, begin, end] = ranges[index];
    if (entry->inline_payload.empty()) continue;
    plan.payloads[index] = plan.copy_payload(entry->inline_payload.substr(begin, end - begin));
  }
  std::vector<Task<Status>> tasks;
  while (tasks.size() < std::min(reads.size(), kMaxConcurrentReadCount)) {
    tasks.push_back(run_reads(plan));
  }
  const std::vector<Status> results = co_await wait_for_all(std::move(tasks));
  for (const Status& status : results) CO_RETURN_IF_ERROR(status);
  co_return std::move(plan.payloads);
}

Task<Result<BufferList>> read_whole_payloads(SegmentReader& reader, std::span<const Entry> entries,
                                             AccessPattern pattern) {
  std::vector<PayloadRange> ranges;
  ranges.reserve(entries.size());
  for (const Entry& entry : entries) ranges.push_back({&entry, 0, entry.payload_bytes});
  return reader.read_payloads(std::move(ranges), pattern);
}

}  // namespace epochstore::storage
