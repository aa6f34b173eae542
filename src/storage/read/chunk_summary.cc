#include "storage/read/chunk_summary.h"

#include "common/error.h"
#include "storage/read/chunk_assembler.h"

namespace epochstore::storage {
namespace {

// Hashes the `written_bytes` of `data`, which holds their range, in slices of kMaxSliceRunCount
// runs. Overwrites `data`.
Task<> add_written_bytes(WorkSlicer& slicer, std::string sort_key, ByteSet& written_bytes,
                         Buffer data, ViewSummary& summary) {
  const Run range = written_bytes.get_range();
  RunList runs;
  RunList claimed;
  while (!written_bytes.is_empty() || !runs.empty()) {
    // The last of `runs` can continue in the next claim, so a slice needs a run after it.
    if (!written_bytes.is_empty() && runs.size() <= kMaxSliceRunCount) {
      const uint32_t offset = runs.empty() ? range.offset : runs.back().get_end();
      std::ignore = written_bytes.claim_runs({{offset, range.get_end() - offset}}, claimed);
      for (const Run& run : claimed) append_run(runs, run.offset, run.length);
      continue;
    }
    const RunList slice(runs.begin(),
                        runs.begin() + std::min<ptrdiff_t>(std::ssize(runs), kMaxSliceRunCount));
    runs.erase(runs.begin(), runs.begin() + std::ssize(slice));
    char* const begin = data.data() + (slice.front().offset - range.offset);
    char* end = begin + slice.front().length;
    for (const Run& run : std::span(slice).subspan(1)) {
      std::memmove(end, data.data() + (run.offset - range.offset), run.length);
      end += run.length;
    }
    add_to_summary(sort_key + encode_region(slice), {begin, end}, summary);
    if (slicer.add_cost(4 * slice.size() * kRunWorkCost)) co_await slicer.start_next_slice();
  }
}

}  // namespace

void add_to_summary(std::string_view identity, std::string_view data, ViewSummary& summary) {
  summary.digest.add_hash(compute_hash128(data, compute_hash64(identity)));
  summary.byte_count += data.size();
}

void DescriptorSummarizer::add_runs(std::string_view sort_key, const Entry& entry,
                                    const RunList& runs) {
  // The terms of a boundary between two adjacent runs cancel.
  const uint64_t seed = compute_hash64(entry.descriptor, compute_hash64(sort_key));
  const auto hash_offset = [seed](const uint32_t& offset) {
    return compute_hash64({reinterpret_cast<const char*>(&offset), sizeof offset}, seed);
  };
  for (const Run& run : runs) {
    summary_.digest.sum.high += hash_offset(run.get_end()) - hash_offset(run.offset);
  }
  if (std::exchange(last_entry_, &entry) == &entry) return;
  summary_.has_descriptors = true;
  entries_.push_back(entry);
  const Result<Descriptor> descriptor = decode_descriptor(entry);
  if (!descriptor.is_ok()) {
    status_ = descriptor.status();
  } else if (make_slot_rotation(sort_key, *descriptor).get_slot(entry.fragment_index) !=
             source_.replica.state.slot) {
    status_ = make_error(ErrorCode::kCorruption, "{} has a fragment of another slot",
                         entry.segment->get_name());
  }
}

Task<Status> DescriptorSummarizer::verify_fragments() {
  CO_RETURN_IF_ERROR(status_);
  last_entry_ = nullptr;
  const std::vector<Entry> entries = std::exchange(entries_, {});
  for (std::span remaining = entries; !remaining.empty();) {
    size_t count = 0;
    for (size_t read_cost = 0; count < remaining.size() && read_cost < kScanReadBytes; ++count) {
      read_cost += get_read_cost(remaining[count]);
      summary_.byte_count += remaining[count].payload_bytes;
    }
    CO_RETURN_IF_ERROR(co_await read_stored_payloads(source_.reader, remaining.first(count),
                                                     AccessPattern::kScan));
    remaining = remaining.subspan(count);
  }
  co_return Status();
}

Task<Status> add_chunk_to_summary(const ReplicaReader& source, WorkSlicer& slicer,
                                  Semaphore& large_summaries, WindowedCursor& cursor,
                                  KeyVersions& versions,
                                  const ObjectRangeTombstones& object_versions, EpochNumber epoch,
                                  ViewSummary& summary) {
  const RunList enclosing_runs = cursor.is_divided() ? RunList{cursor.get_enclosing_run()}
                                                     : get_enclosing_runs(versions.entries);
  if (enclosing_runs.empty()) co_return Status();
  std::optional<Semaphore::Permit> permit;
  if (enclosing_runs.front().length > kScanReadBytes) {
    permit.emplace(co_await large_summaries.acquire_permit());
  }
  const Buffer data = Buffer::allocate(enclosing_runs.front().length);
  ByteSet written_bytes(enclosing_runs.front());
  ChunkAssembler assembler;
  const std::string sort_key = versions.sort_key;  // Each window replaces `versions`.
  assembler.begin_region(enclosing_runs, {source.peers, sort_key, epoch});
  DescriptorSummarizer descriptors(source, summary);
  SegmentReader& reader = source.reader;
  std::optional<ChunkOverlay> window_overlay;
  while (true) {
    ChunkOverlay& overlay =
        cursor.is_further_page()
            ? window_overlay.value()
            : window_overlay.emplace(sort_key, object_versions, epoch,
                                     intersect_runs(enclosing_runs, {cursor.get_window()}));
    overlay.add_versions(versions.entries);
    const Entry* last_lost_region = nullptr;
    while (const VisiblePart* const part = overlay.run_step()) {
      const RecordKind kind = part->entry->kind;
      if (!part->runs.empty() && kind == RecordKind::kLostRegion) {
        summary.lost_extent_count += std::exchange(last_lost_region, part->entry) != part->entry;
      } else if (!part->runs.empty() && part->entry->is_coded() && kind == RecordKind::kWrite &&
                 source.peers.policy.is_local_only) {
        descriptors.add_runs(sort_key, *part->entry, part->runs);
      } else if (!part->runs.empty() && kind == RecordKind::kWrite) {
        written_bytes.add_runs(part->runs);
        assembler.add_part(*part);
      }
      if (assembler.is_full()) {
        CO_RETURN_IF_ERROR(co_await assembler.read_data(reader, data.data(), AccessPattern::kScan));
      }
      if (slicer.add_cost(overlay.get_step_cost())) co_await slicer.start_next_slice();
    }
    CO_RETURN_IF_ERROR(co_await assembler.read_data(reader, data.data(), AccessPattern::kScan));
    CO_RETURN_IF_ERROR(co_await descriptors.verify_fragments());
    if (cursor.is_last_window()) break;
    CO_RETURN_IF_ERROR(co_await cursor.read_next(versions));
  }
  co_await add_written_bytes(slicer, versions.sort_key, written_bytes, data, summary);
  co_return Status();
}

}  // namespace epochstore::storage
