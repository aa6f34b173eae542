#include "storage/coding/entry_converter.h"

#include "storage/coding/expansion.h"
#include "storage/read/chunk_overlay.h"
#include "storage/read/key_lookup.h"
#include "storage/read/visibility.h"

namespace epochstore::storage {
namespace {

void add_checksums(Entry& entry, BufferList& buffers) {
  const std::string checksums = compute_block_checksums(entry.block_table, entry.inline_payload);
  entry.checksums = buffers.emplace_back(Buffer::copy_from(checksums)).view();
}

// Since the export began, the replica can have expanded a record of `epoch`, and merged the result
// into a write with a higher order key.
bool may_be_merge_of(const Entry& write, EpochNumber epoch) {
  return !write.is_coded() && write.segment->info.batch_epoch() == 0 &&
         write.segment->get_min_source_epoch() <= epoch;
}

bool may_have_bytes_of(const Entry& version, const Entry& record) {
  if (version.kind != RecordKind::kWrite) return false;
  return version.order == record.order ||
         (version.order > record.order && may_be_merge_of(version, record.order.epoch));
}

}  // namespace

uint32_t EntryConverter::get_target_index(std::string_view sort_key,
                                          const Descriptor& descriptor) const {
  return make_slot_rotation(sort_key, descriptor).get_fragment_index(target_slot_);
}

uint32_t EntryConverter::get_converted_bytes(std::string_view sort_key, const Entry& entry) const {
  const std::optional<Descriptor> descriptor =
      entry.is_coded() ? Descriptor::decode(entry.descriptor) : std::nullopt;
  return descriptor ? descriptor->fragments[get_target_index(sort_key, *descriptor)].stored_bytes
                    : 0;
}

Task<Status> EntryConverter::convert_entries(EntryList& list, AccessPattern pattern) {
  std::erase_if(livenesses_, [&](const auto& entry) {
    return std::get<std::string>(entry.first) != list.sort_keys.front();
  });
  std::vector<size_t> indexes;
  std::vector<Entry> coded_entries;
  for (size_t index = 0; index < list.entries.size(); ++index) {
    if (!list.entries[index].is_coded()) continue;
    indexes.push_back(index);
    coded_entries.push_back(list.entries[index]);
  }
  const Result<BufferList> payloads =
      co_await read_stored_payloads(source_.reader, coded_entries, pattern);
  // After damage, each conversion reads its own payload, and replaces a damaged one from the peers.
  if (payloads.status().code() != ErrorCode::kCorruption) CO_RETURN_IF_ERROR(payloads);
  std::vector<Task<Result<bool>>> conversions;
  conversions.reserve(indexes.size());
  for (const size_t index : indexes) {
    const Buffer* const payload = payloads.is_ok() ? &(*payloads)[conversions.size()] : nullptr;
    conversions.push_back(convert_entry(list, index, payload, pattern));
  }
  std::vector<bool> is_kept(list.entries.size(), true);
  for (size_t position = 0;
       const Result<bool>& result : co_await wait_for_all(std::move(conversions))) {
    CO_RETURN_IF_ERROR(result);
    is_kept[indexes[position++]] = *result;
  }
  EntryList kept{.buffers = std::move(list.buffers)};
  for (size_t index = 0; index < is_kept.size(); ++index) {
    if (!is_kept[index]) continue;
    kept.entries.push_back(list.entries[index]);
    kept.sort_keys.push_back(std::move(list.sort_keys[index]));
  }
  list = std::move(kept);
  co_return Status();
}

Task<Result<bool>> EntryConverter::convert_entry(EntryList& list, size_t index,
                                                 const Buffer* payload, AccessPattern pattern) {
  Entry& entry = list.entries[index];
  const Result<Descriptor> descriptor = decode_descriptor(entry);
  CO_RETURN_IF_ERROR(descriptor);
  // An epoch has been released meanwhile. A load of each of its freed records would ask every
  // member, and wait for one that is down.
  if (has_omitted_entry_) {
    const Result<bool> is_live =
        co_await keep_live_bytes(list, index, pattern, /*should_expand=*/false);
    if (!is_live.is_ok() || !*is_live) co_return is_live;
  }
  const uint32_t target_index = get_target_index(list.sort_keys[index], *descriptor);
  Result<Buffer> fragment = Buffer();
  {
    // It releases its memory before keep_live_bytes() starts another load.
    RecordLoad load(source_.peers, list.sort_keys[index], entry, *descriptor, pattern);
    if (payload != nullptr) load.set_local_payload(*payload);
    fragment = co_await load.load_fragment(target_index, /*requires_all_data=*/is_full_copy_);
  }
  if (fragment.status().code() == ErrorCode::kCorruption) co_return fragment.status();
  if (!fragment.is_ok())
    co_return co_await keep_live_bytes(list, index, pattern, /*should_expand=*/true);
  entry = make_fragment_entry(entry, *descriptor, target_index,
                              list.buffers.emplace_back(*fragment).view());
  add_checksums(entry, list.buffers);
  co_return true;
}

// Searches the replica as it is now, since the view can be later than the export. The result can
// include bytes that a later write hides, but never lacks one that the view shows.
Task<Result<bool>> EntryConverter::keep_live_bytes(EntryList& list, size_t index,
                                                   AccessPattern pattern, bool should_expand) {
  Entry& entry = list.entries[index];
  const std::string& sort_key = list.sort_keys[index];
  CurrentVersions versions;
  std::deque<Entry> live_entries;
  std::vector<VisiblePart> parts;
  EpochNumber view = 0;
  {
    const Semaphore::Permit permit = co_await overlay_permits_.acquire_permit();
    if (slicer_.add_cost(WorkSlicer::kEntryCost)) co_await slicer_.start_next_slice();
    view = find_view_(entry.order.epoch);
    const Result<std::optional<bool>> is_live = co_await check_liveness(sort_key, entry, view);
    CO_RETURN_IF_ERROR(is_live);
    if (*is_live == true && !should_expand) co_return true;
    if (*is_live != false) {
      view = find_view_(entry.order.epoch);
      CO_RETURN_IF_ERROR(co_await load_versions(sort_key, {entry.order.epoch, view}, versions));
      parts = co_await find_live_parts(entry, versions, view, live_entries);
      versions.key.entries = std::vector<Entry>();
    }
  }
  if (!parts.empty() && !should_expand) co_return true;
  has_omitted_entry_ |= parts.empty();
  runtime_.get_metrics().increment(parts.empty() ? "storage_omitted_coded_records_total"
                                                 : "storage_expanded_transfer_records_total");
  if (parts.empty()) co_return false;
  const Result<Entry> expanded = co_await expand_entry(
      source_.reader, {source_.peers, sort_key, view}, entry, parts, pattern, list.buffers);
  CO_RETURN_IF_ERROR(expanded);
  entry = *expanded;
  add_checksums(entry, list.buffers);
  co_return true;
}

Task<Status> EntryConverter::load_versions(const std::string& sort_key, EpochRange epochs,
                                           CurrentVersions& versions) {
  const Replica& current = source_.table.get_replica(source_.id);
  if (current.generation != source_.replica.generation) {
    co_return make_error(ErrorCode::kConflict, "group {} was replaced during its transfer",
                         source_.id.group);
  }
  versions = {current.segments, {sort_key}, {sort_key.substr(0, kObjectPrefixBytes)}};
  for (KeyVersions* const key : {&versions.object, &versions.key}) {
    CO_RETURN_IF_ERROR(
        co_await find_versions(source_.reader, versions.segments, epochs, {&key, 1}, key->blocks));
  }
  const size_t entry_count = versions.segments.size() + versions.key.entries.size();
  if (slicer_.add_cost(entry_count * WorkSlicer::kEntryCost)) co_await slicer_.start_next_slice();
  co_return Status();
}

Task<Result<std::optional<bool>>> EntryConverter::check_liveness(const std::string& sort_key,
                                                                 const Entry& record,
                                                                 EpochNumber view) {
  if (record.kind != RecordKind::kWrite) co_return std::optional<bool>();
  const LivenessKey key(sort_key, record.order.epoch, view);
  if (!livenesses_.contains(key)) {
    CurrentVersions versions;
    CO_RETURN_IF_ERROR(co_await load_versions(sort_key, {record.order.epoch, view}, versions));
    Liveness liveness;
    const ObjectRangeTombstones tombstones(std::move(versions.object));
    const RunList runs = get_enclosing_runs(versions.key.entries);
    if (runs.empty()) co_return std::optional(false);
    ChunkOverlay overlay(sort_key, tombstones, view, runs);
    overlay.add_versions(versions.key.entries);
    while (const VisiblePart* const part = overlay.run_step()) {
      if (!part->runs.empty() && part->entry->kind == RecordKind::kWrite) {
        if (part->entry->order.epoch == record.order.epoch) {
          liveness.visible_orders.insert(part->entry->order);
        }
        liveness.has_merged_write |= may_be_merge_of(*part->entry, record.order.epoch);
      }
      if (slicer_.add_cost(overlay.get_step_cost())) co_await slicer_.start_next_slice();
    }
    livenesses_.emplace(key, std::move(liveness));
  }
  const Liveness& liveness = livenesses_.at(key);
  if (liveness.visible_orders.contains(record.order)) co_return std::optional(true);
  co_return liveness.has_merged_write ? std::nullopt : std::optional(false);
}

Task<std::vector<VisiblePart>> EntryConverter::find_live_parts(const Entry& record,
                                                               CurrentVersions& versions,
                                                               EpochNumber view,
                                                               std::deque<Entry>& entries) {
  std::vector<VisiblePart> parts;
  const ObjectRangeTombstones tombstones(versions.object);
  if (record.kind == RecordKind::kPut) {
    const Entry* const visible = find_visible_update(versions.key, tombstones, view);
    const RunList runs{{0, record.get_decoded_bytes()}};
    if (visible != nullptr && visible->order == record.order)
      parts.push_back({&entries.emplace_back(*visible), runs, runs});
    co_return parts;
  }
  RunList written_runs;
  if (!decode_region(record.region, written_runs)) co_return parts;
  ChunkOverlay overlay(versions.key.sort_key, tombstones, view, written_runs);
  overlay.add_versions(versions.key.entries);
  const Entry* last_entry = nullptr;
  while (const VisiblePart* const part = overlay.run_step()) {
    if (!part->runs.empty() && may_have_bytes_of(*part->entry, record)) {
      if (std::exchange(last_entry, part->entry) != part->entry) entries.push_back(*part->entry);
      parts.emplace_back(*part).entry = &entries.back();
    }
    if (slicer_.add_cost(overlay.get_step_cost())) co_await slicer_.start_next_slice();
  }
  co_return parts;
}

}  // namespace epochstore::storage
