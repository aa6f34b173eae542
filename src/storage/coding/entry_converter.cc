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

// Since the export began, the replica can have expanded `record`, and merged the result into a
// write with a higher order key.
bool may_have_bytes_of(const Entry& version, const Entry& record) {
  if (version.kind != RecordKind::kWrite) return false;
  return version.order == record.order ||
         (version.order > record.order && !version.is_coded() &&
          version.segment->info.batch_epoch() == 0 &&
          version.segment->get_min_source_epoch() <= record.order.epoch);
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
  const EpochNumber view = find_view_(entry.order.epoch);
  const Replica current = source_.table.get_replica(source_.id);
  if (current.generation != source_.replica.generation) {
    co_return make_error(ErrorCode::kConflict, "group {} was replaced during its transfer",
                         source_.id.group);
  }
  KeyVersions object_key{sort_key.substr(0, kObjectPrefixBytes)};
  KeyVersions versions{sort_key};
  for (KeyVersions* const key : {&object_key, &versions}) {
    CO_RETURN_IF_ERROR(co_await find_versions(source_.reader, current.segments,
                                              {entry.order.epoch, view}, {&key, 1}, key->blocks));
  }
  const std::vector<VisiblePart> parts =
      co_await find_live_parts(entry, versions, ObjectRangeTombstones(std::move(object_key)), view);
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

Task<std::vector<VisiblePart>> EntryConverter::find_live_parts(
    const Entry& record, const KeyVersions& versions, ObjectRangeTombstones object_versions,
    EpochNumber view) {
  std::vector<VisiblePart> parts;
  if (record.kind == RecordKind::kPut) {
    const Entry* const visible = find_visible_update(versions, object_versions, view);
    const RunList runs{{0, record.get_decoded_bytes()}};
    if (visible != nullptr && visible->order == record.order)
      parts.push_back({visible, runs, runs});
    co_return parts;
  }
  RunList written_runs;
  if (!decode_region(record.region, written_runs)) co_return parts;
  ChunkOverlay overlay(versions.sort_key, object_versions, view, written_runs);
  overlay.add_versions(versions.entries);
  while (const VisiblePart* const part = overlay.run_step()) {
    if (!part->runs.empty() && may_have_bytes_of(*part->entry, record)) parts.push_back(*part);
    if (slicer_.add_cost(overlay.get_step_cost())) co_await slicer_.start_next_slice();
  }
  co_return parts;
}

}  // namespace epochstore::storage
