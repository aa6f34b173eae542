#include "storage/read/view.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>

#include "protocol/compression/region_decoder.h"
#include "protocol/data/catalog.h"
#include "protocol/data/placement.h"
#include "storage/read/chunk_read.h"
#include "storage/read/chunk_summary.h"
#include "storage/read/key_lookup.h"
#include "storage/read/overlay_memory.h"
#include "storage/read/stored_objects.h"
#include "storage/read/visibility.h"

namespace epochstore::storage {
namespace {

constexpr size_t kKeysPerYield = 4096;
constexpr size_t kMaxUnreservedSegmentCount = 16;
constexpr size_t kUsualVersionCount = 16;  // Of a chunk in a checkpoint of tiles.

// A chunk gets an image if its newest epoch has several records, on average one per
// kMaxImageBytesPerRecord, and if a read covers at least 1/kMaxImageAmplification of it or is
// its kImageReadCount-th: each read overlays all records, however little it takes from them.
constexpr size_t kMinImageRecordCount = 8;
constexpr uint64_t kMaxImageBytesPerRecord = 4096;
constexpr uint64_t kMaxImageAmplification = 16;
constexpr uint64_t kMaxImageBytes = uint64_t{4} << 20;
constexpr uint8_t kImageReadCount = 4;
constexpr size_t kMaxCountedChunkCount = 100;

EpochNumber find_newest_epoch(const SegmentList& segments, EpochNumber view_epoch) {
  EpochNumber newest_epoch = 1;
  for (const auto& segment : segments) {
    if (segment->info.min_epoch() > view_epoch) continue;
    newest_epoch = std::max(newest_epoch, std::min(segment->get_max_epoch(), view_epoch));
  }
  return newest_epoch;
}

// A write has at most one run per byte, which is cheaper to count.
bool has_many_runs(const Entry& entry) {
  return entry.get_decoded_bytes() > kMaxSliceRunCount &&
         estimate_run_count(entry.region) > kMaxSliceRunCount;
}

using SharedRangeTombstones = std::shared_ptr<const ObjectRangeTombstones>;

// The versions that one lookup searches.
struct SearchScope {
  EpochRange epochs;
  SegmentSelector segments;
};

class ReplicaView final : public View, public std::enable_shared_from_this<ReplicaView> {
 public:
  ReplicaView(ViewContext& context, ReplicaReader source, EpochNumber epoch)
      : context_(context), source_(std::move(source)), epoch_(epoch) {
    std::string segment_ids;
    for (const auto& segment : source_.replica.segments) {
      if (segment->info.min_epoch() > epoch) continue;
      append_fixed(segment_ids, segment->info.id());
      last_segment_id_ = std::max(last_segment_id_, segment->info.id());
      has_object_range_tombstones_ |= segment->info.has_object_range_tombstones();
    }
    segment_ids_hash_ = compute_hash128(segment_ids);
  }

  Task<Result<Buffer>> read_chunk(ObjectId object, std::string key, RunList runs,
                                  std::string fill_value) override {
    if (runs.empty()) co_return Buffer();
    const auto results =
        co_await source_.watch_for_damage(read_batch(object, key, RegionBatch(runs), fill_value));
    CO_RETURN_IF_ERROR(results);
    if (results->front().records.empty()) co_return results->front().bytes;
    co_return decode_region_data({encode_region(runs), count_bytes(runs), fill_value, *results},
                                 runtime_.get_buffer_pool());
  }
  Task<Result<Buffer>> read_remaining_bytes(ObjectId object, std::string key, RunList runs,
                                            std::string fill_value) override {
    if (runs.empty()) co_return Buffer();
    const auto tombstones = co_await source_.watch_for_damage(find_object_range_tombstones(object));
    CO_RETURN_IF_ERROR(tombstones);
    const Buffer output = runtime_.get_buffer_pool().allocate(count_bytes(runs));
    const std::string sort_key = make_sort_key(source_.id.group, object, key);
    const Result<bool> is_written = co_await source_.watch_for_damage(
        read_windows(sort_key, **tombstones, runs, fill_value, output, AccessPattern::kScan,
                     /*omits_lost_bytes=*/true));
    CO_RETURN_IF_ERROR(is_written);
    co_return *is_written ? output : Buffer();
  }
  Task<Result<RegionData>> get_stored_value(ObjectId object, std::string key) override {
    return source_.watch_for_damage(read_stored_value(object, std::move(key)));
  }
  Task<Result<RegionData>> read_value_range(ObjectId object, std::string key, Run range) override {
    return source_.watch_for_damage(read_range(object, std::move(key), range));
  }
  Task<Result<std::vector<RegionData>>> read_regions(ObjectId object, std::string_view key,
                                                     std::span<const RegionRequest> requests,
                                                     std::string_view fill_value,
                                                     RegionOptions options) override {
    return source_.watch_for_damage(
        read_batch(object, key, RegionBatch(requests, options), fill_value));
  }
  Task<Result<RegionData>> read_matching_record(ObjectId object, std::string key,
                                                RegionRequest request,
                                                RegionOptions options) override {
    return source_.watch_for_damage(read_record(object, std::move(key), request, options));
  }
  Task<Result<std::vector<ValueResult>>> get_values(ObjectId object,
                                                    std::span<const std::string_view> keys,
                                                    size_t max_bytes) override {
    return source_.watch_for_damage(read_values(object, keys, max_bytes));
  }
  Task<Result<size_t>> get_value_size(ObjectId object, std::string key) override {
    return source_.watch_for_damage(read_value_size(object, std::move(key)));
  }
  Task<Result<KeyPage>> list_keys(ListQuery query) override {
    if (query.lists_stored_objects) {
      return source_.watch_for_damage(read_stored_objects(std::move(query)));
    }
    return source_.watch_for_damage(read_page(std::move(query)));
  }
  Task<Result<bool>> has_lost_key_range() override {
    if (!has_lost_key_range_) {
      const Result<SharedRangeTombstones> losses =
          co_await source_.watch_for_damage(find_object_range_tombstones(kGroupLossObject));
      CO_RETURN_IF_ERROR(losses);
      has_lost_key_range_ = !(*losses)->is_empty();
    }
    co_return has_lost_key_range_ == true;
  }
  Task<Result<ViewSummary>> compute_summary(std::function<bool()> is_cancelled) override {
    return source_.watch_for_damage(compute_view_summary(std::move(is_cancelled)));
  }

 private:
  KeyVersions make_versions(const ObjectId& object, std::string_view key) const {
    return {make_sort_key(source_.id.group, object, key)};
  }

  Status make_loss_error(std::string_view subject) const {
    return make_error(ErrorCode::kDataLost,
                      "at epoch {}, group {} has lost {}. A job can restart from an earlier epoch "
                      "after `epochstore container set --restart-from`. The data stays unreadable "
                      "until a later epoch overwrites or deletes it",
                      epoch_, source_.id.group, subject);
  }
  Status make_lost_key_error(const KeyVersions& versions) const {
    const bool is_name = get_sort_key_object(versions.sort_key) == kCatalogObject;
    return make_loss_error((is_name ? "the definition of object " : "the value of ") +
                           quote_text(versions.get_key()));
  }

  SearchScope make_scope(EpochRange epochs, bool needs_object_range_tombstones = false) const {
    const auto is_member = [&](const Segment& segment) {
      return epochs.overlaps(segment) &&
             (!needs_object_range_tombstones || segment.info.has_object_range_tombstones());
    };
    return {epochs, {context_.locator, source_.replica.segments, is_member}};
  }

  static SegmentList select_segments(SegmentSelector& selector,
                                     std::span<KeyVersions* const> keys) {
    absl::InlinedVector<uint64_t, 8> key_hashes;
    for (const KeyVersions* key : keys) key_hashes.push_back(compute_hash64(key->sort_key));
    return selector.select_by_keys({key_hashes.data(), keys.size()});
  }

  Task<Status> add_versions(SearchScope& scope, std::span<KeyVersions* const> keys,
                            BufferList& blocks, size_t max_count = SIZE_MAX) {
    const SegmentList segments = select_segments(scope.segments, keys);
    co_return co_await find_versions(source_.reader, segments, scope.epochs, keys, blocks,
                                     max_count);
  }

  Task<Status> add_versions(SearchScope& scope, KeyVersions& versions,
                            size_t max_count = SIZE_MAX) {
    KeyVersions* const key = &versions;
    co_return co_await add_versions(scope, {&key, 1}, versions.blocks, max_count);
  }

  // Many chunks are read at once, so a lookup that finds many versions starts again with a `permit`
  // for more. A chunk with too many waits for its turn in read_windows().
  Task<Status> add_chunk_versions(SearchScope& scope, KeyVersions& versions,
                                  std::optional<Semaphore::Permit>& permit) {
    constexpr size_t kMaxUncountedVersionCount = 256;
    constexpr size_t kGrowthFactor = 16;
    constexpr size_t kVersionBytes = 200;
    const uint64_t key_hash = compute_hash64(versions.sort_key);
    const SegmentList segments =
        scope.segments.select_by_keys({&key_hash, 1}, get_chunk_row(versions.get_key()));
    if (segments.empty()) co_return Status();
    versions.entries.reserve(kUsualVersionCount);
    KeyVersions* const key = &versions;
    const size_t max_count = source_.reader.get_max_version_count() / 4;
    for (size_t count = std::min(kMaxUncountedVersionCount, max_count);;) {
      CO_RETURN_IF_ERROR(co_await find_versions(source_.reader, segments, scope.epochs, {&key, 1},
                                                versions.blocks, count));
      if (!versions.is_incomplete) break;
      permit.reset();
      versions = {.sort_key = versions.sort_key, .is_incomplete = count == max_count};
      if (versions.is_incomplete) break;
      count = std::min(kGrowthFactor * count, max_count);
      permit.emplace(co_await source_.reader.reserve_version_memory(
          &scope == &older_scope_, source_.peers.policy.is_local_only, count * kVersionBytes));
    }
    if (permit) permit->shrink_to(versions.entries.size() * kVersionBytes);
    co_return Status();
  }

  CodedScope make_coded_scope(std::string_view sort_key) const {
    return {source_.peers, sort_key, epoch_};
  }

  WorkSlicer make_slicer() const { return WorkSlicer(runtime_, &context_.slice_queue); }

  // Most objects have no erasing record in any segment, which avoids a lookup. Others have
  // thousands, so the concurrent reads of an object share one result.
  Task<Result<SharedRangeTombstones>> find_object_range_tombstones(ObjectId object) {
    static const ObjectRangeTombstones kNoRangeTombstones;
    if (!has_object_range_tombstones_) {
      co_return SharedRangeTombstones(SharedRangeTombstones(), &kNoRangeTombstones);
    }
    KeyVersions versions = make_versions(object, {});
    const auto find_shared_result = [&] {
      SharedRangeTombstones last = last_range_tombstones_.lock();
      return last && last->get_versions().sort_key == versions.sort_key ? last : nullptr;
    };
    if (SharedRangeTombstones result = find_shared_result()) co_return result;
    CO_RETURN_IF_ERROR(co_await add_versions(range_tombstone_scope_, versions));
    if (SharedRangeTombstones result = find_shared_result()) co_return result;
    const uint64_t cost = versions.entries.size() * WorkSlicer::kEntryCost;
    const auto result = std::make_shared<const ObjectRangeTombstones>(std::move(versions));
    last_range_tombstones_ = result;
    if (WorkSlicer slicer = make_slicer(); slicer.add_cost(cost)) {
      co_await slicer.start_next_slice();
    }
    co_return result;
  }

  // `newest_versions` are those of `newest_scope_`. Returns false if no byte is written. The
  // parts that `batch` takes count as unwritten.
  Task<Result<bool>> assemble_runs(const ObjectRangeTombstones& object_versions,
                                   const KeyVersions& newest_versions, const RunList& runs,
                                   std::string_view fill_value, const Buffer& output,
                                   AccessPattern pattern, RegionBatch* batch = nullptr) {
    const std::string& sort_key = newest_versions.sort_key;
    std::vector<Semaphore::Permit> permits;
    ChunkOverlay overlay(sort_key, object_versions, epoch_, runs, &context_.list_positions);
    ChunkRead read(source_.reader, make_coded_scope(sort_key), make_slicer(), object_versions, runs,
                   fill_value, output, pattern);
    KeyVersions older_versions;
    std::optional<Semaphore::Permit> version_permit;
    for (size_t stage = 0; stage < 2 && !overlay.is_complete() && !read.has_lost_region();
         ++stage) {
      if (stage == 1) {
        older_versions.sort_key = sort_key;
        CO_RETURN_IF_ERROR(
            co_await add_chunk_versions(older_scope_, older_versions, version_permit));
        if (batch != nullptr) {
          batch->keep_index_blocks(older_versions.blocks);
          batch->erase_disjoint_writes(older_versions.entries);
        }
      }
      const KeyVersions& versions = stage == 0 ? newest_versions : older_versions;
      if (versions.is_incomplete) {
        permits.clear();
        if (batch != nullptr) batch->mark_all_written();
        co_return co_await read_windows(sort_key, object_versions, runs, fill_value, output,
                                        pattern);
      }
      if (const size_t byte_count =
              estimate_excess_overlay_bytes(versions, object_versions, epoch_, output.size())) {
        permits.push_back(co_await source_.reader.reserve_overlay_memory(stage, byte_count));
      }
      // Finding an offset in such a record takes a slice by itself, and a request has many reads.
      if (std::ranges::any_of(versions.entries, has_many_runs)) {
        co_await make_slicer().start_next_slice();
      }
      overlay.add_versions(versions.entries,
                           stage == 0 ? std::optional(newest_scope_.epochs.first) : std::nullopt);
      CO_RETURN_IF_ERROR(co_await read.add_parts(overlay, batch));
    }
    const bool is_lost = co_await read.has_loss(sort_key, epoch_);
    if (is_lost) co_return make_loss_error("part of the selection");
    co_return co_await read.finish(batch != nullptr ? batch->count_taken_bytes() : 0);
  }

  // Like assemble_runs(), for a chunk with too many versions.
  Task<Result<bool>> read_windows(const std::string& sort_key,
                                  const ObjectRangeTombstones& object_versions, const RunList& runs,
                                  std::string_view fill_value, const Buffer& output,
                                  AccessPattern pattern, bool omits_lost_bytes = false) {
    const auto permit = co_await context_.windowed_reads.acquire_permit();
    runtime_.get_metrics().increment("storage_windowed_reads_total");
    WorkSlicer slicer = make_slicer();
    WindowedCursor cursor(source_.reader, slicer, source_.replica.segments,
                          {sort_key, sort_key, AccessPattern::kScan}, {0, epoch_},
                          {runs.front().offset, runs.back().get_end() - runs.front().offset});
    cursor.allow_pages();
    ChunkRead read(source_.reader, make_coded_scope(sort_key), make_slicer(), object_versions, runs,
                   fill_value, output, pattern);
    if (omits_lost_bytes) read.omit_lost_bytes();
    KeyVersions versions;
    std::optional<ChunkOverlay> overlay;
    do {
      CO_RETURN_IF_ERROR(co_await cursor.read_next(versions));
      const RunList window_runs = intersect_runs(runs, {cursor.get_window()});
      if (window_runs.empty()) continue;
      if (!cursor.is_further_page())
        overlay.emplace(sort_key, object_versions, epoch_, window_runs);
      overlay.value().add_versions(versions.entries);
      CO_RETURN_IF_ERROR(co_await read.add_parts(*overlay, nullptr));
      CO_RETURN_IF_ERROR(co_await read.copy_parts());
      if (cursor.is_further_page()) runtime_.get_metrics().increment("storage_paged_reads_total");
      if (cursor.is_page() && overlay->is_complete()) break;
    } while (!cursor.is_last_window() && !read.has_lost_region());
    const bool is_lost = co_await read.has_loss(sort_key, epoch_);
    if (is_lost) co_return make_loss_error("part of the selection");
    co_return co_await read.finish(0);
  }

  // An image of coded records would need the other members' cells.
  bool uses_images() const { return !source_.replica.state.slot; }

  // What a segment holds for a retained epoch never changes, so these inputs determine the image.
  std::string make_image_identity(std::string_view sort_key, std::string_view fill_value) const {
    std::string identity;
    append_fixed(identity, epoch_);
    append_length_prefixed(identity, sort_key);
    append_length_prefixed(identity, fill_value);
    append_fixed(identity, segment_ids_hash_.high);
    append_fixed(identity, segment_ids_hash_.low);
    return identity;
  }

  // Returns true for every kImageReadCount-th recent read of a chunk.
  bool count_chunk_read(std::string_view sort_key) {
    if (chunk_read_counts_.size() == kMaxCountedChunkCount) chunk_read_counts_.clear();
    return ++chunk_read_counts_[compute_hash64(sort_key)] % kImageReadCount == 0;
  }

  // Returns 0 if the read does not justify an image.
  uint32_t choose_image_bytes(const KeyVersions& newest_versions, const RunList& runs) {
    const size_t record_count = newest_versions.is_incomplete
                                    ? source_.reader.get_max_version_count()
                                    : newest_versions.entries.size();
    if (record_count < kMinImageRecordCount || !uses_images()) return 0;
    uint64_t max_size = std::min(kMaxImageBytes, kMaxImageBytesPerRecord * record_count);
    if (!count_chunk_read(newest_versions.sort_key)) {
      max_size = std::min(max_size, kMaxImageAmplification * count_bytes(runs));
    }
    uint32_t size = runs.back().get_end();
    if (newest_versions.is_incomplete) size = std::max(size, static_cast<uint32_t>(max_size));
    if (size > max_size) return 0;
    for (const Run& run : get_enclosing_runs(newest_versions.entries))
      size = std::max(size, run.get_end());
    return size <= max_size && source_.reader.can_load(size) ? size : 0;
  }

  static Task<Result<CacheValue>> build_image(std::shared_ptr<ReplicaView> view,
                                              SharedRangeTombstones tombstones,
                                              KeyVersions newest_versions, std::string fill_value,
                                              uint32_t size) {
    const RunList runs{{0, size}};
    const Buffer data = view->runtime_.get_buffer_pool().allocate(size);
    const Result<bool> is_written = co_await view->source_.watch_for_damage(view->assemble_runs(
        *tombstones, newest_versions, runs, fill_value, data, AccessPattern::kScan));
    CO_RETURN_IF_ERROR(is_written);
    if (!*is_written) fill_with_pattern(data, fill_value);
    view->runtime_.get_metrics().increment("storage_chunk_images_total");
    co_return CacheValue{
        .image = std::make_shared<ChunkImage>(
            view->make_image_identity(newest_versions.sort_key, fill_value), data)};
  }

  CacheKey make_image_key(std::string_view identity) const {
    return {last_segment_id_, CacheKind::kChunkImage, compute_hash64(identity)};
  }

  // Returns the data of the batch's runs, or nothing. After a failure the read goes on without the
  // image, since it may not need the damaged part.
  Buffer copy_from_image(const Result<CacheValue>& value, std::string_view identity,
                         RegionBatch& batch) const {
    if (!value.is_ok() || value->image->get_identity() != identity) return {};
    Buffer data = runtime_.get_buffer_pool().allocate(count_bytes(batch.get_runs()));
    if (!value->image->copy_runs(batch.get_runs(), data.data())) return {};
    batch.mark_all_written();
    return data;
  }

  Task<Result<std::vector<RegionData>>> read_batch(ObjectId object, std::string_view key,
                                                   RegionBatch batch, std::string_view fill_value) {
    SegmentReader& reader = source_.reader;
    BufferPool& pool = runtime_.get_buffer_pool();
    KeyVersions versions = make_versions(object, key);
    const std::string identity =
        uses_images() ? make_image_identity(versions.sort_key, fill_value) : "";
    Buffer data;
    if (uses_images() && reader.has_value(make_image_key(identity))) {
      CO_RETURN_IF_ERROR(batch.expand_regions());
      data = copy_from_image(co_await reader.load_value(make_image_key(identity), 0, std::nullopt),
                             identity, batch);
      if (!data.empty()) co_return co_await batch.read_results(reader, pool, std::move(data));
    }
    const Result<SharedRangeTombstones> tombstones = co_await find_object_range_tombstones(object);
    CO_RETURN_IF_ERROR(tombstones);
    std::optional<Semaphore::Permit> version_permit;
    CO_RETURN_IF_ERROR(co_await add_chunk_versions(newest_scope_, versions, version_permit));
    if ((*tombstones)->is_empty()) {
      matching_read_count_ += static_cast<double>(batch.take_matching_records(versions.entries));
    }
    CO_RETURN_IF_ERROR(batch.expand_regions());
    const RunList& runs = batch.get_runs();
    if (runs.empty()) co_return co_await batch.read_results(reader, pool, {});
    if (const uint32_t size = choose_image_bytes(versions, runs); size != 0) {
      auto builder =
          build_image(shared_from_this(), *tombstones, versions, std::string(fill_value), size);
      data = copy_from_image(
          co_await reader.load_value(make_image_key(identity),
                                     ChunkImage::get_memory_bytes(size) + identity.size(),
                                     std::move(builder)),
          identity, batch);
    }
    if (data.empty()) {
      batch.erase_disjoint_writes(versions.entries);
      data = pool.allocate(count_bytes(runs));
      const Result<bool> is_written = co_await assemble_runs(
          **tombstones, versions, runs, fill_value, data, AccessPattern::kSharedRead, &batch);
      CO_RETURN_IF_ERROR(is_written);
      if (!*is_written) data = {};
      if (batch.count_taken_bytes() != 0) ++compressed_read_count_;
    }
    co_return co_await batch.read_results(reader, pool, std::move(data));
  }

  Task<Result<RegionData>> read_record(ObjectId object, std::string key, RegionRequest request,
                                       RegionOptions options) {
    const Result<SharedRangeTombstones> tombstones = co_await find_object_range_tombstones(object);
    CO_RETURN_IF_ERROR(tombstones);
    if (!(*tombstones)->is_empty()) co_return RegionData();
    KeyVersions versions = make_versions(object, key);
    std::optional<Semaphore::Permit> version_permit;
    CO_RETURN_IF_ERROR(co_await add_chunk_versions(newest_scope_, versions, version_permit));
    RegionBatch batch({&request, 1}, options);
    if (batch.take_matching_records(versions.entries) == 0) co_return RegionData();
    ++matching_read_count_;
    auto results = co_await batch.read_results(source_.reader, runtime_.get_buffer_pool(), {});
    CO_RETURN_IF_ERROR(results);
    co_return std::move(results->front());
  }

  // Returns each key's visible put, which points into `blocks`, or nothing.
  Task<Result<std::vector<std::optional<Entry>>>> find_puts(const ObjectId& object,
                                                            std::span<const std::string_view> keys,
                                                            BufferList& blocks) {
    const Result<SharedRangeTombstones> object_versions =
        co_await find_object_range_tombstones(object);
    CO_RETURN_IF_ERROR(object_versions);
    std::vector<std::string_view> distinct_keys(keys.begin(), keys.end());
    std::ranges::sort(distinct_keys);
    distinct_keys.erase(std::ranges::unique(distinct_keys).begin(), distinct_keys.end());
    std::vector<KeyVersions> versions;
    std::vector<KeyVersions*> unresolved_keys;
    versions.reserve(distinct_keys.size());
    unresolved_keys.reserve(distinct_keys.size());
    for (const std::string_view key : distinct_keys) {
      unresolved_keys.push_back(&versions.emplace_back(make_versions(object, key)));
    }
    CO_RETURN_IF_ERROR(co_await add_versions(newest_scope_, unresolved_keys, blocks));
    std::erase_if(unresolved_keys, [&](const KeyVersions* key) {
      return find_visible_update(*key, **object_versions, epoch_) != nullptr;
    });
    if (!unresolved_keys.empty()) {
      CO_RETURN_IF_ERROR(co_await find_visible_versions(
          source_.reader, select_segments(value_segments_, unresolved_keys), older_scope_.epochs,
          unresolved_keys, **object_versions, epoch_));
      for (KeyVersions* key : unresolved_keys)
        std::ranges::move(key->blocks, std::back_inserter(blocks));
    }
    std::vector<std::optional<Entry>> puts(keys.size());
    for (size_t index = 0; index < keys.size(); ++index) {
      const auto key = std::ranges::lower_bound(versions, keys[index], {}, &KeyVersions::get_key);
      const Entry* const entry = find_visible_update(*key, **object_versions, epoch_);
      if (entry != nullptr ? entry->kind == RecordKind::kLostValue
                           : find_key_loss(*key, **object_versions, epoch_) != nullptr) {
        co_return make_lost_key_error(*key);
      }
      if (entry != nullptr && entry->kind == RecordKind::kPut) puts[index] = *entry;
    }
    co_return puts;
  }

  Task<Result<size_t>> read_value_size(ObjectId object, std::string key) {
    const std::string_view key_view = key;
    BufferList blocks;
    const auto puts = co_await find_puts(object, {&key_view, 1}, blocks);
    CO_RETURN_IF_ERROR(puts);
    co_return size_t{puts->front().value_or(Entry()).get_decoded_bytes()};
  }

  Task<Result<RegionData>> read_stored_value(ObjectId object, std::string key) {
    const std::string_view key_view = key;
    BufferList blocks;
    const auto puts = co_await find_puts(object, {&key_view, 1}, blocks);
    CO_RETURN_IF_ERROR(puts);
    const Entry put = puts->front().value_or(Entry());
    co_return co_await read_put_range(make_sort_key(source_.id.group, object, key), put,
                                      {0, put.get_decoded_bytes()});
  }

  Task<Result<RegionData>> read_range(ObjectId object, std::string key, Run range) {
    const std::string_view key_view = key;
    BufferList blocks;
    const auto puts = co_await find_puts(object, {&key_view, 1}, blocks);
    CO_RETURN_IF_ERROR(puts);
    const Entry put = puts->front().value_or(Entry());
    if (range.length == 0 || uint64_t{range.offset} + range.length > put.get_decoded_bytes()) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "the value has {} bytes, but the range has {} bytes from offset {}",
                           put.get_decoded_bytes(), range.length, range.offset);
    }
    co_return co_await read_put_range(make_sort_key(source_.id.group, object, key), put, range);
  }

  Task<Result<RegionData>> read_put_range(std::string sort_key, const Entry& put, Run range) {
    const CellGrid grid = Descriptor::decode(put.descriptor).value_or(Descriptor()).grid;
    // The payload is the whole value, or one cell. A parity fragment's cell would follow the value.
    if (range == Run{put.fragment_index * grid.cell_bytes, put.get_decoded_payload_bytes()}) {
      const Result<BufferList> payloads =
          co_await read_stored_payloads(source_.reader, {&put, 1}, AccessPattern::kLookup);
      CO_RETURN_IF_ERROR(payloads);
      co_return make_value_data(put, payloads->front());
    }
    const Result<Buffer> bytes = co_await read_value_bytes(
        source_.reader, make_coded_scope(sort_key), put, range, AccessPattern::kLookup);
    CO_RETURN_IF_ERROR(bytes);
    co_return RegionData{*bytes};
  }

  // Returns the decoded values of `puts`. `get_sort_key` is called with the index of each coded
  // one.
  Task<Result<BufferList>> read_puts(std::vector<Entry> puts,
                                     absl::FunctionRef<std::string(size_t)> get_sort_key,
                                     AccessPattern pattern) {
    struct CodedPut {
      size_t index = 0;
      std::string sort_key;
      Entry entry;
    };
    std::vector<CodedPut> coded_puts;
    for (size_t index = 0; index < puts.size(); ++index) {
      if (puts[index].is_coded())
        coded_puts.push_back({index, get_sort_key(index), std::exchange(puts[index], {})});
    }
    Result<BufferList> values = co_await read_whole_payloads(source_.reader, puts, pattern);
    if (!values.is_ok() || coded_puts.empty()) co_return values;
    std::vector<Task<Result<Buffer>>> reads;
    reads.reserve(coded_puts.size());
    for (const CodedPut& put : coded_puts) {
      reads.push_back(read_value_bytes(source_.reader, make_coded_scope(put.sort_key), put.entry,
                                       {0, put.entry.get_decoded_bytes()}, pattern));
    }
    for (size_t index = 0; const Result<Buffer>& value : co_await wait_for_all(std::move(reads))) {
      CO_RETURN_IF_ERROR(value);
      (*values)[coded_puts[index++].index] = *value;
    }
    co_return values;
  }

  Task<Result<std::vector<ValueResult>>> read_values(ObjectId object,
                                                     std::span<const std::string_view> keys,
                                                     size_t max_bytes) {
    BufferList blocks;
    const auto puts = co_await find_puts(object, keys, blocks);
    CO_RETURN_IF_ERROR(puts);
    std::vector<Entry> entries;
    entries.reserve(keys.size());
    for (const std::optional<Entry>& put : *puts) {
      entries.push_back(put && put->get_decoded_bytes() <= max_bytes ? *put : Entry());
    }
    const auto get_sort_key = [&](size_t index) {
      return make_sort_key(source_.id.group, object, keys[index]);
    };
    Result<BufferList> payloads =
        co_await read_puts(std::move(entries), get_sort_key, AccessPattern::kLookup);
    CO_RETURN_IF_ERROR(payloads);
    std::vector<ValueResult> values;
    values.reserve(keys.size());
    for (const std::optional<Entry>& put : *puts) {
      if (!put) {
        values.emplace_back(std::optional<Buffer>());
      } else if (put->get_decoded_bytes() <= max_bytes) {
        values.emplace_back(std::optional(std::move((*payloads)[values.size()])));
      } else {
        values.emplace_back(make_error(ErrorCode::kLimitExceeded,
                                       "the value has {} bytes; max_bytes is {}",
                                       put->get_decoded_bytes(), max_bytes));
      }
    }
    co_return values;
  }

  // No deletion can end the loss of a permanent object's keys, so later epochs list the known ones.
  bool is_key_list_lost(const ListQuery& query,
                        const ObjectRangeTombstones& object_versions) const {
    EpochNumber min_epoch = std::min(query.min_lost_name_epoch, epoch_);
    if (min_epoch == 0 && is_permanent_object(query.object)) min_epoch = epoch_;
    return std::ranges::any_of(object_versions.get_losses(), [&](const Entry& loss) {
      return loss.kind == RecordKind::kLostKeys && is_loss_visible(loss, object_versions, epoch_) &&
             loss.order.epoch >= min_epoch;
    });
  }

  // A request lists all groups of a server at once. A few segments need not wait for a long
  // history.
  Task<std::optional<Semaphore::Permit>> reserve_listing_memory(const SegmentList& segments) {
    if (segments.size() <= kMaxUnreservedSegmentCount) co_return std::nullopt;
    co_return co_await source_.reader.reserve_listing_memory(
        VersionCursor::estimate_min_bytes(segments.size()));
  }

  Task<Result<KeyPage>> read_page(ListQuery query) {
    const Result<SharedRangeTombstones> object_versions =
        co_await find_object_range_tombstones(query.object);
    CO_RETURN_IF_ERROR(object_versions);
    if (!query.may_omit_lost_keys && is_key_list_lost(query, **object_versions)) {
      co_return make_loss_error("part of the listing");
    }
    const GroupId group = source_.id.group;
    const SegmentList segments =
        query.lists_stored_chunks
            ? source_.replica.segments
            : value_segments_.select_by_key_value_object(make_sort_key(group, query.object));
    const auto permit = co_await reserve_listing_memory(segments);
    if (query.lists_stored_chunks) {
      co_return co_await list_stored_chunks(source_.reader, make_slicer(), segments, group, epoch_,
                                            std::move(query));
    }
    VersionCursor cursor(
        source_.reader, segments,
        {make_sort_key(group, query.object, query.prefix),
         make_sort_key(group, query.object, std::max(query.prefix, query.start_key))},
        {0, epoch_});
    KeyPage page;
    std::vector<Entry> puts;
    BufferList blocks;
    size_t page_bytes = 0;
    KeyVersions versions;
    for (size_t key_count = 1;; ++key_count) {
      const Result<bool> has_key = co_await cursor.read_next(versions);
      CO_RETURN_IF_ERROR(has_key);
      if (!*has_key) break;
      if (key_count % kKeysPerYield == 0) co_await runtime_.sleep_for({});
      const Entry* const entry = find_visible_update(versions, **object_versions, epoch_);
      if (entry == nullptr || entry->kind == RecordKind::kDeleteKey) continue;
      if (entry->kind == RecordKind::kLostValue && !query.may_omit_lost_keys)
        co_return make_lost_key_error(versions);
      const size_t value_bytes = query.include_values ? entry->get_decoded_bytes() : 0;
      const bool is_omitted =
          value_bytes > query.max_value_bytes ||
          (query.max_value_bytes < kMaxValueBytes && query.include_values && entry->is_coded());
      page_bytes += versions.get_key().size() + (is_omitted ? 0 : value_bytes);
      if (!page.entries.empty() &&
          (page.entries.size() >= query.limit || page_bytes > query.max_bytes)) {
        page.next_start_key = versions.get_key();
        break;
      }
      page.entries.push_back({std::string(versions.get_key())});
      if (!query.include_values) continue;
      if (is_omitted) page.omitted_value_bytes[page.entries.back().key] = value_bytes;
      puts.push_back(is_omitted ? Entry() : *entry);
      blocks.push_back(versions.blocks.size() == 1 ? versions.blocks.front()
                                                   : detach_entry(puts.back()));
    }

    const auto get_sort_key = [&](size_t index) {
      return make_sort_key(group, query.object, page.entries[index].key);
    };
    const Result<BufferList> values =
        co_await read_puts(std::move(puts), get_sort_key, AccessPattern::kLookup);
    CO_RETURN_IF_ERROR(values);
    for (size_t index = 0; index < values->size(); ++index) {
      page.entries[index].value = (*values)[index].view();
    }
    co_return page;
  }

  Task<Result<KeyPage>> read_stored_objects(ListQuery query) {
    const auto permit = co_await reserve_listing_memory(source_.replica.segments);
    co_return co_await list_stored_objects(source_.reader, make_slicer(), source_.replica.segments,
                                           source_.id.group, epoch_, std::move(query));
  }

  // Values are read many at a time, since one disk round trip per key would be slow.
  Task<Status> add_values(std::vector<KeyVersions>& values, ViewSummary& summary) {
    if (source_.peers.policy.is_local_only) {
      const auto is_coded = [](const KeyVersions& value) {
        return value.entries.front().is_coded();
      };
      DescriptorSummarizer descriptors(source_, summary);
      for (const KeyVersions& value : values | std::views::filter(is_coded)) {
        const Entry& put = value.entries.front();
        descriptors.add_runs(value.sort_key, put, {{0, put.get_decoded_bytes()}});
      }
      CO_RETURN_IF_ERROR(co_await descriptors.verify_fragments());
      std::erase_if(values, is_coded);
    }
    std::vector<Entry> puts;
    puts.reserve(values.size());
    for (const KeyVersions& value : values) puts.push_back(value.entries.front());
    std::optional<Semaphore::Permit> permit;
    // A large value ends its batch.
    if (!puts.empty() && puts.back().get_decoded_bytes() > kScanReadBytes) {
      permit.emplace(co_await context_.large_summaries.acquire_permit());
    }
    const auto get_sort_key = [&](size_t index) { return values[index].sort_key; };
    const Result<BufferList> payloads =
        co_await read_puts(std::move(puts), get_sort_key, AccessPattern::kScan);
    CO_RETURN_IF_ERROR(payloads);
    for (size_t index = 0; index < values.size(); ++index) {
      add_to_summary(values[index].sort_key, (*payloads)[index].view(), summary);
    }
    values.clear();
    co_return Status();
  }

  Task<Result<ViewSummary>> compute_view_summary(std::function<bool()> is_cancelled) {
    WorkSlicer slicer = make_slicer();
    WindowedCursor cursor(source_.reader, slicer, source_.replica.segments,
                          make_group_scan(source_.id.group, AccessPattern::kScan), {0, epoch_});
    cursor.allow_pages();
    ViewSummary summary;
    KeyVersions versions;
    ObjectRangeTombstones object_versions;
    std::vector<KeyVersions> values;
    size_t value_bytes = 0;
    for (size_t key_count = 1;; ++key_count) {
      const Result<bool> has_key = co_await cursor.read_next(versions);
      CO_RETURN_IF_ERROR(has_key);
      if (!*has_key) break;
      if (key_count % kKeysPerYield == 0) co_await runtime_.sleep_for({});
      if (is_cancelled && is_cancelled()) {
        co_return Status(ErrorCode::kUnavailable, "the verification was cancelled");
      }
      track_object(versions, object_versions);
      summary.lost_extent_count += std::ranges::count_if(versions.entries, [&](const Entry& loss) {
        return loss.kind == RecordKind::kLostKeys && loss.order.epoch == epoch_ &&
               !loss.region.empty();
      });
      const Entry* const entry = find_visible_update(versions, object_versions, epoch_);
      if (entry != nullptr && entry->kind == RecordKind::kLostValue) ++summary.lost_extent_count;
      summary.has_lost_keys |=
          std::ranges::count(versions.entries, RecordKind::kLostKeys, &Entry::kind) != 0;
      if (entry != nullptr && entry->kind == RecordKind::kPut) {
        KeyVersions& value = values.emplace_back(KeyVersions{versions.sort_key, {*entry}});
        value.blocks.push_back(detach_entry(value.entries.front()));
        value_bytes += get_read_cost(*entry) + entry->get_decoded_bytes() - entry->payload_bytes;
      }
      CO_RETURN_IF_ERROR(co_await add_chunk_to_summary(source_, slicer, context_.large_summaries,
                                                       cursor, versions, object_versions, epoch_,
                                                       summary));
      if (value_bytes < kScanReadBytes) continue;
      CO_RETURN_IF_ERROR(co_await add_values(values, summary));
      value_bytes = 0;
    }
    CO_RETURN_IF_ERROR(co_await add_values(values, summary));
    co_return summary;
  }

  ViewContext& context_;
  Runtime& runtime_ = context_.runtime;
  ReplicaReader source_;
  const EpochNumber epoch_;
  double& matching_read_count_ = runtime_.get_metrics().get_series("storage_matching_reads_total");
  double& compressed_read_count_ =
      runtime_.get_metrics().get_series("storage_compressed_reads_total");
  SearchScope newest_scope_ =
      make_scope({find_newest_epoch(source_.replica.segments, epoch_), epoch_});
  // A lookup in a full checkpoint never needs the older epochs.
  SearchScope older_scope_ = make_scope({0, newest_scope_.epochs.first - 1});
  SearchScope range_tombstone_scope_ =
      make_scope({0, epoch_}, /*needs_object_range_tombstones=*/true);
  SegmentSelector value_segments_{context_.locator, source_.replica.segments,
                                  [this](const Segment& segment) {
                                    return segment.info.min_epoch() <= epoch_ &&
                                           may_contain_values(segment.info, source_.id.group);
                                  }};
  boost::unordered_flat_map<uint64_t /*hash of the sort key*/, uint8_t> chunk_read_counts_;
  bool has_object_range_tombstones_ = false;
  std::weak_ptr<const ObjectRangeTombstones> last_range_tombstones_;
  std::optional<bool> has_lost_key_range_;
  Hash128 segment_ids_hash_;  // Of the segments that can contribute to the view.
  uint64_t last_segment_id_ = 0;
};

}  // namespace

Task<View::ValueResult> View::get_value(ObjectId object, std::string key, size_t max_bytes) {
  const std::string_view key_view = key;
  Result<std::vector<ValueResult>> values = co_await get_values(object, {&key_view, 1}, max_bytes);
  CO_RETURN_IF_ERROR(values);
  co_return std::move(values->front());
}

std::shared_ptr<View> make_view(ViewContext& context, ReplicaReader source, EpochNumber epoch) {
  return std::make_shared<ReplicaView>(context, std::move(source), epoch);
}

}  // namespace epochstore::storage
