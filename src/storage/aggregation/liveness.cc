#include "storage/aggregation/liveness.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "common/error.h"
#include "common/hash.h"

namespace epochstore::storage {

Task<bool> DisjointRegionCache::are_disjoint(const KeyVersions& versions, size_t write_count,
                                             WorkSlicer& slicer) {
  const auto writes = std::span(versions.entries).first(write_count);
  uint64_t hash = write_count;
  for (const Entry& write : writes) hash = compute_hash64(write.region, hash);
  hashes_.resize(slot_count_);
  if (hashes_[hash % slot_count_] == hash) co_return true;

  const RunList enclosing_runs = get_enclosing_runs(writes);
  if (enclosing_runs.empty()) co_return false;
  uint64_t hidden_bytes = 0;
  for (const Entry& write : writes) hidden_bytes += write.get_decoded_bytes();
  if (hidden_bytes > enclosing_runs.front().length) co_return false;
  const ObjectRangeTombstones no_range_tombstones;
  ChunkOverlay overlay(versions.sort_key, no_range_tombstones, kMaxEpoch, enclosing_runs);
  overlay.add_versions(writes);
  while (const VisiblePart* const part = overlay.run_step()) {
    hidden_bytes -= count_bytes(part->runs);
    if (slicer.add_cost(overlay.get_step_cost())) co_await slicer.start_next_slice();
  }
  if (hidden_bytes == 0) hashes_[hash % slot_count_] = hash;
  co_return hidden_bytes == 0;
}

LivenessScan::LivenessScan(SegmentReader& reader, WorkSlicer& slicer, const SegmentList& segments,
                           GroupId group, std::vector<EpochNumber> views,
                           DisjointRegionCache* region_cache)
    : slicer_(slicer),
      cursor_(reader, slicer, segments, make_group_scan(group, AccessPattern::kBackgroundScan)),
      views_(std::move(views)),
      region_cache_(region_cache),
      held_bytes_(views_.size()) {
  cursor_.allow_pages();
}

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
  key.overwrites.clear();
  if (!object_versions_.is_empty() &&
      (!has_unevaluated_key_ ||
       versions_.get_object_prefix() != object_versions_.get_versions().sort_key)) {
    finish_object(key);
    co_return true;
  }
  if (!std::exchange(has_unevaluated_key_, false)) co_return false;
  entry_count_ += versions_.entries.size();
  if (cursor_.is_first_window()) kept_wide_versions_.clear();
  if (versions_.get_key().empty() && cursor_.is_first_window()) {
    object_versions_ = ObjectRangeTombstones(versions_);
    is_range_tombstone_needed_.assign(object_versions_.get_versions().entries.size(), false);
    has_lost_keys_ = std::ranges::any_of(
        object_versions_.get_losses(),
        [this](const Entry& range_tombstone) { return is_live_loss(range_tombstone); });
  }
  key.sort_key = versions_.sort_key;
  key.can_merge = object_versions_.is_empty();
  if (versions_.entries.empty()) co_return true;
  size_t entry_count = cursor_.is_divided() ? 0 : count_entries_per_replacement();
  if (entry_count > 1) {
    const bool are_disjoint = co_await region_cache_->are_disjoint(versions_, entry_count, slicer_);
    if (!are_disjoint) entry_count = 0;
  }
  if (entry_count != 0) {
    evaluate_replacements(entry_count, key);
  } else {
    co_await evaluate_history(key);
  }
  co_return true;
}

bool LivenessScan::is_live_loss(const Entry& range_tombstone) const {
  if (range_tombstone.kind != RecordKind::kLostKeys) return false;
  const int view_index = get_view_index(range_tombstone.order.epoch);
  return view_index >= 0 && is_loss_visible(range_tombstone, object_versions_, views_[view_index]);
}

void LivenessScan::finish_object(LiveKey& key) {
  const std::vector<Entry>& entries = object_versions_.get_versions().entries;
  key.sort_key = object_versions_.get_versions().sort_key;
  key.can_merge = false;
  // A tombstone also stays for its effect on a loss, or on an earlier box of its sender.
  const Entry* loss = nullptr;
  const Entry* box = nullptr;
  if (!object_versions_.get_losses().empty()) loss = &object_versions_.get_losses().back();
  for (const Entry& entry : std::views::reverse(entries)) {
    if (entry.kind == RecordKind::kPunchBox) box = &entry;
    if ((loss && entry.kind != RecordKind::kLostKeys && entry.order.epoch >= loss->order.epoch) ||
        (box && box != &entry && box->order.epoch == entry.order.epoch &&
         box->order.rank == entry.order.rank)) {
      keep_range_tombstone(entry);
    }
  }
  std::set<std::pair<EpochNumber, std::string_view>> losses;  // Every rank may have sent the same.
  for (size_t index = 0; index < entries.size(); ++index) {
    const Entry& entry = entries[index];
    const bool is_first_loss =
        is_live_loss(entry) && losses.emplace(entry.order.epoch, entry.region).second;
    const bool is_needed = is_range_tombstone_needed_[index] || is_first_loss;
    keep_or_drop_tombstone(LiveVersion::keep_whole(entry, get_view_index(entry.order.epoch)),
                           is_needed, key);
  }
  finished_object_versions_ = std::exchange(object_versions_, {});
  has_lost_keys_ = false;
}

void LivenessScan::keep_range_tombstone(const Entry& range_tombstone) {
  is_range_tombstone_needed_[&range_tombstone - object_versions_.get_versions().entries.data()] =
      true;
}

void LivenessScan::keep_or_drop_tombstone(LiveVersion version, bool is_needed, LiveKey& key) {
  if (is_needed || version.view_index < 0) {
    has_live_tombstones_ = true;
    key.versions.push_back(std::move(version));
    return;
  }
  key.dead_tombstones.push_back(version.entry);
  EpochNumber& epoch = tombstone_epochs_[version.entry->segment->info.id()];
  epoch = std::max(epoch, version.entry->order.epoch);
}

// Most keys are replaced as a whole: a value by one entry, and a checkpoint's chunk by writes to
// the same regions in each epoch, provided that those are disjoint. Returns 0 for any other
// history.
size_t LivenessScan::count_entries_per_replacement() const {
  const std::vector<Entry>& entries = versions_.entries;
  if (!object_versions_.is_empty()) return 0;
  const auto is_put = [](const Entry& entry) { return entry.kind == RecordKind::kPut; };
  if (std::ranges::all_of(entries, is_put)) return 1;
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
  return count;
}

// Each view shows the newest replacement at or below it, which has `entry_count` entries.
void LivenessScan::evaluate_replacements(size_t entry_count, LiveKey& key) {
  auto newer_view_index = static_cast<int>(views_.size());
  for (std::span<const Entry> entries = versions_.entries; !entries.empty();
       entries = entries.subspan(entry_count)) {
    const int view_index = get_view_index(entries.front().order.epoch);
    if (view_index == newer_view_index) continue;
    for (const Entry& entry : entries.first(entry_count)) {
      key.versions.push_back(LiveVersion::keep_whole(entry, view_index));
      if (view_index < 0) continue;
      held_bytes_[newer_view_index - 1] += entry.payload_bytes;
    }
    if (view_index < 0) continue;
    if (newer_view_index < std::ssize(views_)) key.overwrites.push_back({newer_view_index});
    newer_view_index = view_index;
  }
  std::ranges::reverse(key.overwrites);
}

// Returns the kPut or kLostValue that the view shows, or null. `previous_value` is that of the view
// before, which `new_entries` follow.
const Entry* LivenessScan::evaluate_value(int view_index, std::span<const Entry> new_entries,
                                          const Entry* previous_value, LiveKey& key) {
  const Entry* update = nullptr;
  std::set<const Entry*> needed_erasures;
  visit_key_updates(versions_.get_key(), new_entries, previous_value, object_versions_,
                    views_[view_index], [&](const Entry& entry, const Entry* erasure) {
                      if (erasure == nullptr) {
                        update = &entry;
                      } else if (erasure->kind == RecordKind::kEraseKey) {
                        needed_erasures.insert(erasure);
                      } else {
                        keep_range_tombstone(*erasure);
                      }
                      return update == nullptr;
                    });
  bool hides_value = previous_value != nullptr;
  for (const Entry& entry : new_entries) {
    hides_value |= is_key_update(entry) && entry.kind != RecordKind::kDeleteKey;
    if (entry.kind != RecordKind::kEraseKey) continue;
    keep_or_drop_tombstone(LiveVersion::keep_whole(entry, view_index),
                           needed_erasures.contains(&entry) || has_lost_keys_, key);
  }
  if (update == previous_value) return update;
  if (previous_value != nullptr) held_bytes_[view_index - 1] += previous_value->payload_bytes;
  if (update == nullptr) return nullptr;
  if (update->kind == RecordKind::kDeleteKey) {
    keep_or_drop_tombstone(LiveVersion::keep_whole(*update, view_index),
                           hides_value || has_lost_keys_, key);
    return nullptr;
  }
  key.versions.push_back(LiveVersion::keep_whole(*update, view_index));
  return update;
}

// A version that reaches beyond the window is kept whole, by the first window that needs any of it.
// Returns false for the others.
bool LivenessScan::claim_version(LiveVersion& version) {
  const Entry& entry = *version.entry;
  if (!cursor_.is_divided() || !is_chunk_update(entry)) return true;
  const RegionBounds bounds = *get_region_bounds(entry.region);
  const Run window = cursor_.get_window();
  if (bounds.begin >= window.offset && bounds.end <= window.get_end()) return true;
  version = LiveVersion::keep_whole(entry, version.view_index);
  version.has_hidden_bytes = true;
  return kept_wide_versions_.emplace(entry.order, entry.segment, entry.payload_offset, entry.region)
      .second;
}

// Visits the views in which the key can look different from the view before. Each page is judged by
// itself: with all range tombstones known, further versions could only hide more. A merge keeps an
// order key of its page, and leaves so few versions that a later scan finds the rest.
Task<> LivenessScan::evaluate_history(LiveKey& key) {
  const auto add_version = [&](LiveVersion version, bool hides_data) {
    const bool is_punch = version.entry->kind == RecordKind::kPunch;
    const bool is_needed = !is_punch || hides_data || has_lost_keys_ || cursor_.is_page();
    if (is_needed && !claim_version(version)) return;
    if (is_punch) {
      keep_or_drop_tombstone(std::move(version), is_needed, key);
    } else {
      key.versions.push_back(std::move(version));
    }
  };
  const auto keep_tombstone = [this](const Entry& entry) { keep_range_tombstone(entry); };
  std::span<const Entry> entries = versions_.entries;  // Those above the last evaluated view.
  std::optional<ChunkLiveness> chunk;
  const RunList runs = intersect_runs(get_enclosing_runs(entries), {cursor_.get_window()});
  if (!runs.empty()) {
    // The other members may have dropped the fragments of a write that only looks live in its page.
    chunk.emplace(versions_.sort_key, object_versions_, runs, slicer_,
                  may_expand_ && !cursor_.is_page(),
                  ChunkLiveness::Visitors{add_version, keep_tombstone});
  }
  const Entry* value = nullptr;
  for (int view_index = get_view_index(entries.back().order.epoch); view_index >= 0;) {
    const EpochRange epochs{view_index == 0 ? 0 : views_[view_index - 1] + 1, views_[view_index]};
    const std::span<const Entry> new_entries = select_epochs(entries, epochs);
    entries = entries.first(entries.size() - new_entries.size());
    const Entry* const previous_value =
        std::exchange(value, evaluate_value(view_index, new_entries, value, key));
    if (value != previous_value && previous_value != nullptr)
      key.overwrites.push_back({view_index});
    if (chunk) {
      const auto visible_bytes = static_cast<double>(chunk->get_visible_payload_bytes());
      const uint64_t hidden_bytes = co_await chunk->evaluate_view(view_index, epochs, new_entries);
      if (hidden_bytes != 0) {
        held_bytes_[view_index - 1] += hidden_bytes;
        key.overwrites.push_back({view_index, static_cast<double>(hidden_bytes) / visible_bytes});
      }
    }
    std::optional<EpochNumber> next_epoch;
    if (value != nullptr || (chunk && chunk->has_visible_data())) {
      next_epoch = object_versions_.find_next_epoch(epochs.last);
    }
    if (!entries.empty()) {
      next_epoch = std::min(next_epoch.value_or(kMaxEpoch), entries.back().order.epoch);
    }
    view_index = next_epoch ? get_view_index(*next_epoch) : -1;
    if (slicer_.add_cost(WorkSlicer::kEntryCost)) co_await slicer_.start_next_slice();
  }
  if (value != nullptr) held_bytes_.back() += value->payload_bytes;
  if (chunk && !views_.empty()) held_bytes_.back() += chunk->get_visible_payload_bytes();
  for (const Entry& entry : entries) {
    if (is_object_range_tombstone(entry)) continue;
    has_live_tombstones_ |=
        entry.kind == RecordKind::kEraseKey || entry.kind == RecordKind::kDeleteKey;
    LiveVersion version = LiveVersion::keep_whole(entry, -1);
    if (claim_version(version)) key.versions.push_back(std::move(version));
  }
}

}  // namespace epochstore::storage
