#pragma once

#include <array>

#include "storage/segment/segment.h"

namespace epochstore::storage {

// Stores the manifest in two preallocated files, each a snapshot followed by a log of edits.
//
// Updates alternate between the files, and each update brings its file up to date: it appends the
// previous edit together with the new one, or replaces the contents by a snapshot. The files thus
// always hold the two most recent states, and a torn write or damage anywhere in one of them loses
// at most one update. An update costs one write and one sync, and needs no new space on a full
// disk.
class ManifestFile {
 public:
  explicit ManifestFile(StoreContext& context) : context_(context) {}

  // Returns a snapshot of the newest intact state, or an empty one.
  Task<Result<disk::Manifest>> load_manifest(const std::vector<FileInfo>& files);

  // If false, the next update must be a snapshot.
  bool can_append_edit(const disk::Manifest& edit) const;
  // One update at a time. `edit` has all changes since the previous update. A failure leaves the
  // previous state intact.
  Task<Status> append_edit(const disk::Manifest& edit);
  Task<Status> write_snapshot(disk::Manifest& snapshot, const disk::Manifest& edit);

 private:
  struct Log {
    uint64_t file_bytes = 0;
    uint64_t snapshot_bytes = 0;
    uint64_t end_offset = 0;  // 0 if the file needs a snapshot.
    uint64_t last_checksum = 0;
  };

  Task<Status> prepare_files(const std::vector<FileInfo>& files);
  Task<> reserve_space(size_t file_index, uint64_t byte_count);
  // Writes at the end of the next log.
  Task<Status> write_frame(const disk::Manifest& message);

  StoreContext& context_;
  std::array<Log, 2> logs_{};
  size_t next_file_index_ = 0;
  uint64_t sequence_ = 0;
  // The hash of the files at the start. After damage to both, an update can repeat an earlier
  // snapshot and its sequence; the edits that followed that one must not become valid again.
  uint64_t nonce_ = 0;
  disk::Manifest previous_edit_;  // What the next log lacks.
};

}  // namespace epochstore::storage
