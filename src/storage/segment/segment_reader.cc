#include "storage/segment/segment_reader.h"

#include <algorithm>

#include "common/error.h"
#include "runtime/disk/read_retry.h"
#include "runtime/process_limits.h"
#include "storage/format/index_copy_format.h"

namespace epochstore::storage {
namespace {

constexpr size_t kMaxConcurrentReadCount = 32;
constexpr uint64_t kMaxPrefetchedIndexBytes = uint64_t{512} << 10;

CacheKey get_directory_key(const Segment& segment) {
  const disk::SegmentInfo& info = segment.info;
  return {info.id(), CacheKind::kDirectory, info.directory_offset(), info.directory_size()};
}

CacheKey get_block_key(const Segment& segment, const IndexDirectory::Block& block) {
  return {segment.info.id(), CacheKind::kIndexBlock, segment.info.index_offset() + block.offset,
          block.size};
}

// Returns the pieces that `range` touches. The payload starts at byte `payload_offset` of `data`,
// modulo 2^64.
std::string_view get_pieces(const PayloadRange& range, std::string_view data,
                            uint64_t payload_offset) {
  const BlockTable blocks = range.entry->get_blocks();
  const size_t begin = blocks.get_block_offset(range.get_first_piece());
  return data.substr(payload_offset + begin,
                     blocks.get_block_offset(range.get_end_piece()) - begin);
}

bool has_valid_checksums(const PayloadRange& range, std::string_view pieces) {
  const BlockTable blocks = range.entry->get_blocks();
  ByteReader checksums(range.entry->checksums.substr(range.get_first_piece() * sizeof(uint32_t)));
  ByteReader reader(pieces);
  for (size_t index = range.get_first_piece(); index < range.get_end_piece(); ++index) {
    const std::string_view piece = reader.read_bytes(blocks.get_stored_block_bytes(index));
    if (checksums.read_fixed<uint32_t>() != compute_block_checksum(piece)) return false;
  }
  return true;
}

// An extent keeps the whole blocks of its disk read. Copies are rounded, because malloc searches a
// list with one node per distinct size of large free blocks.
size_t get_memory_bytes(const CacheKey& key) {
  constexpr size_t kSizeStepBytes = 512;
  return key.kind == CacheKind::kPayloadExtent ? key.size + 2 * kDiskBlockBytes
                                               : round_up(key.size, kSizeStepBytes);
}

CacheKey get_read_key(const DiskRead& read) {
  return {read.extents[0].segment->info.id(), read.cache_kind.value_or(CacheKind::kPayloadExtent),
          read.begin, read.end - read.begin};
}

}  // namespace

SegmentReader::SegmentReader(StoreContext& context)
    : context_(context),
      cache_(context.options.memory_bytes / 4 * 3,
             context.runtime.get_metrics().get_series("storage_index_memory_bytes")),
      shared_read_count_(context.runtime.get_metrics().get_series("storage_shared_reads_total")) {
  // An ordinary checkpoint or restart stays below this, and keeps the whole cache.
  const size_t min_bytes = context.memory.get_capacity_bytes() / 8 * 5;
  context.memory.set_peak_handler(
      min_bytes, [this, min_bytes](size_t peak_bytes) { cede_memory(peak_bytes - min_bytes); });
}

void SegmentReader::cede_memory(size_t byte_count) {
  constexpr size_t kMinTrimBytes = size_t{8} << 20;  // A trim visits the whole heap.
  read_ahead_.yield_to_cache(subtract_saturating(byte_count, cache_.get_ceded_bytes()));
  cache_.set_ceded_bytes(byte_count);
  context_.runtime.get_metrics().set_gauge("storage_ceded_cache_bytes",
                                           static_cast<double>(byte_count));
  if (byte_count >= trimmed_bytes_ + kMinTrimBytes) trim_heap();
  if (byte_count >= kMinTrimBytes) return;
  trimmed_bytes_ = 0;
  trim_timer_.reset();
}

// It repeats, since new allocations spread over the freed blocks and make their pages resident
// again.
void SegmentReader::trim_heap() {
  constexpr auto kTrimInterval = std::chrono::seconds(1);
  release_freed_memory();
  trimmed_bytes_ = cache_.get_ceded_bytes();
  trim_timer_ = context_.runtime.start_timer(kTrimInterval, [this] { trim_heap(); });
}

Status SegmentReader::report_corruption(const Segment& segment, uint64_t offset,
                                        std::string_view cause) const {
  // A power loss can tear an index copy, which says nothing about the disk.
  if (!segment.is_index_copy()) context_.count_event("storage_checksum_errors_total");
  segment.has_read_error = true;
  return make_error(ErrorCode::kCorruption, "{} at offset {}: {}", segment.get_name(), offset,
                    cause);
}

Task<Result<Buffer>> SegmentReader::read_exactly(const Segment& segment, uint64_t offset,
                                                 size_t size, IoClass io_class) {
  if (size > segment.get_size() || offset > segment.get_size() - size) {
    co_return report_corruption(segment, offset, "the file is missing or truncated");
  }
  if (segment.is_index_copy()) offset -= segment.info.index_offset();
  Result<Buffer> data =
      co_await context_.disk_queue.read_file(io_class, segment.get_name(), offset, size);
  for (int attempt_count = 1;
       data.status().code() == ErrorCode::kIoError && attempt_count < kMaxReadAttemptCount;
       ++attempt_count) {
    context_.count_event("storage_read_retries_total");
    data = co_await context_.disk_queue.read_file(io_class, segment.get_name(), offset, size);
  }
  if (!data.is_ok()) co_return report_corruption(segment, offset, data.status().message());
  if (data->size() != size) co_return report_corruption(segment, offset, "the file is truncated");
  co_return data;
}

Task<Result<CacheValue>> SegmentReader::read_value(std::shared_ptr<const Segment> segment,
                                                   CacheRequest request) {
  const CacheKey& key = request.key;
  const Result<Buffer> data = co_await read_exactly(*segment, key.offset, key.size, IoClass::kRead);
  CO_RETURN_IF_ERROR(data);
  if (!is_payload(key.kind) && compute_hash64(data->view()) != request.checksum) {
    co_return report_corruption(*segment, key.offset, "index checksum mismatch");
  }
  // Long-lived aligned buffers would fragment the heap. Most extents are soon used up.
  if (key.kind == CacheKind::kPayloadExtent) co_return CacheValue{.bytes = *data};
  if (key.kind != CacheKind::kDirectory) {
    const Buffer copy = Buffer::allocate(get_memory_bytes(key)).slice(0, key.size);
    write_bytes(copy.data(), data->view());
    co_return CacheValue{.bytes = copy};
  }
  auto directory = IndexDirectory::decode(data->view());
  if (!directory) co_return report_corruption(*segment, key.offset, "malformed directory");
  co_return CacheValue{.directory = std::move(directory)};
}

Task<> SegmentReader::fill_cache(CacheKey key, size_t memory_bytes,
                                 Task<Result<CacheValue>> loader) {
  loading_bytes_ += memory_bytes;
  const Result<CacheValue> value = co_await loader;
  loading_bytes_ -= memory_bytes;
  if (value.is_ok()) {
    read_ahead_.yield_to_cache(memory_bytes);
    cache_.insert_value(key, *value,
                        value->directory ? value->directory->get_memory_bytes() : memory_bytes);
  }
  auto waiters = waiters_.extract(key);
  for (Callback<Result<CacheValue>>& waiter : waiters.mapped()) waiter(value);
}

Task<Result<CacheValue>> SegmentReader::load_value(CacheKey key, size_t memory_bytes,
                                                   std::optional<Task<Result<CacheValue>>> loader) {
  if (const CacheValue* const value = cache_.find_value(key)) co_return *value;
  Completion<Result<CacheValue>> completion;
  const auto [waiters, is_first] = waiters_.try_emplace(key);
  waiters->second.emplace_back(completion.make_callback());
  if (is_first) tasks_.spawn(fill_cache(key, memory_bytes, std::move(loader).value()));
  co_return co_await completion;
}

Task<Result<CacheValue>> SegmentReader::load_range(const Segment& segment, CacheRequest request) {
  return load_value(request.key, get_memory_bytes(request.key),
                    read_value(segment.shared_from_this(), request));
}

std::shared_ptr<const IndexDirectory> SegmentReader::find_cached_directory(const Segment& segment) {
  const CacheValue* const value = cache_.find_value(get_directory_key(segment));
  return value != nullptr ? value->directory : nullptr;
}

Task<Result<std::shared_ptr<const IndexDirectory>>> SegmentReader::load_directory(
    const Segment& segment) {
  const Result<CacheValue> value =
      co_await load_range(segment, {get_directory_key(segment), segment.info.directory_checksum()});
  CO_RETURN_IF_ERROR(value);
  co_return value->directory;
}

Task<Result<Buffer>> SegmentReader::load_bytes(const Segment& segment, CacheRequest request) {
  const Result<CacheValue> value = co_await load_range(segment, request);
  CO_RETURN_IF_ERROR(value);
  co_return value->bytes;
}

Task<Result<Buffer>> SegmentReader::load_block(const Segment& segment,
                                               const IndexDirectory::Block& block) {
  return load_bytes(segment, {get_block_key(segment, block), block.checksum});
}

const Buffer* SegmentReader::find_cached_block(const Segment& segment,
                                               const IndexDirectory::Block& block) {
  return find_cached_bytes(get_block_key(segment, block));
}

const Buffer* SegmentReader::find_cached_bytes(const CacheKey& key) {
  const CacheValue* const value = cache_.find_value(key);
  return value != nullptr ? &value->bytes : nullptr;
}

void SegmentReader::cache_copy(const CacheKey& key, std::string_view bytes) {
  if (!can_load(bytes.size()) || has_value(key)) return;
  read_ahead_.yield_to_cache(bytes.size());
  cache_.insert_value(key, {.bytes = Buffer::copy_from(bytes)}, bytes.size());
}

void SegmentReader::prefetch_index(std::shared_ptr<const Segment> segment) {
  if (!has_value(get_directory_key(*segment))) tasks_.spawn(load_index(std::move(segment)));
}

// A failed load caches nothing, so the read that needs the value reports the error.
Task<> SegmentReader::load_index(std::shared_ptr<const Segment> segment) {
  const auto directory = co_await load_directory(*segment);
  const uint64_t index_bytes = segment->info.directory_offset() - segment->info.index_offset();
  if (!directory.is_ok() || index_bytes > kMaxPrefetchedIndexBytes || !can_load(index_bytes)) {
    co_return;
  }
  std::vector<Task<Result<Buffer>>> loads;
  for (const auto& block : (*directory)->get_blocks()) loads.push_back(load_block(*segment, block));
  std::ignore = co_await wait_for_all(std::move(loads));
}

Task<Result<BufferList>> SegmentReader::read_blocks(const Segment& segment,
                                                    const IndexDirectory& directory,
                                                    int first_index, int end_index,
                                                    IoClass io_class) {
  const uint64_t offset = segment.info.index_offset() + directory.get_block(first_index).offset;
  size_t size = 0;
  for (int index = first_index; index < end_index; ++index) size += directory.get_block(index).size;
  const Result<Buffer> data = co_await read_exactly(segment, offset, size, io_class);
  CO_RETURN_IF_ERROR(data);
  BufferList blocks;
  size_t block_offset = 0;
  for (int index = first_index; index < end_index; ++index) {
    blocks.push_back(data->slice(block_offset, directory.get_block(index).size));
    if (compute_hash64(blocks.back().view()) != directory.get_block(index).checksum) {
      co_return report_corruption(segment, offset + block_offset, "index checksum mismatch");
    }
    block_offset += blocks.back().size();
  }
  co_return blocks;
}

Task<Result<std::shared_ptr<Segment>>> SegmentReader::open_index_copy(const Segment& segment) {
  const std::string& name = segment.get_index_copy().get_name();
  const Result<Buffer> header =
      co_await read_with_retries(context_.disk, name, 0, kIndexCopyHeaderBytes);
  std::optional<disk::SegmentInfo> info =
      header.is_ok() ? decode_index_copy_header(header->view(), segment.info) : std::nullopt;
  if (!info) co_return make_error(ErrorCode::kCorruption, "{} is missing or damaged", name);
  co_return std::make_shared<Segment>(segment, *std::move(info));
}

Status SegmentReader::visit_range(const PayloadRange& range, size_t range_index,
                                  std::string_view pieces, const Buffer& source,
                                  PayloadVisitor visit) {
  const Entry& entry = *range.entry;
  const size_t offset = range.begin % kPieceBytes;
  if (entry.block_table.empty()) {
    visit(range_index, pieces.substr(offset, range.end - range.begin), source);
  } else if (!range.should_decode) {
    visit(range_index, pieces, source);
  } else {
    const size_t end =
        std::min<size_t>(round_up(range.end, kPieceBytes), entry.get_decoded_payload_bytes());
    const Buffer data = context_.runtime.get_buffer_pool().allocate(offset + end - range.begin);
    if (!decode_blocks(entry.get_blocks(), range.get_first_piece(), range.get_end_piece(), pieces,
                       data.data())) {
      return report_corruption(*entry.segment, entry.payload_offset, "malformed compressed block");
    }
    visit(range_index, data.view().substr(offset, range.end - range.begin), data);
  }
  return {};
}

Status SegmentReader::visit_read(std::span<const PayloadRange> ranges, const DiskRead& read,
                                 const Buffer& data, PayloadVisitor visit) {
  for (const Extent& extent : read.extents) {
    const PayloadRange& range = ranges[extent.range_index];
    const std::string_view pieces =
        get_pieces(range, data.view(), range.entry->payload_offset - read.begin);
    if (range.should_verify && !has_valid_checksums(range, pieces)) {
      // The error may be transient, and must not outlast its cause in the cache.
      if (read.cache_kind) forget_segment(extent.segment->info.id());
      return report_corruption(*extent.segment, extent.begin, "payload checksum mismatch");
    }
    RETURN_IF_ERROR(visit_range(range, extent.range_index, pieces, data, visit));
    if (!extent.is_shared) continue;
    cache_.count_used_bytes(get_read_key(read), range.get_used_bytes());
    ++shared_read_count_;
  }
  return {};
}

Status SegmentReader::visit_read_ahead(std::span<const PayloadRange> ranges, AccessPattern pattern,
                                       std::vector<Extent>& extents, PayloadVisitor visit) {
  size_t remaining_count = 0;
  for (const Extent& extent : extents) {
    const PayloadRange& range = ranges[extent.range_index];
    const Buffer* const payload = read_ahead_.read_payload(
        *range.entry, pattern == AccessPattern::kSharedRead ? range.get_used_bytes() : 0);
    const std::string_view pieces = payload == nullptr ? "" : get_pieces(range, payload->view(), 0);
    // After a mismatch, a new disk read decides whether the error is permanent.
    if (payload == nullptr || (range.should_verify && !has_valid_checksums(range, pieces))) {
      extents[remaining_count++] = extent;
    } else {
      RETURN_IF_ERROR(visit_range(range, extent.range_index, pieces, *payload, visit));
    }
  }
  extents.resize(remaining_count);
  return {};
}

// Several of these take their work from the same `reads`.
Task<Status> SegmentReader::run_reads(std::span<const PayloadRange> ranges,
                                      std::span<const DiskRead>& reads, IoClass io_class,
                                      PayloadVisitor visit) {
  while (!reads.empty()) {
    const DiskRead& read = reads.front();
    reads = reads.subspan(1);
    const Segment& segment = *read.extents[0].segment;
    const CacheKey key = get_read_key(read);
    const Result<Buffer> data =
        co_await (read.cache_kind ? load_bytes(segment, {key})
                                  : read_exactly(segment, key.offset, key.size, io_class));
    CO_RETURN_IF_ERROR(data);
    CO_RETURN_IF_ERROR(visit_read(ranges, read, *data, visit));
  }
  co_return Status();
}

Task<Status> SegmentReader::visit_payloads(std::span<const PayloadRange> ranges,
                                           AccessPattern pattern, PayloadVisitor visit) {
  for (size_t index = 0; const PayloadRange& range : ranges) {
    const Entry& entry = *range.entry;
    const bool is_new_entry = index == 0 || ranges[index - 1].entry != &entry;
    if (!entry.block_table.empty() && is_new_entry && !entry.get_blocks().is_valid()) {
      co_return report_corruption(*entry.segment, entry.payload_offset, "malformed block table");
    }
    // A copy of the record needs a valid descriptor.
    if (entry.is_coded() && !range.should_decode && count_copy_bytes(entry.descriptor) == 0) {
      co_return report_corruption(*entry.segment, entry.payload_offset, "malformed descriptor");
    }
    if (!entry.inline_payload.empty()) {
      CO_RETURN_IF_ERROR(
          visit_range(range, index, get_pieces(range, entry.inline_payload, 0), {}, visit));
    } else if (entry.payload_bytes != 0 && entry.segment->is_index_copy()) {
      co_return report_corruption(*entry.segment, entry.payload_offset,
                                  "an index copy has no payloads");
    }
    ++index;
  }
  std::vector<Extent> extents =
      list_extents(ranges, pattern, cache_.get_capacity_bytes(),
                   [this](const Segment& segment) { return read_ahead_.is_started(segment); });
  if (uses_read_ahead(pattern) && !read_ahead_.is_idle()) {
    if (read_ahead_.start_loads(ranges)) co_await read_ahead_.wait_for_loads(ranges);
    CO_RETURN_IF_ERROR(visit_read_ahead(ranges, pattern, extents, visit));
  }
  std::vector<DiskRead> reads;
  for (const DiskRead& read : coalesce_extents(extents, pattern)) {
    if (const CacheValue* value =
            read.cache_kind ? cache_.find_value(get_read_key(read)) : nullptr) {
      // A copy, since the visit can erase the value.
      CO_RETURN_IF_ERROR(visit_read(ranges, read, Buffer(value->bytes), visit));
    } else {
      reads.push_back(read);
      if (pattern != AccessPattern::kSharedRead) continue;
      read_ahead_.record_miss(*ranges[read.extents[0].range_index].entry);
    }
  }
  if (reads.empty()) co_return Status();
  std::span<const DiskRead> remaining_reads = reads;
  std::vector<Task<Status>> tasks;
  while (tasks.size() < std::min(reads.size(), kMaxConcurrentReadCount)) {
    tasks.push_back(run_reads(ranges, remaining_reads, get_io_class(pattern), visit));
  }
  co_return co_await wait_for_success(std::move(tasks));
}

namespace {

Task<Result<BufferList>> read_payloads(SegmentReader& reader, std::span<const Entry> entries,
                                       AccessPattern pattern, bool should_decode,
                                       bool should_verify) {
  std::vector<PayloadRange> ranges;
  ranges.reserve(entries.size());
  size_t small_bytes = 0;
  for (const Entry& entry : entries) {
    EPOCHSTORE_CHECK(!should_decode || !entry.is_coded());  // A fragment is not the record's data.
    ranges.push_back({.entry = &entry,
                      .end = entry.get_decoded_payload_bytes(),
                      .should_decode = should_decode,
                      .should_verify = should_verify});
    const size_t size = should_decode ? entry.get_decoded_payload_bytes() : entry.payload_bytes;
    if (size <= kMaxSmallExtentBytes || size == entry.inline_payload.size()) small_bytes += size;
  }
  // Small payloads are copied, so that they do not keep far larger reads in memory.
  const Buffer small_payloads = Buffer::allocate(small_bytes);
  size_t small_offset = 0;
  BufferList payloads(entries.size());
  const auto keep_payload = [&](size_t index, std::string_view bytes, const Buffer& source) {
    if (bytes.size() > kMaxSmallExtentBytes && !source.empty()) {
      payloads[index] = source.slice(bytes.data() - source.data(), bytes.size());
      return;
    }
    payloads[index] = small_payloads.slice(small_offset, bytes.size());
    write_bytes(payloads[index].data(), bytes);
    small_offset += bytes.size();
  };
  CO_RETURN_IF_ERROR(co_await reader.visit_payloads(ranges, pattern, keep_payload));
  co_return payloads;
}

}  // namespace

Task<Result<BufferList>> read_whole_payloads(SegmentReader& reader, std::span<const Entry> entries,
                                             AccessPattern pattern) {
  return read_payloads(reader, entries, pattern, /*should_decode=*/true, /*should_verify=*/true);
}

Task<Result<BufferList>> read_stored_payloads(SegmentReader& reader, std::span<const Entry> entries,
                                              AccessPattern pattern, bool should_verify) {
  return read_payloads(reader, entries, pattern, /*should_decode=*/false, should_verify);
}

}  // namespace epochstore::storage
