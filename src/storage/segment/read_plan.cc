#include "storage/segment/read_plan.h"

#include <algorithm>

namespace epochstore::storage {
namespace {

constexpr uint64_t kMaxGapBytes = uint64_t{16} << 10;
constexpr uint64_t kMaxCoalescedBytes = uint64_t{1} << 20;
// Pages overlap by kMaxSmallExtentBytes, so that one page always contains a small extent.
constexpr uint64_t kPageStepBytes = uint64_t{32} << 10;
constexpr uint64_t kMaxSharedExtentBytes = uint64_t{4} << 20;
// A page has unrelated records, which a restart needs only after the cache has dropped it, unless
// the segment fits. Above this size, the records of such a segment are read by themselves.
constexpr uint64_t kMaxPagedBytesOfLargeSegment = 1024;
// A smaller shared extent is cached as a copy, since its disk blocks are far larger.
constexpr uint64_t kMaxCopiedExtentBytes = uint64_t{16} << 10;

Extent make_extent(const PayloadRange& range, uint32_t range_index, AccessPattern pattern,
                   uint64_t max_paged_bytes) {
  const Entry& entry = *range.entry;
  const BlockTable blocks = entry.get_blocks();
  const uint64_t decoded_bytes = blocks.get_decoded_bytes();
  uint64_t begin = range.begin / kPieceBytes * kPieceBytes;
  uint64_t end = std::min<uint64_t>(round_up(range.end, kPieceBytes), decoded_bytes);
  bool is_shared = false;
  if (pattern == AccessPattern::kSharedRead && end - begin > max_paged_bytes) {
    // Boxes that cut one record differ in their first and last piece. Rounding to the whole
    // payload gives them one cache key, and at most doubles the read.
    if (range.skipped_bytes != 0 && 2 * (end - begin) >= decoded_bytes &&
        decoded_bytes <= kMaxSharedExtentBytes) {
      begin = 0;
      end = decoded_bytes;
    }
    is_shared = end - begin <= kMaxSharedExtentBytes &&
                (range.skipped_bytes != 0 || range.get_used_bytes() < (end - begin) / 8 * 7);
  }
  begin = entry.payload_offset + blocks.get_block_offset(begin / kPieceBytes);
  end = entry.payload_offset + blocks.get_block_offset((end + kPieceBytes - 1) / kPieceBytes);
  return {entry.segment, begin, end, range_index, is_shared, end - begin <= max_paged_bytes};
}

bool can_join(const DiskRead& read, const Extent& extent) {
  if (read.extents[0].segment != extent.segment || extent.is_shared) return false;
  if (read.cache_kind) return read.cache_kind == CacheKind::kPayloadPage && extent.end <= read.end;
  return extent.begin <= read.end + kMaxGapBytes && extent.end - read.begin <= kMaxCoalescedBytes;
}

// Returns the cached page through which a lookup reads `extent`, if that is small.
std::optional<CacheKey> get_page_key(const Extent& extent) {
  const uint64_t file_bytes = extent.segment->get_size();
  if (!extent.is_paged || extent.end > file_bytes) return {};
  const uint64_t begin = extent.begin / kPageStepBytes * kPageStepBytes;
  return CacheKey{extent.segment->info.id(), CacheKind::kPayloadPage, begin,
                  std::min(kPageStepBytes + kMaxSmallExtentBytes, file_bytes - begin)};
}

}  // namespace

std::vector<Extent> list_extents(std::span<const PayloadRange> ranges, AccessPattern pattern,
                                 uint64_t cache_bytes,
                                 absl::FunctionRef<bool(const Segment&)> is_read_ahead) {
  const auto get_max_paged_bytes = [&](const Entry& entry) -> uint64_t {
    if (!uses_read_ahead(pattern) || entry.kind != RecordKind::kWrite) return kMaxSmallExtentBytes;
    // The rest of the page is parity, or arrives with its span.
    if (entry.is_coded() && is_read_ahead(*entry.segment)) return 0;
    return entry.segment->get_size() > cache_bytes ? kMaxPagedBytesOfLargeSegment
                                                   : kMaxSmallExtentBytes;
  };
  std::vector<Extent> extents;
  extents.reserve(ranges.size());
  for (uint32_t index = 0; index < ranges.size(); ++index) {
    const PayloadRange& range = ranges[index];
    if (range.begin == range.end || !range.entry->inline_payload.empty()) continue;
    extents.push_back(make_extent(range, index, pattern, get_max_paged_bytes(*range.entry)));
  }
  std::ranges::sort(extents, [](const Extent& left, const Extent& right) {
    if (left.segment != right.segment) return left.segment->info.id() < right.segment->info.id();
    return std::pair(left.begin, left.range_index) < std::pair(right.begin, right.range_index);
  });
  return extents;
}

std::vector<DiskRead> coalesce_extents(std::span<const Extent> extents, AccessPattern pattern) {
  const bool should_cache = !is_scan(pattern);
  std::vector<DiskRead> reads;
  for (const Extent& extent : extents) {
    if (!reads.empty() && can_join(reads.back(), extent)) {
      DiskRead& last = reads.back();
      last.end = std::max(last.end, extent.end);
      last.extents = {last.extents.data(), last.extents.size() + 1};
    } else if (const auto page = get_page_key(extent); page && should_cache) {
      reads.push_back({page->offset, page->offset + page->size, page->kind, {&extent, 1}});
    } else {
      reads.push_back({extent.begin, extent.end, std::nullopt, {&extent, 1}});
      if (!extent.is_shared) continue;
      reads.back().cache_kind = extent.end - extent.begin <= kMaxCopiedExtentBytes
                                    ? CacheKind::kPayloadPage
                                    : CacheKind::kPayloadExtent;
    }
  }
  return reads;
}

}  // namespace epochstore::storage
