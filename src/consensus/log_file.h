#pragma once

#include "common/task.h"
#include "consensus/log_options.h"
#include "consensus/log_state.h"
#include "runtime/disk/disk.h"

namespace epochstore::consensus {

struct LoadedLog {
  LogState state;
  // A frame that had been durable is unreadable, so `state` may be older than what the voter
  // acknowledged. Damage to the last frame looks like a torn write and is not reported, so a sole
  // voter's file ends with a frame that changes nothing.
  bool is_damaged = false;
  uint32_t version = 0;  // The highest of the frames.
};

// Returns the longest valid prefix of the log file, or the initial state if there is no file.
Task<Result<LoadedLog>> load_log(Disk& disk);

// Writes the log file: checksummed, block-aligned frames that each hold one LogRecord.
//
// A preallocated spare file receives each replacement, and the replaced file becomes the next
// spare. So a start and a compaction need no free block, even if another program takes every one.
class LogFile {
 public:
  // `options` outlives the object, and may change.
  LogFile(Disk& disk, const LogOptions& options);

  // Applies to later records. Returns false if the version is already that high.
  bool raise_version(uint32_t version);
  // Makes `record` durable. One with a snapshot atomically replaces the file, and must come first.
  // `snapshot_state` is that snapshot's `state`, which is not copied as a whole.
  // One call at a time. After kNoSpace, the next record must have a snapshot.
  Task<Status> write_record(wire::LogRecord record, BufferList snapshot_state);
  // What the commands of the next snapshot may still add to later ones.
  void set_pending_bytes(uint64_t byte_count) { pending_bytes_ = byte_count; }
  // The preallocated bytes that remain if all records so far have had their largest effect.
  uint64_t get_free_bytes() const;
  bool is_drive_full() const { return is_drive_full_; }

 private:
  struct FileSizes {
    uint64_t allocated_bytes = 0;
    uint64_t nonzero_bytes = 0;  // All later bytes are zeros.
  };

  // Also completes an exchange that a crash or an error has interrupted.
  Task<Status> find_files();
  Task<Status> replace_file(wire::LogRecord record, BufferList snapshot_state);
  Task<Status> exchange_files();
  Task<Status> append_record(wire::LogRecord record);
  // Extends both files, since they exchange roles. Fails only if the spare file cannot be created.
  Task<Status> allocate_reserves();
  // Returns false if the drive is full.
  Task<bool> allocate_reserve(std::string name, FileSizes& file);
  uint64_t get_capacity_bytes() const;
  // An upper bound of the next replacement.
  uint64_t get_required_bytes() const;

  Disk& disk_;
  const LogOptions& options_;
  uint32_t version_;
  bool has_found_files_ = false;
  bool is_drive_full_ = false;        // The last allocation of the reserves failed.
  std::optional<FileSizes> current_;  // Empty if the file does not exist.
  std::optional<FileSizes> spare_;
  uint64_t end_offset_ = 0;
  uint64_t padded_bytes_ = 0;  // The current file has been written up to this offset.
  uint64_t first_frame_bytes_ = 0;
  uint64_t appended_bytes_ = 0;  // Of the current file's later records, without frames and padding.
  uint64_t pending_bytes_ = 0;
  uint64_t reserve_bytes_ = 0;  // By which each file should exceed get_required_bytes().
};

}  // namespace epochstore::consensus
