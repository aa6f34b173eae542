#pragma once

#include "common/task.h"
#include "consensus/log_state.h"
#include "runtime/disk/disk.h"

namespace epochstore::consensus {

struct LoadedLog {
  LogState state;
  // A frame that had been durable is unreadable, so `state` may be older than what the voter
  // acknowledged. Damage to the last frame looks like a torn write and is not reported.
  bool is_damaged = false;
};

// Returns the longest valid prefix of the log file, or the initial state if there is no file.
Task<Result<LoadedLog>> load_log(Disk& disk);

// Writes the log file: checksummed, block-aligned frames that each hold one LogRecord.
class LogFile {
 public:
  explicit LogFile(Disk& disk) : disk_(disk) {}

  // Makes `record` durable. One with a snapshot atomically replaces the file, and must come first.
  // One call at a time.
  Task<Status> write_record(wire::LogRecord record);

 private:
  Disk& disk_;
  uint64_t end_offset_ = 0;
  uint64_t file_size_ = 0;
};

}  // namespace epochstore::consensus
