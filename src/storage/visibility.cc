#include "storage/visibility.h"

#include <algorithm>
#include <bit>
#include <unordered_set>

#include "common/error.h"

namespace epochstore::storage {
namespace {

// A payload range is split at a larger gap, so that a strided read skips what it does not need.
constexpr uint32_t kMaxRangeGapBytes = 2 * kPieceBytes;

// For a smaller record, remembering its region costs more than expanding it again.
constexpr uint32_t kMinRememberedPayloadBytes = 512;

// The bytes that no newer version has supplied. A bitmap keeps the cost linear in the number of
// runs, also when thousands of ranks interleave in one chunk.
class UnclaimedBytes {
 public:
  explicit UnclaimedBytes(const RunList& runs)
      : begin_(runs.front().offset / 64 * 64),
        end_(runs.back().get_end()),
        remaining_bytes_(count_bytes(runs)),
        words_((end_ - begin_ + 63) / 64) {
    for (const Run& run : runs) fill_bits(run.offset, run.get_end(), kAllBits);
  }

  bool is_empty() const { return remaining_bytes_ == 0; }
  bool may_overlap(const RegionBounds& bounds) const {
    return bounds.begin < end_ && bounds.end > begin_;
  }

  // Removes `runs`, and returns the parts of them that were unclaimed.
  RunList claim_runs(const RunList& runs) {
    RunList claimed;
    for (const Run& run : runs) {
      const uint32_t end = std::min(run.get_end(), end_);
      for (uint32_t offset = std::max(run.offset, begin_);
           (offset = skip_bits(offset, end, 0)) < end;) {
        const uint32_t claimed_end = skip_bits(offset, end, kAllBits);
        if (claimed.empty()) claimed.reserve(runs.size());
        append_run(claimed, offset, claimed_end - offset);
        fill_bits(offset, claimed_end, 0);
        offset = claimed_end;
      }
    }
    remaining_bytes_ -= count_bytes(claimed);
    return claimed;
  }

 private:
  static constexpr uint64_t kAllBits = ~uint64_t{0};

  // Returns the first offset in [offset, end) whose bit differs from `pattern`, or `end`.
  uint32_t skip_bits(uint32_t offset, uint32_t end, uint64_t pattern) const {
    if (offset >= end) return end;
    const size_t last_index = (end - 1 - begin_) / 64;
    size_t index = (offset - begin_) / 64;
    uint64_t bits = (words_[index] ^ pattern) & (kAllBits << offset % 64);
    while (bits == 0 && index != last_index) bits = words_[++index] ^ pattern;
    return std::min(end, begin_ + static_cast<uint32_t>(64 * index + std::countr_zero(bits)));
  }

  // The range is not empty.
  void fill_bits(uint32_t offset, uint32_t end, uint64_t pattern) {
    uint64_t* word = &words_[(offset - begin_) / 64];
    uint64_t* const last_word = &words_[(end - 1 - begin_) / 64];
    uint64_t mask = kAllBits << offset % 64;
    if (word != last_word) {
      *word ^= (*word ^ pattern) & std::exchange(mask, kAllBits);
      std::fill(word + 1, last_word, pattern);
    }
    *last_word ^= (*last_word ^ pattern) & mask & (kAllBits >> (63 - (end - 1) % 64));
  }

  const uint32_t begin_;
  const uint32_t end_;
  uint64_t remaining_bytes_;
  std::vector<uint64_t> words_;
};

// Maps chunk offsets to offsets in the concatenated data of a run list.
class DataOffsets {
 public:
  explicit DataOffsets(const RunList& runs) : runs_(runs) {
    starts_.reserve(runs.size());
    uint32_t start = 0;
    for (const Run& run : runs) starts_.push_back(std::exchange(start, start + run.length));
  }

  // `offset` is inside the runs.
  uint32_t get_data_offset(uint32_t offset) {
    if (!contains(index_, offset)) ++index_;
    if (!contains(index_, offset)) {
      index_ = static_cast<size_t>(std::ranges::upper_bound(runs_, offset, {}, &Run::offset) -
                                   runs_.begin() - 1);
    }
    return starts_[index_] + offset - runs_[index_].offset;
  }

 private:
  bool contains(size_t index, uint32_t offset) const {
    return index < runs_.size() && offset - runs_[index].offset < runs_[index].length;
  }

  const RunList& runs_;
  std::vector<uint32_t> starts_;
  size_t index_ = 0;  // The last result; calls mostly ascend.
};

bool is_erased(const Entry& entry, const KeyVersions& erasers, RecordKind kind, EpochNumber epoch) {
  for (const Entry& eraser : erasers.entries) {
    if (eraser.order.epoch < entry.order.epoch) break;
    if (eraser.kind == kind && eraser.order.epoch <= epoch &&
        is_erased_by(entry.order, eraser.order)) {
      return true;
    }
  }
  return false;
}

RegionBounds get_bounds(const Entry& entry) {
  const Result<RegionBounds> bounds = get_region_bounds(entry.region);
  return bounds.is_ok() ? *bounds : RegionBounds();
}

}  // namespace

RunList get_runs(const Entry& entry) {
  Result<RunList> runs = decode_region(entry.region);
  return runs.is_ok() ? *std::move(runs) : RunList();
}

bool is_affected_by(const Entry& entry, const Entry& eraser, std::string_view key) {
  if (!is_erased_by(entry.order, eraser.order)) return false;
  if (eraser.kind == RecordKind::kEraseKey) return is_key_update(entry);
  if (eraser.kind == RecordKind::kEraseObject)
    return is_key_update(entry) || is_chunk_update(entry);
  return eraser.kind == RecordKind::kTruncate && is_chunk_update(entry) &&
         !subtract_runs(get_runs(entry), get_kept_runs(eraser.region, key)).empty();
}

const Entry* find_visible_update(const KeyVersions& versions, const KeyVersions& object_versions,
                                 EpochNumber epoch) {
  for (const Entry& entry : versions.entries) {
    if (entry.order.epoch <= epoch && is_key_update(entry) &&
        !is_erased(entry, versions, RecordKind::kEraseKey, epoch) &&
        !is_erased(entry, object_versions, RecordKind::kEraseObject, epoch)) {
      return &entry;
    }
  }
  return nullptr;
}

std::vector<VisiblePart> find_visible_parts(const KeyVersions& versions,
                                            const KeyVersions& object_versions, EpochNumber epoch,
                                            const RunList& runs) {
  std::vector<VisiblePart> parts;
  if (runs.empty() || versions.entries.empty()) return parts;
  UnclaimedBytes unclaimed(runs);
  // A checkpoint repeats the regions of the one before, which then need no expansion.
  std::unordered_set<std::string_view> claimed_regions;
  for (const Entry& entry : versions.entries) {
    if (unclaimed.is_empty()) break;
    if (entry.order.epoch > epoch || !is_chunk_update(entry) ||
        claimed_regions.contains(entry.region) || !unclaimed.may_overlap(get_bounds(entry)) ||
        is_erased(entry, object_versions, RecordKind::kEraseObject, epoch)) {
      continue;
    }
    VisiblePart part{&entry, get_runs(entry)};
    std::optional<RunList> kept_runs;
    std::string_view last_truncation;  // Every rank may have sent the same one.
    for (const Entry& eraser : object_versions.entries) {
      if (eraser.order.epoch < entry.order.epoch) break;
      if (eraser.kind == RecordKind::kTruncate && eraser.order.epoch <= epoch &&
          is_erased_by(entry.order, eraser.order) &&
          std::exchange(last_truncation, eraser.region) != eraser.region) {
        kept_runs = intersect_runs(kept_runs ? *kept_runs : part.entry_runs,
                                   get_kept_runs(eraser.region, versions.get_key()));
      }
    }
    if (!kept_runs && entry.payload_bytes >= kMinRememberedPayloadBytes &&
        entry.order.epoch != versions.entries.back().order.epoch) {
      claimed_regions.insert(entry.region);
    }
    part.runs = unclaimed.claim_runs(kept_runs ? *kept_runs : part.entry_runs);
    if (!part.runs.empty()) parts.push_back(std::move(part));
  }
  return parts;
}

RunList get_enclosing_runs(const KeyVersions& versions) {
  uint32_t begin = ~uint32_t{0};
  uint32_t end = 0;
  for (const Entry& entry : versions.entries) {
    if (!is_chunk_update(entry)) continue;
    const RegionBounds bounds = get_bounds(entry);
    begin = std::min(begin, bounds.begin);
    end = std::max(end, bounds.end);
  }
  return begin < end ? RunList{{begin, end - begin}} : RunList();
}

RunList unite_written_runs(std::span<const VisiblePart> parts) {
  std::vector<Run> pieces;
  for (const VisiblePart& part : parts) {
    if (part.entry->kind != RecordKind::kWrite) continue;
    pieces.insert(pieces.end(), part.runs.begin(), part.runs.end());
  }
  std::ranges::sort(pieces, {}, &Run::offset);
  RunList runs;
  for (const Run& piece : pieces) append_run(runs, piece.offset, piece.length);
  return runs;
}

void track_object(const KeyVersions& versions, KeyVersions& object_versions) {
  if (versions.get_key().empty()) {
    object_versions = versions;
  } else if (versions.get_object_prefix() != object_versions.sort_key) {
    object_versions = {};
  }
}

Task<Status> read_parts(SegmentReader& reader, std::span<const VisiblePart> parts,
                        const RunList& output_runs, char* output, AccessPattern pattern) {
  struct Copy {
    uint32_t range_index = 0;
    uint32_t range_offset = 0;
    uint32_t output_offset = 0;
    uint32_t length = 0;
  };
  std::vector<PayloadRange> ranges;
  std::vector<Copy> copies;
  DataOffsets output_offsets(output_runs);
  for (const VisiblePart& part : parts) {
    if (part.entry->kind != RecordKind::kWrite) continue;
    if (count_bytes(part.entry_runs) != part.entry->payload_bytes) {
      co_return make_error(ErrorCode::kCorruption,
                           "{} has a write whose region and payload differ in size",
                           part.entry->segment->get_name());
    }
    DataOffsets payload_offsets(part.entry_runs);
    for (const Run& run : part.runs) {
      const uint32_t begin = payload_offsets.get_data_offset(run.offset);
      if (ranges.empty() || ranges.back().entry != part.entry ||
          begin > ranges.back().end + kMaxRangeGapBytes) {
        ranges.push_back({part.entry, begin});
      }
      ranges.back().end = begin + run.length;
      copies.push_back({static_cast<uint32_t>(ranges.size() - 1), begin - ranges.back().begin,
                        output_offsets.get_data_offset(run.offset), run.length});
    }
  }

  const Result<BufferList> payloads = co_await reader.read_payloads(std::move(ranges), pattern);
  CO_RETURN_IF_ERROR(payloads);
  for (const Copy& copy : copies) {
    std::copy_n((*payloads)[copy.range_index].data() + copy.range_offset, copy.length,
                output + copy.output_offset);
  }
  co_return Status();
}

}  // namespace epochstore::storage
