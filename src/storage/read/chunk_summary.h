#pragma once

#include "storage/api/read_store.h"
#include "storage/manifest/replica_reader.h"
#include "storage/read/chunk_overlay.h"
#include "storage/read/windowed_cursor.h"

namespace epochstore::storage {

void add_to_summary(std::string_view identity, std::string_view data, ViewSummary& summary);

// Adds coded records to a summary without their data: it digests each one's descriptor and visible
// runs, and verifies the replica's own fragment.
class DescriptorSummarizer {
 public:
  DescriptorSummarizer(const ReplicaReader& source, ViewSummary& summary)
      : source_(source), summary_(summary) {}

  // The result does not depend on how the runs of a record are divided among calls.
  void add_runs(std::string_view sort_key, const Entry& entry, const RunList& runs);
  // The entries of add_runs() stay valid until this call.
  Task<Status> verify_fragments();

 private:
  const ReplicaReader& source_;
  ViewSummary& summary_;
  const Entry* last_entry_ = nullptr;
  std::vector<Entry> entries_;
  Status status_;
};

// Reads what is visible of the chunk at `epoch`. The result depends on the visible bytes alone, and
// not on the records that hold them, except as View::compute_summary() says. `versions` are the
// last result of `cursor`, and are replaced by the chunk's later windows.
Task<Status> add_chunk_to_summary(const ReplicaReader& source, WorkSlicer& slicer,
                                  Semaphore& large_summaries, WindowedCursor& cursor,
                                  KeyVersions& versions,
                                  const ObjectRangeTombstones& object_versions, EpochNumber epoch,
                                  ViewSummary& summary);

}  // namespace epochstore::storage
