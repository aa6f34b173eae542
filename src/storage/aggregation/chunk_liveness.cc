#include "storage/aggregation/chunk_liveness.h"

#include "storage/read/visibility.h"

namespace epochstore::storage {
namespace {

// A partly hidden record is kept whole if its visible part has more runs, whose list would take
// about the space that trimming frees.
constexpr size_t kMaxTrimmedRunCount = size_t{1} << 20;
// So is each one after the chunk's lists have reached this size, until a compaction has trimmed the
// earlier ones.
constexpr size_t kMaxRegionBytes = size_t{16} << 20;

bool supplies_data(const Entry& entry) {
  return entry.kind == RecordKind::kWrite || entry.kind == RecordKind::kLostRegion;
}

}  // namespace

Task<uint64_t> ChunkLiveness::evaluate_view(int view_index, EpochRange epochs,
                                            std::span<const Entry> versions) {
  const uint64_t previous_byte_count = visible_bytes_.get_byte_count();
  const uint64_t previous_payload_bytes = visible_payload_bytes_;
  uint64_t hidden_byte_count = 0;
  std::optional<ByteSet> written_bytes;  // By `versions`, whether visible or not.
  ChunkOverlay overlay(sort_key_, object_versions_, epochs.last, enclosing_runs_);
  overlay.add_versions(versions, epochs.first);
  while (const VisiblePart* const part = overlay.run_step()) {
    for (const Entry* const erasure : overlay.get_applied_sender_erasures()) {
      visitors_.keep_range_tombstone(*erasure);
    }
    if (!part->runs.empty()) {
      if (record_.entry != part->entry) finish_record(view_index);
      add_runs(*part);
      const uint64_t byte_count = visible_bytes_.get_byte_count();
      if (supplies_data(*part->entry)) {
        visible_bytes_.add_runs(part->runs);
        hidden_byte_count += byte_count + count_bytes(part->runs) - visible_bytes_.get_byte_count();
      } else {
        visible_bytes_.remove_runs(part->runs);
        hidden_byte_count += byte_count - visible_bytes_.get_byte_count();
        record_.hides_data |= byte_count != visible_bytes_.get_byte_count();
        if (!record_.hides_data && !written_bytes) {
          co_await collect_written_bytes(versions, written_bytes.emplace(enclosing_runs_.front()));
        }
        record_.hides_data = record_.hides_data || written_bytes->overlaps_runs(part->runs);
      }
    }
    if (slicer_.add_cost(overlay.get_step_cost() +
                         visible_bytes_.take_step_count() * kRunWorkCost)) {
      co_await slicer_.start_next_slice();
    }
  }
  finish_record(view_index);
  if (hidden_byte_count == 0) co_return 0;
  // The hidden bytes are taken to have the previous view's compression ratio.
  const uint64_t hidden_payload_bytes =
      previous_payload_bytes * hidden_byte_count / previous_byte_count;
  visible_payload_bytes_ -= hidden_payload_bytes;
  co_return hidden_payload_bytes;
}

void ChunkLiveness::add_runs(const VisiblePart& part) {
  record_.entry = part.entry;
  if (!is_chunk_update(*part.entry)) return;
  record_.byte_count += count_bytes(part.runs);
  record_.is_whole = part.is_whole();
  record_.has_too_many_runs |= record_runs_.size() + part.runs.size() > kMaxTrimmedRunCount;
  if (record_.is_whole || record_.has_too_many_runs) return;
  for (const Run& run : part.runs) append_run(record_runs_, run.offset, run.length);
}

// Expansion never enlarges a member.
bool ChunkLiveness::should_expand(const Entry& entry, uint64_t live_bytes) const {
  if (!may_expand_) return false;
  const uint64_t payload_bytes = estimate_expanded_bytes(entry, live_bytes);
  return payload_bytes < entry.payload_bytes &&
         payload_bytes + encode_region(record_runs_).size() <
             entry.payload_bytes + entry.region.size() + entry.descriptor.size();
}

void ChunkLiveness::finish_record(int view_index) {
  const VisibleRecord record = std::exchange(record_, {});
  if (record.entry == nullptr) return;
  const Entry& entry = *record.entry;
  if (!is_chunk_update(entry)) {
    if (record.hides_data) visitors_.keep_range_tombstone(entry);
    return;
  }
  const bool is_write = entry.kind == RecordKind::kWrite;
  if (is_write) visible_payload_bytes_ += entry.estimate_stored_bytes(record.byte_count);
  LiveVersion version = LiveVersion::keep_whole(entry, view_index);
  if (!record.is_whole &&
      record.byte_count !=
          (is_write ? version.decoded_bytes : get_region_bounds(entry.region)->byte_count)) {
    version.has_hidden_bytes = record.has_too_many_runs || region_bytes_ >= kMaxRegionBytes ||
                               (entry.is_coded() && !should_expand(entry, record.byte_count));
    if (!version.has_hidden_bytes) {
      version.region = encode_region(record_runs_);
      version.region.shrink_to_fit();
      region_bytes_ += version.region.size();
      if (is_write) version.decoded_bytes = static_cast<uint32_t>(record.byte_count);
    }
  }
  record_runs_.clear();
  visitors_.add_version(std::move(version), record.hides_data);
}

Task<> ChunkLiveness::collect_written_bytes(std::span<const Entry> versions,
                                            ByteSet& written_bytes) {
  RunList runs;
  for (const Entry& entry : versions) {
    if (!supplies_data(entry)) continue;
    for (RegionCursor cursor(entry.region, written_bytes.get_range());
         !written_bytes.is_full() && cursor.read_slice(runs);) {
      written_bytes.add_runs(runs);
      if (slicer_.add_cost(WorkSlicer::kEntryCost / 2 +
                           written_bytes.take_step_count() * kRunWorkCost)) {
        co_await slicer_.start_next_slice();
      }
    }
  }
}

}  // namespace epochstore::storage
