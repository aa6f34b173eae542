#include "storage/read/key_lookup.h"

#include <absl/container/inlined_vector.h>

#include <climits>

#include "common/error.h"
#include "storage/read/visibility.h"

namespace epochstore::storage {
namespace {

// Beyond this many entries, a binary search of the restart entries is faster than decoding on.
constexpr int kMaxSkippedEntryCount = 16;
// Bounds the memory of a lookup, since most blocks of a much repeated key add no version.
constexpr size_t kMaxLoadedBlockCount = 128;
// The same for directories, which stay allocated while they are searched.
constexpr size_t kMaxSearchedSegmentCount = 128;
constexpr size_t kFirstStepSegmentCount = 8;

struct SegmentIndex {
  const Segment* segment = nullptr;
  std::shared_ptr<const IndexDirectory> directory;
};

// An index block whose filter matches the keys [probe_begin, probe_end) of `Lookup::probes_`.
struct BlockVisit {
  const Segment* segment = nullptr;
  const IndexDirectory::Block* block = nullptr;
  size_t probe_begin = 0;
  size_t probe_end = 0;
  Buffer bytes;
};

Task<Status> load_directory(SegmentReader& reader, SegmentIndex& index) {
  auto directory = co_await reader.load_directory(*index.segment);
  CO_RETURN_IF_ERROR(directory);
  index.directory = *std::move(directory);
  co_return Status();
}

Task<Status> load_block(SegmentReader& reader, BlockVisit& visit) {
  Result<Buffer> bytes = co_await reader.load_block(*visit.segment, *visit.block);
  CO_RETURN_IF_ERROR(bytes);
  visit.bytes = *std::move(bytes);
  co_return Status();
}

bool is_skipped(const Entry& entry, const KeyVersions& key) {
  if (!key.selected_orders.empty())
    return !std::ranges::binary_search(key.selected_orders, entry.order);
  return !key.entries.empty() && is_superseded_by(entry, key.entries.back());
}

class Lookup {
 public:
  Lookup(EpochRange epochs, std::span<KeyVersions* const> keys, size_t max_count)
      : epochs_(epochs), keys_(keys), max_count_(max_count) {
    for (const KeyVersions* key : keys) key_hashes_.push_back(compute_hash64(key->sort_key));
  }

  std::span<BlockVisit> get_visits() { return {visits_.data(), visits_.size()}; }

  void select_blocks(std::span<const SegmentIndex> indexes) {
    // All filters are prefetched before the first is tested, so that their cache misses overlap.
    absl::InlinedVector<Candidate, 128> candidates;
    for (const SegmentIndex& index : indexes) add_candidates(index, candidates);
    for (const auto& [segment, block, key] : candidates) {
      if (!may_contain_key(block->filter, key_hashes_[key])) continue;
      if (visits_.empty() || visits_.back().block != block) {
        visits_.push_back({segment, block, probes_.size()});
      }
      probes_.push_back(keys_[key]);
      visits_.back().probe_end = probes_.size();
    }
  }

  // Appends to `blocks` those that the new entries point into.
  Status decode_blocks(std::span<BlockVisit> visits, BufferList& blocks) {
    for (BlockVisit& visit : visits) {
      const size_t previous_entry_count = entry_count_;
      if (!decode_block(visit,
                        {probes_.data() + visit.probe_begin, probes_.data() + visit.probe_end})) {
        return make_error(ErrorCode::kCorruption, "{} has a malformed index block",
                          visit.segment->get_name());
      }
      Buffer block = std::exchange(visit.bytes, {});
      if (entry_count_ != previous_entry_count) blocks.push_back(std::move(block));
    }
    return {};
  }

 private:
  // An index block whose range includes a key.
  struct Candidate {
    const Segment* segment = nullptr;
    const IndexDirectory::Block* block = nullptr;
    size_t key_index = 0;
  };

  void add_candidates(const SegmentIndex& index, auto& candidates) const {
    const IndexDirectory& directory = *index.directory;
    int block_index = -1;
    for (size_t first_key = 0; first_key < keys_.size();) {
      block_index = directory.find_block(keys_[first_key]->sort_key, block_index + 1);
      if (block_index == directory.get_block_count()) return;
      const IndexDirectory::Block& block = directory.get_block(block_index);
      for (size_t key = first_key; key < keys_.size(); ++key) {
        const int comparison = keys_[key]->sort_key.compare(block.last_key);
        if (comparison > 0) break;
        // The versions of a block's last key can continue in the next block.
        if (comparison < 0) first_key = key + 1;
        prefetch_filter(block.filter, key_hashes_[key]);
        candidates.push_back({index.segment, &block, key});
      }
    }
  }

  bool decode_block(const BlockVisit& visit, std::span<KeyVersions* const> probes) {
    BlockDecoder decoder;
    bool has_entry = false;
    const auto skip_entries = [&](const std::string& key, int max_count) {
      for (; has_entry && decoder.get_key() < key; has_entry = decoder.read_next()) {
        if (max_count-- == 0) return false;
      }
      return has_entry;
    };
    for (KeyVersions* const key : probes) {
      if (!skip_entries(key->sort_key, kMaxSkippedEntryCount)) {
        if (decoder.has_failed()) return false;
        decoder = BlockDecoder(visit.bytes.view(), key->sort_key);
        has_entry = decoder.read_next();
        skip_entries(key->sort_key, INT_MAX);
      }
      for (; has_entry && decoder.get_key() == key->sort_key; has_entry = decoder.read_next()) {
        const Entry& entry = decoder.get_entry();
        if (!is_selected(key->sort_key, entry, *visit.segment, epochs_) || is_skipped(entry, *key))
          continue;
        key->is_incomplete = key->entries.size() == max_count_;
        if (key->is_incomplete) continue;
        key->entries.emplace_back(entry).segment = visit.segment;
        ++entry_count_;
      }
    }
    return !decoder.has_failed();
  }

  const EpochRange epochs_;
  const std::span<KeyVersions* const> keys_;
  const size_t max_count_;
  absl::InlinedVector<uint64_t, 8> key_hashes_;
  absl::InlinedVector<KeyVersions*, 8> probes_;
  absl::InlinedVector<BlockVisit, 4> visits_;
  size_t entry_count_ = 0;
};

Task<Status> search_segments(SegmentReader& reader, std::span<SegmentIndex> indexes,
                             EpochRange epochs, std::span<KeyVersions* const> keys,
                             BufferList& blocks, size_t max_count) {
  std::vector<Task<Status>> loads;
  for (SegmentIndex& index : indexes) {
    if (!index.directory) loads.push_back(load_directory(reader, index));
  }
  if (!loads.empty()) CO_RETURN_IF_ERROR(co_await wait_for_success(std::exchange(loads, {})));

  Lookup lookup(epochs, keys, max_count);
  lookup.select_blocks(indexes);
  for (std::span remaining_visits = lookup.get_visits(); !remaining_visits.empty();) {
    const std::span visits =
        remaining_visits.first(std::min(remaining_visits.size(), kMaxLoadedBlockCount));
    remaining_visits = remaining_visits.subspan(visits.size());
    for (BlockVisit& visit : visits) {
      if (const Buffer* const bytes = reader.find_cached_block(*visit.segment, *visit.block)) {
        visit.bytes = *bytes;
      } else {
        loads.push_back(load_block(reader, visit));
      }
    }
    if (!loads.empty()) CO_RETURN_IF_ERROR(co_await wait_for_success(std::exchange(loads, {})));
    CO_RETURN_IF_ERROR(lookup.decode_blocks(visits, blocks));
    if (std::ranges::all_of(keys, &KeyVersions::is_incomplete)) break;
  }
  co_return Status();
}

}  // namespace

Task<Status> find_versions(SegmentReader& reader, const SegmentList& segments, EpochRange epochs,
                           std::span<KeyVersions* const> keys, BufferList& blocks,
                           size_t max_count) {
  // Newest first, so that the versions are mostly sorted already.
  auto segment = segments.rbegin();
  while (segment != segments.rend()) {
    absl::InlinedVector<SegmentIndex, 4> indexes;
    for (; segment != segments.rend() && indexes.size() < kMaxSearchedSegmentCount; ++segment) {
      if (!epochs.overlaps(**segment)) continue;
      indexes.push_back({segment->get(), reader.find_cached_directory(**segment)});
    }
    CO_RETURN_IF_ERROR(co_await search_segments(reader, {indexes.data(), indexes.size()}, epochs,
                                                keys, blocks, max_count));
    if (std::ranges::all_of(keys, &KeyVersions::is_incomplete)) break;
  }
  for (KeyVersions* const key : keys) sort_versions(key->entries);
  co_return Status();
}

Task<Status> find_visible_versions(SegmentReader& reader, SegmentList segments, EpochRange epochs,
                                   std::vector<KeyVersions*> keys,
                                   const ObjectRangeTombstones& object_versions,
                                   EpochNumber view_epoch) {
  const auto get_last_epoch = [&](const std::shared_ptr<Segment>& segment) {
    return std::min(segment->get_max_epoch(), epochs.last);
  };
  std::erase_if(segments, [&](const auto& segment) { return !epochs.overlaps(*segment); });
  std::ranges::sort(segments, {}, [&](const auto& segment) {
    return std::pair(get_last_epoch(segment), segment->info.id());
  });
  for (size_t step_count = kFirstStepSegmentCount; !keys.empty() && !segments.empty();
       step_count = std::min(2 * step_count, kMaxSearchedSegmentCount)) {
    const SegmentList step(segments.end() - std::min<ptrdiff_t>(step_count, std::ssize(segments)),
                           segments.end());
    segments.resize(segments.size() - step.size());
    BufferList blocks;
    CO_RETURN_IF_ERROR(co_await find_versions(reader, step, epochs, keys, blocks));
    std::erase_if(keys, [&](KeyVersions* key) {
      const Entry* const update = find_visible_update(*key, object_versions, view_epoch);
      // Only a record of at least its epoch can hide the update.
      const bool is_final =
          update != nullptr &&
          (segments.empty() || update->order.epoch > get_last_epoch(segments.back()));
      if (is_final) {
        key->entries = {*update};
      } else if (update == nullptr) {
        std::erase_if(key->entries, is_key_update);
      }
      for (Entry& entry : key->entries) {
        if (entry.order.epoch <= get_last_epoch(step.back()))
          key->blocks.push_back(detach_entry(entry));
      }
      return is_final;
    });
  }
  co_return Status();
}

}  // namespace epochstore::storage
