#include "server/snapshot_recorder.h"

#include "server/record_keys.h"

namespace epochstore::server {

void SnapshotRecorder::record_snapshots(const wire::ContainerDirective& container) {
  if (!container.has_named_snapshots() && container.snapshot_changes().empty()) return;
  const uint64_t id = container.container();
  SnapshotList& list = incomplete_lists_[id];
  if (container.has_named_snapshots()) {
    if (!container.has_earlier_snapshots()) list = {};
    list.add_snapshots(container.named_snapshots());
  } else if (!container.has_later_snapshots()) {
    wire::PinList stored;
    load_message(store_, make_key(kSnapshotsPrefix, id), stored);
    list.add_snapshots(stored);
  }
  for (const wire::SnapshotChange& change : container.snapshot_changes()) list.apply_change(change);
  if (container.has_later_snapshots()) return;
  store_.set_metadata(make_key(kSnapshotsPrefix, id), list.encode_list().SerializeAsString());
  store_.set_metadata(make_key(kSnapshotChangesPrefix, id), {});
  incomplete_lists_.erase(id);
}

void SnapshotRecorder::record_outdated_list(const wire::ContainerDirective& container,
                                            uint64_t previous_revision, uint64_t revision) {
  const std::string key = make_key(kSnapshotChangesPrefix, container.container());
  wire::ContainerDirective stored;
  if (!load_message(store_, key, stored)) stored.set_snapshots_revision(previous_revision);
  for (const wire::SnapshotChange& change : container.snapshot_changes()) {
    (*stored.add_snapshot_changes() = change).set_revision(revision);
  }
  store_.set_metadata(key, stored.SerializeAsString());
}

void SnapshotRecorder::erase_container(uint64_t container) {
  incomplete_lists_.erase(container);
  store_.set_metadata(make_key(kSnapshotsPrefix, container), {});
  store_.set_metadata(make_key(kSnapshotChangesPrefix, container), {});
}

uint32_t SnapshotRecorder::load_page(uint32_t first_index,
                                     wire::ContainerDirective& container) const {
  if (wire::ContainerDirective changes;
      first_index == 0 &&
      load_message(store_, make_key(kSnapshotChangesPrefix, container.container()), changes)) {
    container.MergeFrom(changes);
  }
  wire::PinList list;
  load_message(store_, make_key(kSnapshotsPrefix, container.container()), list);
  size_t byte_count = 0;
  for (uint32_t index = first_index; std::cmp_less(index, list.pins_size()); ++index) {
    if (byte_count >= kInventoryPageBytes) return index;
    const wire::PinInfo& snapshot = list.pins(static_cast<int>(index));
    byte_count += snapshot.ByteSizeLong();
    *container.mutable_named_snapshots()->add_pins() = snapshot;
  }
  return 0;
}

}  // namespace epochstore::server
