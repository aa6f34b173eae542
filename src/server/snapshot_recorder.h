#pragma once

#include <map>

#include "protocol/snapshot_list.h"
#include "storage/api/metadata_store.h"

namespace epochstore::server {

// Keeps the named snapshots in a server's record. A session begins with each whole list, in pages,
// and the stored one changes only with the last page. Single changes can arrive at any time.
class SnapshotRecorder {
 public:
  explicit SnapshotRecorder(storage::MetadataStore& store) : store_(store) {}

  void record_snapshots(const wire::ContainerDirective& container);
  // For a directive after which pages are still due: stores its changes beside the list. The
  // numbers are those of the record before the directive, and of the directive.
  void record_outdated_list(const wire::ContainerDirective& container, uint64_t previous_revision,
                            uint64_t revision);
  void erase_container(uint64_t container);

  // Returns the index of the first snapshot that does not fit in the page, or 0.
  uint32_t load_page(uint32_t first_index, wire::ContainerDirective& container) const;

 private:
  storage::MetadataStore& store_;
  std::map<uint64_t, SnapshotList> incomplete_lists_;  // By container.
};

}  // namespace epochstore::server
