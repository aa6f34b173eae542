#include "storage/compaction.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::storage {
namespace {

constexpr size_t kOutputsPerYield = 2048;
constexpr auto kBusyDelay = std::chrono::milliseconds(20);

}  // namespace

void Compactor::queue_output(GroupId group, const std::string& sort_key) {
  if (queued_count_ == outputs_.size()) outputs_.emplace_back();
  Output& output = outputs_[queued_count_++];
  output.group = group;
  output.sort_key = sort_key;
}

void Compactor::add_key(GroupId group, const LiveKey& key) {
  const size_t first_index = queued_count_;
  std::map<int, size_t> merge_indexes;  // By view.
  for (const LiveVersion& version : key.versions) {
    if (!input_ids_.contains(version.entry.segment->info.id())) continue;
    queued_bytes_ += get_read_cost(version.entry);
    size_t index = queued_count_;
    if (is_mergeable(key, version)) {
      index = merge_indexes.emplace(version.view_index, index).first->second;
    }
    if (index == queued_count_) queue_output(group, key.sort_key);
    outputs_[index].versions.push_back(version);
  }
  if (queued_count_ != first_index) {
    for (const Buffer& block : key.blocks) blocks_.try_emplace(block.data(), block);
  }
}

// The live parts are disjoint from every other live part of their view, so they can all take the
// highest order key among them.
Task<Status> Compactor::write_assembled_record(const Output& output) {
  std::vector<VisiblePart> parts;
  Record record{.kind = output.versions.front().entry.kind};
  for (const LiveVersion& version : output.versions) {
    VisiblePart& part = parts.emplace_back(&version.entry, get_runs(version.entry), version.runs);
    if (part.runs.empty()) part.runs = part.entry_runs;
    record.order = std::max(record.order, version.entry.order);
  }
  const bool is_write = record.kind == RecordKind::kWrite;
  const RunList runs = is_write ? unite_written_runs(parts) : parts.front().runs;
  const Buffer payload = Buffer::allocate(is_write ? count_bytes(runs) : 0);
  CO_RETURN_IF_ERROR(
      co_await read_parts(reader_, parts, runs, payload.data(), AccessPattern::kLookup));
  const std::string region = encode_region(runs);
  record.region = region;
  record.payload = payload.view();
  sink_.add_record(output.group, output.sort_key, record);
  context_.count_event(parts.size() > 1 ? "storage_merged_chunks_total"
                                        : "storage_trimmed_records_total");
  co_return Status();
}

Task<Status> Compactor::copy_queued_versions() {
  if (context_.is_busy()) co_await context_.runtime.sleep_for(kBusyDelay);
  const auto is_verbatim = [](const Output& output) {
    return output.versions.size() == 1 && output.versions.front().runs.empty();
  };
  const std::span<Output> queue = std::span(outputs_).first(queued_count_);
  std::vector<Entry> entries;
  entries.reserve(queue.size());
  for (const Output& output : queue) {
    if (is_verbatim(output)) entries.push_back(output.versions.front().entry);
  }
  const Result<BufferList> payloads =
      co_await read_whole_payloads(reader_, entries, AccessPattern::kScan);
  CO_RETURN_IF_ERROR(payloads);

  size_t index = 0;
  size_t output_count = 0;
  for (Output& output : queue) {
    if (is_verbatim(output)) {
      const Entry& entry = entries[index];
      sink_.add_record(output.group, output.sort_key,
                       {.kind = entry.kind,
                        .order = entry.order,
                        .region = entry.region,
                        .payload = (*payloads)[index++].view()});
    } else {
      CO_RETURN_IF_ERROR(co_await write_assembled_record(output));
    }
    if (sink_.should_wait()) CO_RETURN_IF_ERROR(co_await sink_.wait_for_capacity());
    if (++output_count % kOutputsPerYield == 0) co_await context_.runtime.sleep_for({});
    output.versions.clear();
    if (output.versions.capacity() > 1) output.versions.shrink_to_fit();
  }
  queued_count_ = 0;
  blocks_.clear();
  queued_bytes_ = 0;
  co_return Status();
}

}  // namespace epochstore::storage
