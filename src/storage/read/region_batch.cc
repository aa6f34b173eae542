#include "storage/read/region_batch.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "common/error.h"
#include "common/radix_sort.h"
#include "protocol/data/region_slice.h"

namespace epochstore::storage {
namespace {

bool have_common_byte(const RunList& left, const RunList& right) {
  if (left.size() > right.size()) return have_common_byte(right, left);
  auto next = right.begin();
  for (const Run& run : left) {
    next = std::ranges::upper_bound(next, right.end(), run.offset, {}, &Run::get_end);
    if (next == right.end()) return false;
    if (next->offset < run.get_end()) return true;
  }
  return false;
}

// `runs` are in any order, and can overlap.
void merge_runs(RunList& runs) {
  if (runs.empty()) return;
  sort_by_integer_key(runs, [](const Run& run) { return run.offset; });
  auto last = runs.begin();
  for (const Run& run : runs) {
    if (run.offset > last->get_end()) {
      *++last = run;
    } else {
      last->length = std::max(last->length, run.get_end() - last->offset);
    }
  }
  runs.erase(last + 1, runs.end());
}

}  // namespace

RegionBatch::RegionBatch(std::span<const RegionRequest> requests, const RegionOptions& options)
    : cells_(options.cells) {
  members_.reserve(requests.size());
  for (const RegionRequest& request : requests) {
    members_.push_back({request, CompressedRecords(options)});
  }
}

RegionBatch::RegionBatch(RunList runs) : is_expanded_(true) {
  members_.push_back({{}, CompressedRecords({}), std::move(runs)});
}

size_t RegionBatch::take_matching_records(std::span<const Entry> versions) {
  if (is_expanded_) return 0;
  size_t record_count = 0;
  for (Member& member : members_) {
    member.has_matching_record = member.records.try_add_matching_record(versions, member.request);
    record_count += member.has_matching_record ? 1 : 0;
  }
  return record_count;
}

Status RegionBatch::expand_regions() {
  if (std::exchange(is_expanded_, true)) return {};
  for (Member& member : members_) {
    if (member.has_matching_record) continue;
    EPOCHSTORE_CHECK(decode_region(member.request.region, member.runs));
    cells_.filter_runs(member.runs);
    if (count_bytes(member.runs) != member.request.byte_count) {
      return make_size_error(member.request);
    }
    if (members_.size() > 1) runs_.insert(runs_.end(), member.runs.begin(), member.runs.end());
  }
  merge_runs(runs_);
  return {};
}

void RegionBatch::erase_disjoint_writes(std::vector<Entry>& versions) const {
  // Comparing two boxes costs about as much as overlaying this many runs.
  constexpr size_t kRunsPerComparison = 8;
  constexpr size_t kMaxComparisonCount = 4096;  // This step does not yield.
  if (get_runs().size() < kRunsPerComparison * members_.size() ||
      versions.size() * members_.size() > kMaxComparisonCount) {
    return;
  }
  std::erase_if(versions, [&](const Entry& version) {
    return version.kind == RecordKind::kWrite && is_box_region(version.region) &&
           std::ranges::all_of(members_, [&](const Member& member) {
             return are_disjoint_boxes(version.region, member.request.region);
           });
  });
}

bool RegionBatch::try_take_part(const VisiblePart& part) {
  if (part.entry->kind != RecordKind::kWrite) return false;
  absl::InlinedVector<Member*, 8> readers;
  for (Member& member : members_) {
    if (members_.size() == 1 || have_common_byte(member.runs, part.runs)) {
      readers.push_back(&member);
    }
  }
  if (readers.size() == 1 && readers.front()->records.try_add_part(part)) return true;
  for (Member* const member : readers) member->is_written = true;
  return false;
}

void RegionBatch::mark_all_written() {
  for (Member& member : members_) {
    if (member.has_matching_record) continue;
    member.records.clear();
    member.is_written = true;
  }
}

uint64_t RegionBatch::count_taken_bytes() const {
  uint64_t byte_count = 0;
  for (const Member& member : members_) byte_count += member.records.get_decoded_bytes();
  return byte_count;
}

Buffer RegionBatch::extract_data(const Member& member, BufferPool& pool, const Buffer& data) const {
  if (!member.is_written || data.empty()) return {};
  const size_t byte_count = count_bytes(member.runs);
  if (byte_count == data.size()) return data;
  Buffer result = pool.allocate(byte_count);
  copy_run_data(runs_, data.view(), member.runs, result.data());
  return result;
}

Task<Result<std::vector<RegionData>>> RegionBatch::read_results(SegmentReader& reader,
                                                                BufferPool& pool, Buffer data) {
  std::vector<RegionData> results;
  results.reserve(members_.size());
  std::vector<Task<Status>> reads;
  for (Member& member : members_) {
    RegionData& result = results.emplace_back(RegionData{extract_data(member, pool, data)});
    if (member.records.is_empty()) continue;
    reads.push_back(member.records.add_stored_records(reader, pool, member.runs, result));
  }
  data = {};
  if (!reads.empty()) CO_RETURN_IF_ERROR(co_await wait_for_success(std::move(reads)));
  co_return results;
}

}  // namespace epochstore::storage
