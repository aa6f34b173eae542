#include "storage/salvage/stored_key.h"

#include <algorithm>

namespace epochstore::storage {
namespace {

// The merger holds one part of each member's stream.
constexpr uint64_t kMaxStoredKeyBytes = uint64_t{16} << 20;

// The merger rewrites an object's range tombstones so that they apply only to earlier epochs.
bool is_erasable_in_own_epoch(const Entry& entry, const ObjectRangeTombstones& object_versions) {
  const auto boxes = object_versions.get_boxes(entry.order.epoch);
  const auto erasures = object_versions.get_sender_range_tombstones(entry.order);
  return (!boxes.empty() && boxes.front()->order > entry.order) ||
         (!erasures.empty() && erasures.front().order > entry.order);
}

// Gives `entry` an inline payload, which points into the result.
Task<Result<Buffer>> load_payload(ReplicaReader& source, std::string_view sort_key,
                                  uint32_t target_slot, Entry& entry) {
  if (!entry.is_coded()) {
    const Result<BufferList> payloads =
        co_await read_stored_payloads(source.reader, {&entry, 1}, AccessPattern::kRepairScan);
    CO_RETURN_IF_ERROR(payloads);
    entry.inline_payload = payloads->front().view();
    co_return payloads->front();
  }
  const Result<Descriptor> descriptor = decode_descriptor(entry);
  CO_RETURN_IF_ERROR(descriptor);
  const uint32_t index = make_slot_rotation(sort_key, *descriptor).get_fragment_index(target_slot);
  RecordLoad load(source.peers, sort_key, entry, *descriptor, AccessPattern::kRepairScan);
  Result<Buffer> fragment = co_await load.load_fragment(index, /*requires_all_data=*/true);
  CO_RETURN_IF_ERROR(fragment);
  entry = make_fragment_entry(entry, *descriptor, index, fragment->view());
  co_return fragment;
}

}  // namespace

bool can_keep_key_coded(const KeyVersions& versions, const ObjectRangeTombstones& object_versions,
                        EpochNumber last_epoch) {
  const std::span<const Entry> entries = select_epochs(versions.entries, {1, last_epoch});
  uint64_t byte_count = 0;
  for (const Entry& entry : entries) {
    // Another copy can have the data whose loss this one has accepted.
    if (entry.kind == RecordKind::kLostRegion || entry.kind == RecordKind::kLostValue ||
        is_erasable_in_own_epoch(entry, object_versions)) {
      return false;
    }
    byte_count += entry.payload_bytes;
  }
  return !versions.get_key().empty() && byte_count <= kMaxStoredKeyBytes &&
         object_versions.get_losses().empty() && std::ranges::any_of(entries, &Entry::is_coded);
}

Task<bool> add_stored_key(ReplicaReader& source, const KeyVersions& versions,
                          EpochNumber last_epoch, uint32_t target_slot, TransferPartBuilder& part) {
  const std::span<const Entry> selected = select_epochs(versions.entries, {1, last_epoch});
  std::vector<Entry> entries(selected.begin(), selected.end());
  std::vector<Task<Result<Buffer>>> loads;
  loads.reserve(entries.size());
  for (Entry& entry : entries)
    loads.push_back(load_payload(source, versions.sort_key, target_slot, entry));
  const std::vector<Result<Buffer>> payloads = co_await wait_for_all(std::move(loads));
  if (!std::ranges::all_of(payloads, &Result<Buffer>::is_ok)) co_return false;
  for (const Entry& entry : entries) {
    part.add_record(versions.sort_key, entry.make_record(entry.inline_payload), std::nullopt,
                    RecordForm::kStored);
  }
  co_return true;
}

}  // namespace epochstore::storage
