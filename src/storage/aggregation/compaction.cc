#include "storage/aggregation/compaction.h"

#include <algorithm>

#include "common/error.h"

namespace epochstore::storage {
namespace {

// A live run's memory: in its version, in the output's region, and as a copy in the assembler.
constexpr size_t kRunCost = 32;
// The queue is normally copied between keys, since each copy ends the merge of a chunk's records.
constexpr size_t kMaxQueuedBytes = size_t{48} << 20;

struct AssembledRecord {
  Record* record = nullptr;
  size_t byte_count = 0;
  std::optional<ElementLayout> layout;
};

}  // namespace

void Compactor::add_replica(GroupId group, const Replica& replica, std::vector<EpochNumber> views) {
  views_ = std::move(views);
  generations_[group] = replica.generation;
  for (const auto& segment : replica.segments) {
    if (input_ids_.contains(segment->info.id())) inputs_.try_emplace(segment->info.id(), segment);
  }
}

size_t Compactor::estimate_memory_bytes(const LiveVersion& version, bool is_merged) {
  const Entry& entry = *version.entry;
  const size_t overhead_bytes = get_read_cost(entry) - entry.payload_bytes;
  if (!is_merged && version.region.empty()) return overhead_bytes + entry.payload_bytes;
  const size_t run_count =
      estimate_run_count(version.region.empty() ? entry.region : version.region);
  // A failed expansion copies the fragment.
  const size_t data_bytes =
      std::max(version.decoded_bytes, entry.is_coded() ? entry.payload_bytes : 0);
  return overhead_bytes + data_bytes + run_count * kRunCost;
}

std::string_view Compactor::copy_to_arena(std::string_view bytes) {
  if (bytes.empty()) return {};
  char* const copy = static_cast<char*>(arena_.allocate(bytes.size(), 1));
  write_bytes(copy, bytes);
  return {copy, bytes.size()};
}

void Compactor::queue_output(GroupId group, const std::string& sort_key) {
  if (queued_count_ == outputs_.size()) outputs_.emplace_back();
  Output& output = outputs_[queued_count_++];
  output.group = group;
  output.sort_key = sort_key;
  output.memory_bytes = 0;
}

Task<Status> Compactor::add_key(GroupId group, const LiveKey& key) {
  std::map<int, size_t> merge_indexes;  // By view.
  for (const LiveVersion& version : key.versions) {
    if (!input_ids_.contains(version.entry->segment->info.id())) continue;
    if (move_) {
      if (!is_payload_in_hole(move_->punched_info, *version.entry)) continue;
      moved_bytes_ += version.get_payload_bytes();
      if (moved_bytes_ > move_->max_payload_bytes) {
        co_return make_error(ErrorCode::kNoSpace, "no space to move {} bytes out of {}",
                             moved_bytes_, version.entry->segment->get_name());
      }
    }
    min_source_epoch_ =
        std::min(min_source_epoch_, version.entry->kind == RecordKind::kWrite
                                        ? version.entry->segment->get_min_source_epoch()
                                        : version.entry->order.epoch);
    size_t index = queued_count_;
    if (is_mergeable(key, version)) {
      index = merge_indexes.emplace(version.view_index, index).first->second;
    }
    if (index == queued_count_) queue_output(group, key.sort_key);
    const size_t memory_bytes = estimate_memory_bytes(version, is_mergeable(key, version));
    outputs_[index].memory_bytes += memory_bytes;
    if (version.view_index >= 0) outputs_[index].view = views_[version.view_index];
    queued_bytes_ += memory_bytes;
    auto& [entry, live_region] =
        outputs_[index].versions.emplace_back(*version.entry, version.region);
    for (std::string_view* bytes : {&live_region, &entry.region, &entry.checksums,
                                    &entry.inline_payload, &entry.block_table, &entry.descriptor}) {
      *bytes = copy_to_arena(*bytes);
    }
    if (queued_bytes_ >= kMaxQueuedBytes) {
      CO_RETURN_IF_ERROR(co_await copy_queued_versions());
      merge_indexes.clear();
    }
  }
  if (queued_bytes_ >= kScanReadBytes) co_return co_await copy_queued_versions();
  co_return Status();
}

Task<Status> Compactor::finish_outputs() {
  CO_RETURN_IF_ERROR(co_await copy_queued_versions());
  CO_RETURN_IF_ERROR(co_await sink_.finish());
  for (const auto& [group, segments] : sink_.get_segments()) {
    for (const auto& segment : segments) segment->info.set_min_source_epoch(min_source_epoch_);
  }
  co_return Status();
}

// The region of a trimmed write can have far more runs than its live part.
Task<> Compactor::add_trimmed_write(std::string_view sort_key, const QueuedVersion& version,
                                    ChunkAssembler& assembler) {
  const ObjectRangeTombstones no_range_tombstones;
  ChunkOverlay overlay(sort_key, no_range_tombstones, kMaxEpoch,
                       *decode_region(version.live_region));
  overlay.add_versions({&version.entry, 1});
  while (const VisiblePart* const part = overlay.run_step()) {
    if (!part->runs.empty()) assembler.add_part(*part);
    if (slicer_.add_cost(overlay.get_step_cost())) co_await slicer_.start_next_slice();
  }
}

// The live parts are disjoint from every other live part of their view, so they can all take the
// highest of their order keys.
Task<Result<Buffer>> Compactor::assemble_records(std::span<Output> outputs) {
  ChunkAssembler assembler;
  std::vector<AssembledRecord> records;
  VisiblePart part;
  for (Output& output : outputs) {
    if (output.is_verbatim()) continue;
    const QueuedVersion& first = output.versions.front();
    Record& record = output.record = {
        .kind = first.entry.kind, .order = first.entry.order, .region = first.live_region};
    if (record.kind != RecordKind::kWrite) continue;
    std::vector<Run> pieces;
    const Entry* compressed_entry = nullptr;
    for (const auto& [entry, live_region] : output.versions) {
      std::ignore = decode_region(live_region.empty() ? entry.region : live_region, part.runs);
      pieces.insert(pieces.end(), part.runs.begin(), part.runs.end());
      record.order = std::max(record.order, entry.order);
      if (compressed_entry == nullptr && !entry.block_table.empty()) compressed_entry = &entry;
    }
    const RunList runs = unite_runs(std::move(pieces));
    record.region = copy_to_arena(encode_region(runs));
    records.push_back({&record, count_bytes(runs)});
    if (compressed_entry != nullptr) records.back().layout = choose_layout(*compressed_entry, runs);
    assembler.begin_region(runs);
    for (const QueuedVersion& version : output.versions) {
      if (version.live_region.empty()) {
        part.entry = &version.entry;
        std::ignore = decode_region(version.entry.region, part.entry_runs);
        part.runs = part.entry_runs;
        assembler.add_part(part);
      } else {
        co_await add_trimmed_write(output.sort_key, version, assembler);
      }
      if (slicer_.add_cost(WorkSlicer::kEntryCost + version.entry.get_decoded_bytes())) {
        co_await slicer_.start_next_slice();
      }
    }
  }
  const Buffer payloads = Buffer::allocate(assembler.get_output_bytes());
  CO_RETURN_IF_ERROR(co_await assembler.read_data(reader_, payloads.data(), pattern_));
  for (char* data = payloads.data(); const auto& [record, byte_count, layout] : records) {
    record->payload = {data, byte_count};
    if (const auto compressed =
            layout ? compress_payload(record->payload, *layout, context_.runtime.get_buffer_pool())
                   : std::nullopt) {
      record->payload = {data, write_bytes(data, compressed->payload.view())};
      record->block_table = copy_to_arena(compressed->block_table);
      context_.count_event("storage_recompressed_records_total");
    }
    data += byte_count;
    if (layout && slicer_.add_cost(byte_count)) co_await slicer_.start_next_slice();
  }
  co_return payloads;
}

Task<Result<BufferList>> Compactor::read_records(std::span<Output> outputs) {
  const Result<Buffer> assembled_payloads = co_await assemble_records(outputs);
  CO_RETURN_IF_ERROR(assembled_payloads);
  std::vector<Entry> entries;
  entries.reserve(outputs.size());
  for (const Output& output : outputs) {
    if (output.is_verbatim()) entries.push_back(output.versions.front().entry);
  }
  Result<BufferList> payloads = co_await read_stored_payloads(reader_, entries, pattern_);
  CO_RETURN_IF_ERROR(payloads);
  for (size_t index = 0; Output & output : outputs) {
    if (!output.is_verbatim()) continue;
    output.record = entries[index].make_record((*payloads)[index].view());
    ++index;
  }
  payloads->push_back(*assembled_payloads);
  co_return payloads;
}

// A read does not tell whose record failed, so each replica's records are read again separately.
Task<> Compactor::flag_damaged_replicas(std::span<Output> outputs) {
  for (const auto& [group, generation] : generations_) {
    const Result<BufferList> payloads =
        co_await read_records(std::ranges::equal_range(outputs, group, {}, &Output::group));
    table_.check_for_damage({container_, group}, generation, payloads.status());
  }
}

// Leaves `output` verbatim: either the expanded record, which points into `buffers`, or the
// fragment.
Task<> Compactor::expand_output(Output& output, BufferList& buffers) {
  auto& [entry, live_region] = output.versions.front();
  const VisiblePart part{.entry = &entry, .runs = *decode_region(std::exchange(live_region, {}))};
  if (!expansion_status_.is_ok()) co_return;
  const Result<Entry> expanded = co_await expand_entry(
      reader_, {peers_, output.sort_key, output.view}, entry, {&part, 1}, pattern_, buffers);
  if (expanded.is_ok()) {
    context_.count_event("storage_expanded_records_total");
    entry = *expanded;
  } else if (expansion_status_.is_ok()) {
    expansion_status_ = expanded.status();
  }
}

Task<Status> Compactor::copy_outputs(std::span<Output> outputs) {
  BufferList expanded_buffers;
  std::vector<Task<>> expansions;
  for (Output& output : outputs) {
    if (!output.is_verbatim() && output.versions.front().entry.is_coded())
      expansions.push_back(expand_output(output, expanded_buffers));
  }
  co_await wait_for_all(std::move(expansions));
  const Result<BufferList> payloads = co_await read_records(outputs);
  if (!payloads.is_ok()) {
    co_await flag_damaged_replicas(outputs);
    co_return payloads.status();
  }
  for (Output& output : outputs) {
    sink_.add_record(output.group, output.sort_key, output.record);
    if (!output.is_verbatim()) {
      context_.count_event(output.versions.size() > 1 ? "storage_merged_chunks_total"
                                                      : "storage_trimmed_records_total");
    }
    if (sink_.should_wait()) CO_RETURN_IF_ERROR(co_await sink_.wait_for_capacity());
    if (slicer_.add_cost(WorkSlicer::kEntryCost + output.record.payload.size())) {
      co_await slicer_.start_next_slice();
    }
    output.versions.clear();
    if (output.versions.capacity() > 1) output.versions.shrink_to_fit();
  }
  co_return Status();
}

// One key can queue a whole chunk for each retained epoch, which may not fit into memory at once.
Task<Status> Compactor::copy_queued_versions() {
  for (auto queue = std::span(outputs_).first(queued_count_); !queue.empty();) {
    size_t output_count = 0;
    for (size_t byte_count = 0; output_count < queue.size() && byte_count < kScanReadBytes;) {
      byte_count += queue[output_count++].memory_bytes;
    }
    CO_RETURN_IF_ERROR(co_await copy_outputs(queue.first(output_count)));
    queue = queue.subspan(output_count);
  }
  queued_count_ = queued_bytes_ = 0;
  arena_.release();
  co_return Status();
}

}  // namespace epochstore::storage
