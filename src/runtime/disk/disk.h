#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/buffer.h"
#include "common/task.h"
#include "epochstore/status.h"

namespace epochstore {

struct FileInfo {
  std::string name;
  uint64_t size = 0;
};

struct FileRange {
  uint64_t offset = 0;
  uint64_t size = 0;
};

struct DiskSpace {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;
  bool is_read_only = false;
};

// A node's flat data directory. Files are addressed by name, and the implementation bounds the
// open descriptors. An operation starts when it is called, even if its Completion is dropped, and
// concurrent operations take effect in any order.
//
// A crash may drop or tear any block written since the last sync_file(), and may undo any
// creation, rename or removal since the last sync_directory(). After a failed sync_file() the
// unsynced blocks are undefined, whatever a later call returns.
class Disk {
 public:
  virtual ~Disk() = default;

  // Creates an empty file, replacing any of that name.
  virtual Completion<Status> create_file(const std::string& name) = 0;
  // Writes the concatenation of up to 1,024 buffers. `offset` and the size and address of each are
  // multiples of kDiskBlockBytes.
  virtual Completion<Status> write_file(const std::string& name, uint64_t offset,
                                        BufferList data) = 0;
  // Needs no alignment. Returns fewer than `size` bytes only at the end of the file, and kNotFound
  // for a missing file.
  virtual Completion<Result<Buffer>> read_file(const std::string& name, uint64_t offset,
                                               size_t size) = 0;
  // Makes the writes durable that completed before this call. Fails with kNotFound if another
  // program has removed or replaced the file.
  virtual Completion<Status> sync_file(const std::string& name) = 0;
  // Extends a shorter file with allocated zero blocks. It never removes or changes a byte, so it
  // may run concurrently with writes. Fails where the file system cannot allocate.
  virtual Completion<Status> allocate_file(const std::string& name, uint64_t size) = 0;
  // Sets the size, which discards the bytes beyond it, those of concurrent writes included.
  virtual Completion<Status> resize_file(const std::string& name, uint64_t size) = 0;
  // Deallocates `holes`, which are aligned to kDiskBlockBytes and then read as zeros. The file
  // keeps its size. It counts as a write for crashes, and fails where the file system has no holes.
  virtual Completion<Status> punch_holes(const std::string& name, std::vector<FileRange> holes) = 0;
  // Atomically replaces `target`.
  virtual Completion<Status> rename_file(const std::string& source, const std::string& target) = 0;
  virtual Completion<Status> remove_file(const std::string& name) = 0;
  // The first success also makes the files durable that another program has put there.
  virtual Completion<Status> sync_directory() = 0;
  // Makes the next operation look up `name` again, as it would after a restart.
  virtual void close_file(const std::string& name) = 0;
  // Sorted by name.
  virtual Completion<Result<std::vector<FileInfo>>> list_files() = 0;
  virtual Completion<Result<DiskSpace>> get_space() = 0;
};

}  // namespace epochstore
