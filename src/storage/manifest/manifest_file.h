#pragma once

#include <array>

#include "storage/segment/segment.h"

namespace epochstore::storage {

// Stores the manifest in two preallocated files, each a snapshot followed by a log of edits.
//
// Each update is written and synced to one file and then to the other. A torn write therefore
// leaves one file intact, and damage to one file loses no update that has completed. Nor does
// damage to different bytes of both, unless each has a damaged frame header. An update needs no new
// space on a full disk.
class ManifestFile {
 public:
  explicit ManifestFile(StoreContext& context);

  // Returns a snapshot of the newest intact state, or an empty one.
  Task<Result<disk::Manifest>> load_manifest(const std::vector<FileInfo>& files);

  // Applies to later updates. Returns false if the version is already that high.
  bool raise_version(uint32_t version);

  // If false, the next update must be a snapshot.
  bool can_append_edit(const disk::Manifest& edit) const;
  // One update at a time. `edit` has all changes since the previous update. After a failure, a
  // restart finds the previous state or the new one.
  Task<Status> append_edit(const disk::Manifest& edit);
  Task<Status> write_snapshot(disk::Manifest& snapshot);
  // Whether the last snapshot that was attempted has outgrown the preallocation, and its further
  // growth would take the blocks that a deletion needs.
  bool is_full() const;
  // Reads both files back, between updates. If one is damaged or missing, returns false and
  // requires a snapshot, which repairs it.
  Task<bool> verify_files();

  // Whether the disk can read either file, which distinguishes a bad sector from a failed disk.
  static Task<bool> can_read_any_file(Disk& disk);

 private:
  struct Log {
    uint64_t file_bytes = 0;
    uint64_t snapshot_bytes = 0;
    uint64_t end_offset = 0;  // 0 if the file needs a snapshot.
    uint64_t last_checksum = 0;
    bool needs_new_file = false;  // The file is missing or unreadable.

    bool has_preallocation() const { return file_bytes >= snapshot_bytes + snapshot_bytes / 2; }
  };

  Task<Status> prepare_files(const std::vector<FileInfo>& files);
  Task<Status> replace_file(size_t file_index, uint64_t byte_count);
  Task<> reserve_space(size_t file_index, uint64_t byte_count);
  // Writes at the end of the next log.
  Task<Status> write_frame(const disk::Manifest& message);

  StoreContext& context_;
  uint32_t version_;
  std::array<Log, 2> logs_{};
  size_t next_file_index_ = 0;  // If only one file is intact, the other one.
  uint64_t sequence_ = 0;
  // The hash of the files at the start. After damage to both, an update can repeat an earlier
  // snapshot and its sequence; the edits that followed that one must not become valid again.
  uint64_t nonce_ = 0;
};

}  // namespace epochstore::storage
