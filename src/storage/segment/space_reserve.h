#pragma once

#include <cstdint>

#include "common/task.h"
#include "protocol/data/batch.h"
#include "storage/segment/space_account.h"

namespace epochstore::storage {

// What a write is for, in ascending order of the share of the reserve that it may use.
enum class SpaceUse : uint8_t {
  kData,            // None.
  kCatchUp,         // A quarter: a replica frees its old versions only after it has caught up.
  kKeyDeletion,     // Half, which leaves enough for the compaction that frees the values.
  kObjectDeletion,  // All that the file system has, whatever the store's capacity.
};

SpaceUse classify_record(const Record& record);
// The lowest of its records.
SpaceUse classify_batch(const BatchView& batch);
// Whether it writes elements, a value or an attribute, or creates an object.
bool has_user_data(const BatchView& batch);

// Admits the writes that free space to a full store. Another program can fill the file system, so
// the store also keeps a preallocated file, which it removes when such a write needs the blocks.
class SpaceReserve {
 public:
  static constexpr const char* kFileName = "RESERVE";

  SpaceReserve(Runtime& runtime, Disk& disk, const StoreOptions& options, SpaceAccount& space)
      : runtime_(runtime), disk_(disk), file_bytes_(options.reserve_file_bytes), space_(space) {}

  bool admit_write(uint64_t byte_count, SpaceUse use);
  // For an index copy whose space is planned. Its segment can be that of a catch-up.
  bool admit_planned_write(uint64_t byte_count) const {
    return has_space(byte_count, SpaceUse::kCatchUp);
  }
  // False if that would take the blocks of the released file, which the deletion needs.
  bool can_preallocate(uint64_t byte_count) const;
  // Whether three quarters of the file's blocks would be left after a write of `byte_count`.
  bool leaves_space_for_deletion(uint64_t byte_count) const;
  bool has_file() const {
    return file_state_ == FileState::kPresent || file_state_ == FileState::kRemoving;
  }
  // Starts to remove the file, if it exists.
  void release_file();
  // Waits until the blocks that admit_write() counted on are free.
  Task<> wait_for_release();
  // Creates the file if it is missing and the store is not full. One call at a time.
  Task<> restore_file();

 private:
  enum class FileState : uint8_t { kUnknown, kMissing, kPresent, kRemoving };

  bool has_space(uint64_t byte_count, SpaceUse use) const;
  Task<> remove_file();

  Runtime& runtime_;
  Disk& disk_;
  const uint64_t file_bytes_;
  SpaceAccount& space_;
  FileState file_state_ = FileState::kUnknown;
  Notifier on_removal_;
  TaskScope tasks_;
};

}  // namespace epochstore::storage
