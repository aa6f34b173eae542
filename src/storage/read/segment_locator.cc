#include "storage/read/segment_locator.h"

#include <algorithm>

#include "common/error.h"
#include "common/hash.h"

namespace epochstore::storage {
namespace {

// Up to this many segments are probed without consulting the locator.
constexpr size_t kMaxProbedSegmentCount = 8;
// Costs in Bloom filter tests. Adding one index entry to the table costs about one.
constexpr uint64_t kDiskReadCost = 256;
constexpr uint64_t kListingProbeCost = 16;
// A full table is cleared for a segment whose probes have cost this many times its addition. That
// frees the rows of epochs that are no longer read, and rebuilds rarely if all are still read.
constexpr uint64_t kClearingCostFactor = 16;
// A segment with a larger share of the rows is left to its filters, which are much smaller.
constexpr uint64_t kMinSegmentsPerTable = 64;

constexpr uint64_t kMaxMeanBucketRowCount = 256;
constexpr uint64_t kRowMemoryBytes = 10;  // With the unused capacity of its bucket.
constexpr int kBlocksPerRead = 32;

uint64_t get_addition_cost(const Segment& segment) {
  return kDiskReadCost + segment.info.entry_count();
}

}  // namespace

SegmentLocator::SegmentLocator(StoreContext& context, SegmentReader& reader)
    : context_(context),
      reader_(reader),
      max_row_count_(context.options.memory_bytes / 4 / kRowMemoryBytes),
      probe_count_(context.runtime.get_metrics().get_series("storage_segment_probes_total")) {}

bool SegmentLocator::check_coverage(const std::shared_ptr<Segment>& segment, uint64_t cost) {
  const disk::SegmentInfo& info = segment->info;
  if (info.entry_count() > max_row_count_ / kMinSegmentsPerTable || info.id() > UINT32_MAX) {
    return false;
  }
  SegmentState& state = segments_[info.id()];
  if (state.phase != Phase::kProbed) return state.phase == Phase::kCovered;
  state.probe_cost += cost;
  const bool has_space = row_count_ + info.entry_count() <= max_row_count_;
  if (state.probe_cost >= get_addition_cost(*segment) * (has_space ? 1 : kClearingCostFactor)) {
    state.phase = Phase::kQueued;
    queue_.push_back(segment);
    start_maintenance();
  }
  return false;
}

void SegmentLocator::find_segments(uint64_t key_hash, std::vector<uint32_t>& segment_ids) const {
  EPOCHSTORE_CHECK(!buckets_.empty());
  for (const Row& row : buckets_[get_bucket_index(key_hash)]) {
    if (row.fingerprint == static_cast<uint32_t>(key_hash)) segment_ids.push_back(row.segment_id);
  }
}

void SegmentLocator::remove_segment(uint64_t segment_id) {
  const auto position = segments_.find(segment_id);
  if (position == segments_.end()) return;
  live_row_count_ -= position->second.row_count;
  segments_.erase(position);
  if (live_row_count_ != row_count_) start_maintenance();
}

void SegmentLocator::start_maintenance() {
  if (!std::exchange(is_maintaining_, true)) tasks_.spawn(run_maintenance());
}

Task<> SegmentLocator::run_maintenance() {
  co_await slicer_.start_next_slice();
  while (true) {
    if (4 * live_row_count_ < 3 * row_count_) {
      co_await erase_dead_rows();
    } else if (!queue_.empty()) {
      std::shared_ptr<Segment> segment = queue_.front().lock();
      queue_.pop_front();
      if (segment) co_await add_segment(std::move(segment));
    } else {
      break;
    }
    update_memory_usage();
  }
  // A segment that got holes while it was queued was replaced by another object.
  for (auto& [id, state] : segments_) {
    if (state.phase == Phase::kQueued) state.phase = Phase::kProbed;
  }
  is_maintaining_ = false;
}

Task<> SegmentLocator::add_segment(std::shared_ptr<Segment> segment) {
  const uint64_t segment_id = segment->info.id();
  if (row_count_ + segment->info.entry_count() > max_row_count_) {
    SegmentState& state = segments_[segment_id];
    if (state.probe_cost < kClearingCostFactor * get_addition_cost(*segment)) {
      state.phase = Phase::kProbed;
      co_return;
    }
    clear_table();
  }
  // The phase stays kQueued during the read, so that lookups do not queue the segment again.
  const Result<std::vector<uint64_t>> key_hashes = co_await read_key_hashes(*segment);
  // After a failure, lookups keep probing the segment, and report the damage that concerns them.
  SegmentState& state = segments_[segment_id];
  EPOCHSTORE_CHECK(state.phase != Phase::kCovered);
  state = {};
  if (!key_hashes.is_ok() || key_hashes->empty()) co_return;

  if (buckets_.empty()) buckets_.resize(max_row_count_ / kMaxMeanBucketRowCount + 1);
  for (const uint64_t key_hash : *key_hashes) {
    std::vector<Row>& bucket = buckets_[get_bucket_index(key_hash)];
    if (bucket.size() == bucket.capacity()) bucket.reserve(bucket.size() + bucket.size() / 4 + 2);
    bucket.push_back({static_cast<uint32_t>(key_hash), static_cast<uint32_t>(segment_id)});
  }
  state = {Phase::kCovered, static_cast<uint32_t>(key_hashes->size())};
  row_count_ += state.row_count;
  live_row_count_ += state.row_count;
}

Task<Result<std::vector<uint64_t>>> SegmentLocator::read_key_hashes(const Segment& segment) {
  const auto directory = co_await reader_.load_directory(segment);
  CO_RETURN_IF_ERROR(directory);
  std::vector<uint64_t> key_hashes;
  std::optional<uint64_t> last_key_hash;
  std::optional<uint64_t> last_object_hash;
  const auto add_key = [&](std::string_view key, std::optional<uint64_t>& last_hash) {
    const uint64_t hash = compute_hash64(key);
    if (std::exchange(last_hash, hash) != hash) key_hashes.push_back(hash);
  };
  const int block_count = (*directory)->get_block_count();
  for (int index = 0; index < block_count; index += kBlocksPerRead) {
    const Result<BufferList> blocks = co_await reader_.read_blocks(
        segment, **directory, index, std::min(index + kBlocksPerRead, block_count));
    CO_RETURN_IF_ERROR(blocks);
    for (const Buffer& block : *blocks) {
      BlockDecoder decoder(block.view(), {});
      uint64_t entry_count = 0;
      for (; decoder.read_next(); ++entry_count) {
        const std::string_view key = decoder.get_key();
        add_key(key, last_key_hash);
        if (updates_chunk(decoder.get_entry().kind)) continue;
        add_key(key.substr(0, kObjectPrefixBytes), last_object_hash);
      }
      if (decoder.has_failed()) co_return Status(ErrorCode::kCorruption, "malformed index block");
      if (slicer_.add_cost(entry_count * WorkSlicer::kEntryCost)) {
        co_await slicer_.start_next_slice();
      }
    }
  }
  co_return key_hashes;
}

Task<> SegmentLocator::erase_dead_rows() {
  if (live_row_count_ == 0) co_return clear_table();
  constexpr uint64_t kRowCost = 64;
  for (std::vector<Row>& bucket : buckets_) {
    const uint64_t cost = (bucket.size() + 1) * kRowCost;
    row_count_ -=
        std::erase_if(bucket, [this](Row row) { return !segments_.contains(row.segment_id); });
    bucket.shrink_to_fit();
    if (slicer_.add_cost(cost)) co_await slicer_.start_next_slice();
  }
  EPOCHSTORE_CHECK(row_count_ >= live_row_count_);
}

void SegmentLocator::clear_table() {
  for (auto& [id, state] : segments_) {
    state = {state.phase == Phase::kQueued ? Phase::kQueued : Phase::kProbed};
  }
  buckets_ = std::vector<std::vector<Row>>();
  row_count_ = live_row_count_ = 0;
  ++generation_;
}

void SegmentLocator::update_memory_usage() {
  const uint64_t byte_count =
      row_count_ * kRowMemoryBytes + buckets_.size() * sizeof(std::vector<Row>);
  reservation_.set_size(byte_count);
  context_.runtime.get_metrics().set_gauge("storage_locator_memory_bytes",
                                           static_cast<double>(byte_count));
}

SegmentSelector::SegmentSelector(SegmentLocator& locator, const SegmentList& segments,
                                 absl::FunctionRef<bool(const Segment&)> is_member)
    : locator_(locator), segments_(segments), generation_(locator.get_generation()) {
  for (uint32_t index = 0; index < segments.size(); ++index) {
    if (is_member(*segments[index])) uncovered_indexes_.push_back(index);
  }
}

SegmentList SegmentSelector::select_by_keys(std::span<const uint64_t> key_hashes,
                                            std::optional<uint64_t> chunk_row) {
  return select_segments(key_hashes, key_hashes.size(), chunk_row);
}

SegmentList SegmentSelector::select_by_key_value_object(std::string_view object_prefix) {
  const uint64_t key_hash = compute_hash64(object_prefix);
  return select_segments({&key_hash, 1}, kListingProbeCost, std::nullopt);
}

std::vector<uint32_t> SegmentSelector::update_coverage(uint64_t probe_cost,
                                                       std::optional<uint64_t> chunk_row) {
  if (std::exchange(generation_, locator_.get_generation()) != locator_.get_generation()) {
    for (const auto& [id, index] : covered_indexes_) uncovered_indexes_.push_back(index);
    covered_indexes_.clear();
  }
  const bool uses_locator =
      uncovered_indexes_.size() + covered_indexes_.size() > kMaxProbedSegmentCount;
  std::vector<uint32_t> probed_indexes;
  std::erase_if(uncovered_indexes_, [&](uint32_t index) {
    const std::shared_ptr<Segment>& segment = segments_[index];
    if (chunk_row && !may_contain_chunk_row(segment->info, *chunk_row)) return false;
    if (!uses_locator || !locator_.check_coverage(segment, probe_cost)) {
      probed_indexes.push_back(index);
      return false;
    }
    covered_indexes_.emplace(static_cast<uint32_t>(segment->info.id()), index);
    return true;
  });
  return probed_indexes;
}

SegmentList SegmentSelector::select_segments(std::span<const uint64_t> key_hashes,
                                             uint64_t probe_cost,
                                             std::optional<uint64_t> chunk_row) {
  std::vector<uint32_t> indexes = update_coverage(probe_cost, chunk_row);
  if (!covered_indexes_.empty()) {
    std::vector<uint32_t> segment_ids;
    for (const uint64_t key_hash : key_hashes) locator_.find_segments(key_hash, segment_ids);
    for (const uint32_t segment_id : segment_ids) {
      const auto member = covered_indexes_.find(segment_id);
      if (member != covered_indexes_.end()) indexes.push_back(member->second);
    }
  }
  if (!std::ranges::is_sorted(indexes)) std::ranges::sort(indexes);
  indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
  locator_.count_probes(indexes.size());
  SegmentList selected;
  selected.reserve(indexes.size());
  for (const uint32_t index : indexes) selected.push_back(segments_[index]);
  return selected;
}

}  // namespace epochstore::storage
