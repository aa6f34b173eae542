#pragma once

#include <map>
#include <optional>

#include "common/task.h"
#include "runtime/runtime.h"
#include "storage/segment/released_file.h"
#include "storage/segment/space_account.h"

namespace epochstore::storage {

// Keeps the files of freed segments of batches while their container is being written, so that its
// next segments overwrite them. Deleting a file and allocating another takes about as much of the
// disk's time as writing it (journal/design/spare-space.md).
//
// The n-th segment of an epoch takes the file of an earlier epoch's n-th segment, which usually has
// the right size. A file stays in its container and only moves to higher epochs, so the scan after
// a crash rejects every stale batch in it by the batch's epoch. Spare files count as used space.
class SparePool {
 public:
  // `on_release` deletes a file.
  SparePool(Runtime& runtime, Disk& disk, const StoreOptions& options, SpaceAccount& space,
            Callback<ReleasedFile>& on_release)
      : runtime_(runtime), disk_(disk), options_(options), space_(space), on_release_(on_release) {}

  // Called for each disk write of a segment of batches, with the segment's size so far.
  void record_write(ContainerId container, uint64_t segment_bytes);
  // Returns whether the pool took `file`. If not, the caller deletes it.
  Task<bool> add_file(const ReleasedFile& file);
  // Returns a file for the segment at `position`. It still counts as used space.
  std::optional<ReleasedFile> take_file(const SegmentPosition& position);
  bool is_empty() const { return file_count_ == 0; }

 private:
  struct SpareFile {
    EpochNumber epoch = 0;  // Of its batches.
    ReleasedFile file;
  };
  struct Container {
    Time last_write_time;
    std::map<uint32_t /*index in its epoch*/, SpareFile> files;
  };

  bool is_large_enough(uint64_t segment_bytes) const;
  bool has_free_space() const;
  bool needs_file(const SegmentPosition& position) const;
  Task<> release_unneeded_files();

  Runtime& runtime_;
  Disk& disk_;
  const StoreOptions& options_;
  SpaceAccount& space_;
  Callback<ReleasedFile>& on_release_;
  std::map<ContainerId, Container> containers_;  // Those that were written recently.
  size_t file_count_ = 0;
  bool is_polling_ = false;
  TaskScope tasks_;
};

}  // namespace epochstore::storage
