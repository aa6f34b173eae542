#include "storage/aggregation/liveness.h"

#include <algorithm>
#include <set>

#include "common/error.h"
#include "common/hash.h"

namespace epochstore::storage {

bool DisjointRegionCache::are_disjoint(const KeyVersions& versions, size_t write_count) {
  const auto writes = std::span(versions.entries).first(write_count);
  uint64_t hash = write_count;
  for (const Entry& write : writes) hash = compute_hash64(write.region, hash);
  hashes_.resize(slot_count_);
  uint64_t& slot = hashes_[hash % slot_count_];
  if (slot == hash) return true;

  const RunList enclosing_runs = get_enclosing_runs(writes);
  if (enclosing_runs.empty()) return false;
  size_t whole_count = 0;
  ChunkOverlay({}, writes.front().order.epoch, enclosing_runs)
      .add_versions(versions.get_key(), writes,
                    [&](const VisiblePart& part) { whole_count += part.is_whole() ? 1 : 0; });
  if (whole_count != write_count) return false;
  slot = hash;
  return true;
}

LivenessScan::LivenessScan(SegmentReader& reader, const SegmentList& segments, GroupId group,
                           std::vector<EpochNumber> views, DisjointRegionCache* region_cache)
    : cursor_(reader, segments, make_group_scan(group, AccessPattern::kBackgroundScan)),
      views_(std::move(views)),
      region_cache_(region_cache),
      held_bytes_(views_.size()) {}

int LivenessScan::get_view_index(EpochNumber epoch) const {
  const auto view = std::ranges::lower_bound(views_, epoch);
  return view == views_.end() ? -1 : static_cast<int>(view - views_.begin());
}

Task<Result<bool>> LivenessScan::read_next(LiveKey& key) {
  if (!has_unevaluated_key_) {
    const Result<bool> has_key = co_await cursor_.read_next(versions_);
    CO_RETURN_IF_ERROR(has_key);
    has_unevaluated_key_ = *has_key;
  }
  key.versions.clear();
  key.dead_tombstones.clear();
  if (!object_versions_.is_empty() &&
      (!has_unevaluated_key_ ||
       versions_.get_object_prefix() != object_versions_.get_versions().sort_key)) {
    finish_object(key);
    co_return true;
  }
  if (!std::exchange(has_unevaluated_key_, false)) co_return false;
  entry_count_ += versions_.entries.size();
  if (versions_.get_key().empty()) {
    object_versions_ = ObjectRangeTombstones(versions_);
    is_range_tombstone_needed_.assign(object_versions_.get_versions().entries.size(), false);
    has_lost_keys_ = std::ranges::any_of(
        object_versions_.get_losses(),
        [this](const Entry& range_tombstone) { return is_live_loss(range_tombstone); });
  }
  evaluate_key(key);
  co_return true;
}

bool LivenessScan::is_live_loss(const Entry& range_tombstone) const {
  if (range_tombstone.kind != RecordKind::kLostKeys) return false;
  const int view_index = get_view_index(range_tombstone.order.epoch);
  return view_index >= 0 && is_loss_visible(range_tombstone, object_versions_, views_[view_index]);
}

void LivenessScan::finish_object(LiveKey& key) {
  key.sort_key = object_versions_.get_versions().sort_key;
  key.blocks = object_versions_.get_versions().blocks;
  key.can_merge = false;
  std::set<std::pair<EpochNumber, std::string_view>> losses;  // Every rank may have sent the same.
  for (size_t index = 0; index < object_versions_.get_versions().entries.size(); ++index) {
    const Entry& range_tombstone = object_versions_.get_versions().entries[index];
    const auto is_erased_box = [&](const Entry& other) {
      return other.kind == RecordKind::kPunchBox && other.order < range_tombstone.order;
    };
    if (range_tombstone.kind != RecordKind::kPunchBox &&
        std::ranges::any_of(object_versions_.get_sender_range_tombstones(range_tombstone.order),
                            is_erased_box)) {
      is_range_tombstone_needed_[index] = true;
    }
    const bool is_first_loss =
        is_live_loss(range_tombstone) &&
        losses.emplace(range_tombstone.order.epoch, range_tombstone.region).second;
    keep_or_drop_tombstone(
        {.entry = range_tombstone, .view_index = get_view_index(range_tombstone.order.epoch)},
        is_range_tombstone_needed_[index] || is_first_loss, key);
  }
  object_versions_ = {};
  has_lost_keys_ = false;
}

void LivenessScan::keep_or_drop_tombstone(LiveVersion version, bool is_needed, LiveKey& key) {
  if (is_needed || version.view_index < 0) {
    has_live_tombstones_ = true;
    key.versions.push_back(std::move(version));
    return;
  }
  key.dead_tombstones.push_back(version.entry);
  EpochNumber& epoch = tombstone_epochs_[version.entry.segment->info.id()];
  epoch = std::max(epoch, version.entry.order.epoch);
}

// The views in which the key can look different from the view before.
std::vector<int> LivenessScan::list_changing_views() const {
  std::vector<int> indexes;
  const auto add_view = [&](const Entry& entry) {
    const int index = get_view_index(entry.order.epoch);
    if (index >= 0 && (indexes.empty() || indexes.back() != index)) indexes.push_back(index);
  };
  std::ranges::for_each(versions_.entries, add_view);
  for (const size_t index : object_versions_.get_distinct_indexes()) {
    add_view(object_versions_.get_versions().entries[index]);
  }
  std::ranges::sort(indexes);
  indexes.erase(std::ranges::unique(indexes).begin(), indexes.end());
  return indexes;
}

bool LivenessScan::hides_older_version(const Entry& tombstone, const RunList& runs) const {
  const auto is_hidden = [&](const Entry& older) {
    if (older.kind == tombstone.kind) return false;
    if (tombstone.kind == RecordKind::kDeleteKey) return is_key_update(older);
    return is_chunk_update(older) && !intersect_runs(runs, get_runs(older)).empty();
  };
  return std::any_of(&tombstone + 1, versions_.entries.data() + versions_.entries.size(),
                     is_hidden) ||
         has_lost_keys_;
}

// `entry` is the element of versions_.entries that `version` copies.
void LivenessScan::add_visible_version(LiveVersion version, const Entry& entry, const RunList& runs,
                                       LiveKey& key) {
  if (entry.kind == RecordKind::kPunch || entry.kind == RecordKind::kDeleteKey) {
    keep_or_drop_tombstone(std::move(version), hides_older_version(entry, runs), key);
  } else {
    key.versions.push_back(std::move(version));
  }
}

// Most keys are replaced as a whole: a value by one entry, and a checkpoint's chunk by disjoint
// writes to the same regions in each epoch. Returns 0 for any other history.
size_t LivenessScan::count_entries_per_replacement() const {
  const std::vector<Entry>& entries = versions_.entries;
  if (!object_versions_.is_empty()) return 0;
  if (std::ranges::all_of(entries, is_key_update)) return 1;
  size_t count = 1;
  while (count < entries.size() && entries[count].order.epoch == entries[0].order.epoch) ++count;
  if (entries.size() % count != 0 || (count > 1 && region_cache_ == nullptr)) return 0;
  for (size_t first_index = 0; first_index < entries.size(); first_index += count) {
    for (size_t index = 0; index < count; ++index) {
      const Entry& entry = entries[first_index + index];
      if (entry.kind != RecordKind::kWrite || entry.region != entries[index].region ||
          entry.order.epoch != entries[first_index].order.epoch) {
        return 0;
      }
    }
  }
  return count == 1 || region_cache_->are_disjoint(versions_, count) ? count : 0;
}

// Each view shows the newest replacement at or below it, which has `entry_count` entries.
void LivenessScan::evaluate_replacements(size_t entry_count, LiveKey& key) {
  auto newer_view_index = static_cast<int>(views_.size());
  for (std::span<const Entry> entries = versions_.entries; !entries.empty();
       entries = entries.subspan(entry_count)) {
    const int view_index = get_view_index(entries.front().order.epoch);
    if (view_index == newer_view_index) continue;
    for (const Entry& entry : entries.first(entry_count)) {
      add_visible_version({entry, {}, entry.payload_bytes, view_index}, entry, {}, key);
      if (view_index >= 0) held_bytes_[newer_view_index - 1] += entry.payload_bytes;
    }
    if (view_index >= 0) newer_view_index = view_index;
  }
}

// Without punches and range tombstones, a view's new versions compete only with each other, and
// hide each older byte that they cover. So each version is overlaid once, rather than once per
// later view.
void LivenessScan::evaluate_writes(const RunList& enclosing_runs, LiveKey& key) {
  UnclaimedBytes unwritten_bytes(enclosing_runs);
  RunList first_written_runs;
  std::span<const Entry> entries = versions_.entries;
  for (const int view_index : list_changing_views()) {
    const EpochNumber epoch = views_[view_index];
    const auto is_later = [epoch](const Entry& entry) { return entry.order.epoch > epoch; };
    const std::span new_entries(std::ranges::partition_point(entries, is_later), entries.end());
    entries = entries.first(entries.size() - new_entries.size());
    const auto add_part = [&](const VisiblePart& part) {
      const uint64_t byte_count = part.entry->estimate_stored_bytes(count_bytes(part.runs));
      key.versions.push_back(
          {*part.entry, part.is_whole() ? RunList() : part.runs, byte_count, view_index});
      first_written_runs.clear();
      if (!unwritten_bytes.is_empty()) unwritten_bytes.claim_runs(part.runs, first_written_runs);
      const uint64_t added_bytes =
          part.entry->estimate_stored_bytes(count_bytes(first_written_runs));
      held_bytes_.back() += added_bytes;
      if (added_bytes != byte_count) held_bytes_[view_index - 1] += byte_count - added_bytes;
    };
    ChunkOverlay(object_versions_, epoch, enclosing_runs)
        .add_versions(versions_.get_key(), new_entries, add_part);
  }
  for (const Entry& entry : entries) key.versions.push_back({entry, {}, entry.payload_bytes, -1});
}

// Adds the versions that first appear in the view, and charges what it hides to the view before.
void LivenessScan::evaluate_view(int view_index, const RunList& enclosing_runs, LiveKey& key) {
  const EpochNumber epoch = views_[view_index];
  previous_visible_bytes_.swap(visible_bytes_);
  visible_bytes_.assign(versions_.entries.size(), 0);
  const auto add_visible = [&](const Entry& entry, uint64_t payload_bytes, const RunList& runs,
                               bool is_whole) {
    visible_bytes_[&entry - versions_.entries.data()] = payload_bytes;
    if (get_view_index(entry.order.epoch) != view_index) return;
    add_visible_version({entry, is_whole ? RunList() : runs, payload_bytes, view_index}, entry,
                        runs, key);
  };

  if (const Entry* const entry = find_visible_update(versions_, object_versions_, epoch)) {
    add_visible(*entry, entry->payload_bytes, {}, true);
  }
  for (const VisiblePart& part :
       find_visible_parts(versions_, object_versions_, epoch, enclosing_runs)) {
    const uint64_t byte_count = part.entry->kind == RecordKind::kWrite ? count_bytes(part.runs) : 0;
    add_visible(*part.entry, part.entry->estimate_stored_bytes(byte_count), part.runs,
                part.is_whole());
  }
  for (size_t index = 0; index < previous_visible_bytes_.size(); ++index) {
    if (previous_visible_bytes_[index] == 0) continue;
    held_bytes_[view_index - 1] += previous_visible_bytes_[index] - visible_bytes_[index];
  }
}

void LivenessScan::evaluate_key(LiveKey& key) {
  key.sort_key = versions_.sort_key;
  key.blocks.swap(versions_.blocks);
  key.can_merge = object_versions_.is_empty();
  const std::vector<Entry>& entries = versions_.entries;

  if (const size_t entry_count = count_entries_per_replacement(); entry_count != 0) {
    return evaluate_replacements(entry_count, key);
  }
  const RunList enclosing_runs = get_enclosing_runs(entries);
  const auto is_write = [](const Entry& entry) { return entry.kind == RecordKind::kWrite; };
  if (object_versions_.is_empty() && !enclosing_runs.empty() &&
      std::ranges::all_of(entries, is_write)) {
    return evaluate_writes(enclosing_runs, key);
  }

  const auto affects_any_version = [&](const Entry& range_tombstone) {
    return std::ranges::any_of(entries, [&](const Entry& entry) {
      return is_affected_by(entry, range_tombstone, versions_.get_key());
    });
  };
  for (const Entry& entry : entries) {
    object_versions_.visit_candidates(entry.order, [&](const Entry& range_tombstone) {
      const size_t index = &range_tombstone - object_versions_.get_versions().entries.data();
      if (is_range_tombstone_needed_[index]) return;
      is_range_tombstone_needed_[index] =
          is_affected_by(entry, range_tombstone, versions_.get_key());
    });
    const LiveVersion whole{entry, {}, entry.payload_bytes, get_view_index(entry.order.epoch)};
    if (entry.kind == RecordKind::kEraseKey) {
      keep_or_drop_tombstone(whole, affects_any_version(entry) || has_lost_keys_, key);
    } else if (whole.view_index < 0 && !is_object_range_tombstone(entry)) {
      key.versions.push_back(whole);
    }
  }

  const std::vector<int> view_indexes = list_changing_views();
  if (view_indexes.empty()) return;
  visible_bytes_.clear();
  for (const int view_index : view_indexes) evaluate_view(view_index, enclosing_runs, key);
  for (const uint64_t byte_count : visible_bytes_) held_bytes_.back() += byte_count;
}

}  // namespace epochstore::storage
