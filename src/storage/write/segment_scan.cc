#include "storage/write/segment_scan.h"

#include <algorithm>

#include "common/error.h"
#include "runtime/disk/read_retry.h"
#include "storage/format/digest_copy.h"
#include "storage/format/segment_frame.h"
#include "storage/manifest/manifest_file.h"

namespace epochstore::storage {
namespace {

// Of a trailer's SegmentInfo, with the size that follows it.
constexpr size_t kMaxInfoBytes = kDiskBlockBytes;

// Returns zeros for unreadable blocks, which then fail their checksums. Fails if the disk cannot
// read other files either, or has failed a sync, since the error may then be temporary.
Task<Result<Buffer>> read_around_bad_sectors(StoreContext& context, const Segment& segment,
                                             uint64_t offset, size_t size) {
  size = std::min(size, segment.get_size() - offset);
  const uint64_t middle = round_down(offset + size / 2, kDiskBlockBytes);
  const uint64_t split_offset = middle > offset ? middle : middle + kDiskBlockBytes;
  const bool is_one_block = split_offset >= offset + size;
  for (int count = 0; count < (is_one_block ? kMaxReadAttemptCount : 1); ++count) {
    Result<Buffer> data = co_await context.disk.read_file(segment.get_name(), offset, size);
    if (data.status().code() != ErrorCode::kIoError) co_return data;
    if (!context.recovery_sync_status.is_ok()) co_return data;
    if (!co_await ManifestFile::can_read_any_file(context.disk)) co_return data;
  }
  if (is_one_block) co_return Buffer::copy_from(std::string(size, '\0'));
  BufferList halves;
  for (const FileRange range : {FileRange{offset, split_offset - offset},
                                FileRange{split_offset, offset + size - split_offset}}) {
    Result<Buffer> half =
        co_await read_around_bad_sectors(context, segment, range.offset, range.size);
    CO_RETURN_IF_ERROR(half);
    halves.push_back(*std::move(half));
  }
  co_return concatenate_buffers(halves);
}

// Decodes the SegmentInfo that starts `bytes`, which are at `offset` in the segment.
std::optional<disk::SegmentInfo> decode_info(std::string_view bytes, uint64_t offset) {
  for (size_t size = 1; size + sizeof(uint32_t) <= bytes.size(); ++size) {
    if (ByteReader(bytes.substr(size)).read_fixed<uint32_t>() != size) continue;
    disk::SegmentInfo info;
    if (info.ParseFromArray(bytes.data(), static_cast<int>(size)) &&
        info.batch_table_size() <= offset &&
        info.directory_offset() + info.directory_size() + info.batch_table_size() == offset) {
      return info;
    }
  }
  return std::nullopt;
}

// Returns whether `bytes`, a whole batch or frame, is valid.
bool scan_element(const Buffer& bytes, const disk::SegmentInfo& info, FrameChain& chain,
                  ScanResult& scan) {
  if (const std::optional<Frame> frame = chain.decode_frame(bytes.view())) {
    if (frame->type != FrameType::kTrailer) return true;
    scan.trailer = decode_trailer(frame->body, info);
    return scan.trailer.has_value();
  }
  const Result<Batch> batch = decode_batch(bytes);
  if (!batch.is_ok() || batch->header.container.value != info.container() ||
      batch->header.epoch != info.batch_epoch()) {
    return false;
  }
  chain.add_batch(*batch);
  index_batch({batch->get_view()}, scan.end_offset, scan.index, scan.table);
  return true;
}

}  // namespace

Task<Result<ScanResult>> scan_segment(StoreContext& context, std::shared_ptr<Segment> segment) {
  ScanResult scan;
  FrameChain chain(segment->info.id());
  Buffer window;
  while (!scan.trailer) {
    const std::optional<size_t> size = get_element_size(window.view());
    if (window.size() >= kFramePrefixBytes && !size) break;
    const size_t needed_bytes = size.value_or(kFramePrefixBytes);
    if (scan.end_offset + needed_bytes > segment->get_size()) break;
    if (window.size() < needed_bytes) {
      Result<Buffer> data = co_await read_around_bad_sectors(
          context, *segment, scan.end_offset, std::max(needed_bytes, kScanWindowBytes));
      CO_RETURN_IF_ERROR(data);
      window = *std::move(data);
      if (window.size() < needed_bytes) break;
      continue;
    }
    if (!scan_element(window.slice(0, needed_bytes), segment->info, chain, scan)) break;
    scan.end_offset += needed_bytes;
    window = window.slice(needed_bytes, window.size() - needed_bytes);
  }
  co_return scan;
}

Task<Result<std::optional<BatchTable>>> load_digest_copy(StoreContext& context,
                                                         const Segment& segment,
                                                         const disk::SegmentInfo& info) {
  const uint64_t frame_bytes = info.digest_copy_size();
  const uint64_t end_offset = subtract_saturating(info.index_offset(), kFramePrefixBytes);
  if (frame_bytes <= kFramePrefixBytes || frame_bytes > end_offset ||
      end_offset > segment.get_size()) {
    co_return std::optional<BatchTable>();
  }
  const uint64_t size = frame_bytes - kFramePrefixBytes;
  const Result<Buffer> body =
      co_await read_around_bad_sectors(context, segment, end_offset - size, size);
  CO_RETURN_IF_ERROR(body);
  co_return decode_digest_copy(body->view(), segment.info.id());
}

// A SegmentInfo starts with the fields of the file name. It need not end the file, which can have
// the stale bytes of a spare file.
Task<Result<std::optional<Trailer>>> search_trailer(StoreContext& context, const Segment& segment,
                                                    uint64_t offset) {
  const std::string prefix = segment.info.SerializeAsString();
  const EpochNumber epoch = segment.info.batch_epoch();
  for (; offset < segment.get_size(); offset += kScanWindowBytes) {
    const Result<Buffer> window = co_await read_around_bad_sectors(
        context, segment, offset, kScanWindowBytes + kMaxInfoBytes);
    CO_RETURN_IF_ERROR(window);
    const std::string_view bytes = window->view();
    for (size_t index = bytes.find(prefix); index < kScanWindowBytes;
         index = bytes.find(prefix, index + 1)) {
      auto info = decode_info(bytes.substr(index, kMaxInfoBytes), offset + index);
      if (!info) continue;
      const Result<Buffer> encoded_table = co_await read_around_bad_sectors(
          context, segment, offset + index - info->batch_table_size(), info->batch_table_size());
      CO_RETURN_IF_ERROR(encoded_table);
      Result<std::optional<BatchTable>> table = std::optional<BatchTable>();
      if (compute_hash64(encoded_table->view()) == info->batch_table_checksum()) {
        table = decode_batch_table(encoded_table->view(), epoch);
      } else {
        table = co_await load_digest_copy(context, segment, *info);
      }
      CO_RETURN_IF_ERROR(table);
      if (!*table) continue;
      // No checksum covers these fields, so they get values that cannot hide a record.
      info->MergeFrom(segment.info);
      info->set_min_epoch(epoch);
      info->set_max_epoch(epoch);
      info->set_has_object_range_tombstones(true);
      info->clear_holes();
      info->set_digest_copy_size(std::min(info->digest_copy_size(), info->directory_offset()));
      co_return std::optional(Trailer{*std::move(info), **std::move(table)});
    }
  }
  co_return std::optional<Trailer>();
}

}  // namespace epochstore::storage
