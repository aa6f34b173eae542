#include "storage/read/chunk_overlay.h"

#include <algorithm>

#include "epochstore/limits.h"
#include "storage/read/visibility.h"

namespace epochstore::storage {
namespace {

// Outside these limits, remembering a region costs more than expanding it again.
constexpr size_t kMinRememberedRunCount = 512;
constexpr size_t kMaxRememberedRegionBytes = size_t{64} << 10;
constexpr uint64_t kSeekCost = 256;  // Of finding a run of a box.

bool is_box_outside(std::string_view region, Run range) {
  if (!is_box_region(region)) return false;
  const Result<RegionBounds> bounds = get_region_bounds(region);
  return !bounds.is_ok() || bounds->begin >= range.get_end() || bounds->end <= range.offset;
}

// An empty truncation keeps nothing.
std::string_view get_truncation(const Entry& erasure) {
  return erasure.kind == RecordKind::kTruncate ? erasure.region : std::string_view();
}

template <typename T>
const T& take_front(std::span<const T>& values) {
  return std::exchange(values, values.subspan(1)).front();
}

}  // namespace

ChunkOverlay::ChunkOverlay(std::string_view sort_key, const ObjectRangeTombstones& object_versions,
                           EpochNumber epoch, const RunList& runs, ListPositionCache* positions)
    : sort_key_(sort_key),
      object_versions_(object_versions),
      epoch_(epoch),
      positions_(positions),
      unclaimed_(runs),
      boxes_(object_versions.get_boxes(epoch)),
      erasures_(object_versions.get_erasures(epoch)),
      offset_(get_end()) {}

void ChunkOverlay::add_versions(std::span<const Entry> versions,
                                std::optional<EpochNumber> first_epoch) {
  versions_ = select_epochs(versions, {0, epoch_});
  first_epoch_ = first_epoch;
  claimed_regions_.clear();  // They point into the previous versions.
}

const VisiblePart* ChunkOverlay::run_step() {
  step_cost_ = WorkSlicer::kEntryCost / 2;
  has_erased_bytes_ = false;
  part_.runs.clear();
  if (is_complete() || (offset_ >= get_end() && !begin_next_record())) return nullptr;
  if (offset_ >= get_end()) return &part_;

  const bool is_new_slice = offset_ >= slice_end_;
  if (is_new_slice) decode_slice();
  const bool is_restricted = !is_new_slice || (!is_erasure_ && !sender_erasures_.empty());
  const uint32_t end = is_restricted ? select_kept_runs() : slice_end_;
  const bool is_finished =
      unclaimed_.claim_runs(is_restricted ? kept_runs_ : part_.entry_runs, part_.runs);
  offset_ = is_finished ? end : part_.runs.back().get_end();
  step_cost_ += unclaimed_.take_step_count() * kRunWorkCost;
  return &part_;
}

std::span<const Entry* const> ChunkOverlay::get_applied_sender_erasures() const {
  return std::span(sender_erasures_).first(has_erased_bytes_ ? sender_erasures_.size() : 0);
}

bool ChunkOverlay::is_applicable(const Entry& erasure) const {
  return erasure.kind != RecordKind::kLostKeys ||
         (!ignores_losses_ && is_in_key_range(erasure.region, get_key()));
}

// A box competes by order key like a kPunch. An erasure claims its bytes after all records of its
// own epoch, since it spares those of other ranks.
bool ChunkOverlay::begin_next_record() {
  if (versions_.empty() && !first_epoch_) return false;
  const OrderKey limit = versions_.empty() ? OrderKey{*first_epoch_} : versions_.front().order;
  const bool is_box_next = !boxes_.empty() && (versions_.empty() ? boxes_.front()->order >= limit
                                                                 : boxes_.front()->order > limit);
  const bool has_update = is_box_next || !versions_.empty();
  const EpochNumber epoch = is_box_next ? boxes_.front()->order.epoch : limit.epoch;
  if (!erasures_.empty() && erasures_.front()->order.epoch >= epoch + (has_update ? 1 : 0)) {
    begin_erasure(*take_front(erasures_));
    return true;
  }
  if (!has_update) return false;
  const Entry& update = is_box_next ? *take_front(boxes_) : take_front(versions_);
  part_.entry = &update;
  // The versions of an object's empty key include copies of its range tombstones.
  if (is_box_next || is_chunk_update(update)) begin_update(update);
  return true;
}

void ChunkOverlay::begin_erasure(const Entry& erasure) {
  part_.entry = &erasure;
  if (!is_applicable(erasure) || !append_erasure(claimed_erasures_, erasure)) return;
  is_erasure_ = true;
  tombstone_region_ = get_kept_region(get_truncation(erasure), get_key());
  cursor_.emplace(tombstone_region_, unclaimed_.get_range());
  offset_ = slice_end_ = unclaimed_.get_range().offset;
}

void ChunkOverlay::begin_update(const Entry& update) {
  const bool is_box = update.kind == RecordKind::kPunchBox;
  if (is_box) tombstone_region_ = get_punched_region(update.region, get_key());
  const std::string_view region = is_box ? tombstone_region_ : update.region;
  const Run range = unclaimed_.get_range();
  if (region.empty() || is_box_outside(region, range)) return;

  update_sender_erasures(update.order);
  // A write has at most one run per byte, which is cheaper to count.
  const size_t max_run_count =
      update.kind == RecordKind::kWrite && update.get_decoded_bytes() < kMinRememberedRunCount
          ? update.get_decoded_bytes()
          : estimate_run_count(region);
  if ((is_box || max_run_count >= kMinRememberedRunCount) &&
      update.region.size() <= kMaxRememberedRegionBytes) {
    RegionSet& regions = is_box ? claimed_boxes_ : claimed_regions_;
    step_cost_ += update.region.size();
    if (sender_erasures_.empty() ? !regions.insert(update.region).second
                                 : regions.contains(update.region)) {
      return;
    }
  }
  is_erasure_ = false;
  offset_ = slice_end_ = range.offset;
  part_.payload_offset = 0;
  part_.is_clipped = max_run_count > kMaxSliceRunCount;
  if (part_.is_clipped) {
    cursor_.emplace(
        region, range,
        positions_ ? positions_->find_position(sort_key_, update, range.offset) : ListPosition());
  } else {
    cursor_.reset();
    if (!decode_region(region, part_.entry_runs)) offset_ = get_end();
  }
}

void ChunkOverlay::update_sender_erasures(const OrderKey& order) {
  if (object_versions_.is_empty()) return;
  if (!sender_order_ || sender_order_->epoch != order.epoch || sender_order_->rank != order.rank) {
    sender_order_ = order;
    earlier_sender_tombstones_ = object_versions_.get_sender_range_tombstones(order);
    sender_erasures_.clear();
    sender_kept_regions_.clear();
    last_sender_truncation_.clear();
  }
  while (!earlier_sender_tombstones_.empty() && earlier_sender_tombstones_.front().order > order) {
    const Entry& erasure = take_front(earlier_sender_tombstones_);
    step_cost_ += kSeekCost;
    if (erasure.kind == RecordKind::kPunchBox || !is_applicable(erasure) ||
        !append_erasure(sender_erasures_, erasure)) {
      continue;
    }
    const std::string_view truncation = get_truncation(erasure);
    const auto intersection = intersect_truncations(last_sender_truncation_, truncation);
    if (intersection) sender_kept_regions_.pop_back();
    last_sender_truncation_ = intersection ? *intersection : truncation;
    sender_kept_regions_.push_back(get_kept_region(last_sender_truncation_, get_key()));
  }
}

void ChunkOverlay::decode_slice() {
  slice_end_ = get_end();
  if (!cursor_) return;
  RunList& runs = is_erasure_ ? kept_runs_ : part_.entry_runs;
  const uint32_t encoded_offset = cursor_->get_position().encoded_offset;
  if (cursor_->read_slice(runs)) {
    slice_end_ = std::min(slice_end_, runs.back().get_end());
  } else {
    runs.clear();
  }
  step_cost_ +=
      (runs.size() + cursor_->get_position().encoded_offset - encoded_offset) * kRunWorkCost;
  if (is_erasure_) {
    subtract_runs({{offset_, slice_end_ - offset_}}, kept_runs_, part_.entry_runs);
    return;
  }
  part_.payload_offset = cursor_->get_data_offset();
  if (positions_) positions_->add_position(sort_key_, *part_.entry, cursor_->get_position());
}

uint32_t ChunkOverlay::select_kept_runs() {
  const auto regions =
      std::span(sender_kept_regions_).first(is_erasure_ ? 0 : sender_kept_regions_.size());
  const auto is_passed = [this](const Run& run) { return run.get_end() <= offset_; };
  kept_runs_.clear();
  RunList first_kept_run;
  size_t seek_count = 0;
  uint32_t offset = offset_;
  for (auto run = std::ranges::partition_point(part_.entry_runs, is_passed);
       run != part_.entry_runs.end() && run->offset < slice_end_; ++run) {
    const uint32_t run_end = std::min(run->get_end(), slice_end_);
    for (offset = std::max(offset, run->offset); offset < run_end;) {
      if (seek_count >= kMaxSliceRunCount) return offset;
      uint32_t begin = offset;
      uint32_t end = run_end;
      for (auto region = regions.begin(); region != regions.end() && begin < end; ++region) {
        ++seek_count;
        step_cost_ += kSeekCost;
        std::ignore = decode_region_slice(*region, {begin, end - begin}, 1, first_kept_run);
        begin = first_kept_run.empty() ? end : std::max(begin, first_kept_run.front().offset);
        if (begin < end) end = std::min(end, first_kept_run.front().get_end());
      }
      has_erased_bytes_ |= begin != offset;
      append_run(kept_runs_, begin, end - begin);
      offset = end;
    }
  }
  return slice_end_;
}

// A loss is like a kLostRegion for the whole chunk, except that it yields to all versions.
Task<bool> has_lost_bytes(std::string_view sort_key, const ObjectRangeTombstones& object_versions,
                          EpochNumber epoch, ByteSet& unsupplied_bytes, WorkSlicer& slicer) {
  const std::string whole_chunk = encode_region({{0, kMaxChunkBytes}});
  for (const Entry& loss : object_versions.get_losses()) {
    if (unsupplied_bytes.is_empty()) break;
    if (!is_in_key_range(loss.region, sort_key.substr(kObjectPrefixBytes)) ||
        !is_loss_visible(loss, object_versions, epoch)) {
      continue;
    }
    // A rank's kLostKeys stands for data of earlier epochs, so all records of its epoch apply to
    // it.
    const OrderKey order =
        loss.region.empty() ? OrderKey{loss.order.epoch - 1, UINT32_MAX, UINT64_MAX} : loss.order;
    const Entry lost_region{.kind = RecordKind::kLostRegion, .order = order, .region = whole_chunk};
    ChunkOverlay overlay(sort_key, object_versions, epoch, {unsupplied_bytes.get_range()});
    overlay.ignore_losses();
    overlay.add_versions({&lost_region, 1});
    while (const VisiblePart* const part = overlay.run_step()) {
      if (part->entry == &lost_region && unsupplied_bytes.overlaps_runs(part->runs)) co_return true;
      if (slicer.add_cost(overlay.get_step_cost())) co_await slicer.start_next_slice();
    }
  }
  co_return false;
}

RunList get_enclosing_runs(std::span<const Entry> versions) {
  uint32_t begin = ~uint32_t{0};
  uint32_t end = 0;
  for (const Entry& entry : versions) {
    if (!is_chunk_update(entry)) continue;
    const Result<RegionBounds> bounds = get_region_bounds(entry.region);
    if (!bounds.is_ok()) continue;
    begin = std::min(begin, bounds->begin);
    end = std::max(end, bounds->end);
  }
  return begin < end ? RunList{{begin, end - begin}} : RunList();
}

RunList unite_runs(std::vector<Run> pieces) {
  std::ranges::sort(pieces, {}, &Run::offset);
  RunList runs;
  for (const Run& piece : pieces) append_run(runs, piece.offset, piece.length);
  return runs;
}

RunList unite_part_runs(std::span<const VisiblePart> parts) {
  std::vector<Run> pieces;
  for (const VisiblePart& part : parts) {
    pieces.insert(pieces.end(), part.runs.begin(), part.runs.end());
  }
  return unite_runs(std::move(pieces));
}

uint32_t choose_row_bytes(std::string_view written_region, const RunList& runs) {
  RunList first_runs;
  std::ignore = decode_region_slice(written_region, {0, kMaxChunkBytes}, 2, first_runs);
  if (first_runs.size() < 2) return runs.front().length;
  return std::min(runs.front().length, first_runs[1].offset - first_runs[0].offset);
}

ElementLayout choose_layout(const Entry& compressed_write, const RunList& runs) {
  ElementLayout layout = compressed_write.get_blocks().get_layout();
  layout.row_bytes = choose_row_bytes(compressed_write.region, runs);
  return layout;
}

}  // namespace epochstore::storage
