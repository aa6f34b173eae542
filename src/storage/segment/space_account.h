#pragma once

#include <algorithm>
#include <list>

#include "common/error.h"
#include "runtime/disk/disk_queue.h"
#include "storage/store_options.h"

namespace epochstore::storage {

// The disk space of one store: what its files take, and what is left for new ones.
class SpaceAccount {
 public:
  // The blocks that an open file has allocated beyond its data. They count as free, so the file
  // must release them when `on_shortage` runs. That callback must not destroy a Preallocation.
  class Preallocation {
   public:
    Preallocation(SpaceAccount& account, Callback<> on_shortage)
        : account_(account),
          on_shortage_(std::move(on_shortage)),
          position_(account.preallocations_.insert(account.preallocations_.end(), this)) {}
    Preallocation(const Preallocation&) = delete;
    Preallocation& operator=(const Preallocation&) = delete;
    ~Preallocation() {
      set_bytes(0);
      account_.preallocations_.erase(position_);
    }

    void set_bytes(uint64_t byte_count) {
      account_.preallocated_bytes_ += byte_count - std::exchange(byte_count_, byte_count);
    }

   private:
    friend class SpaceAccount;

    SpaceAccount& account_;
    Callback<> on_shortage_;
    const std::list<Preallocation*>::iterator position_;
    uint64_t byte_count_ = 0;
  };

  SpaceAccount(Disk& disk, const StoreOptions& options) : disk_(disk), options_(options) {}

  // A file counts from the moment at which it takes bytes, even if they are still buffered.
  void record_resize(uint64_t old_bytes, uint64_t new_bytes) {
    EPOCHSTORE_CHECK(old_bytes <= used_bytes_);
    used_bytes_ += new_bytes - old_bytes;
    if (new_bytes > old_bytes) reclaim_preallocations();
  }
  void record_release(uint64_t byte_count) { record_resize(byte_count, 0); }
  // Counts the indexes and index copies that admitted records will need.
  void record_planned_bytes(uint64_t old_bytes, uint64_t new_bytes) {
    planned_bytes_ += new_bytes - old_bytes;
  }
  void add_buffered_bytes(IoClass io_class, size_t byte_count) {
    buffered_bytes_ += byte_count;
    if (io_class == IoClass::kWrite) buffered_batch_bytes_ += byte_count;
  }
  void remove_buffered_bytes(IoClass io_class, size_t byte_count) {
    EPOCHSTORE_CHECK(byte_count <= buffered_bytes_);
    buffered_bytes_ -= byte_count;
    if (io_class != IoClass::kWrite) return;
    buffered_batch_bytes_ -= byte_count;
    drained_bytes_ += byte_count;
  }
  // Other programs can fill the file system too.
  Task<> measure_file_system() {
    const Result<DiskSpace> space = co_await disk_.get_space();
    if (!space.is_ok()) co_return;
    file_system_bytes_ = space->available_bytes + preallocated_bytes_ +
                         subtract_saturating(used_bytes_, buffered_bytes_);
    max_capacity_bytes_ = std::max(max_capacity_bytes_, get_capacity_bytes());
    reclaim_preallocations();
  }

  uint64_t get_used_bytes() const { return used_bytes_; }
  uint64_t get_planned_bytes() const { return planned_bytes_; }
  // These two cover pending batches only. Transfers and compactions bound their own buffers, and
  // DiskQueue gives them their share of the disk, so they must not use up the writers' credit.
  size_t get_buffered_bytes() const { return buffered_batch_bytes_; }
  uint64_t get_drained_bytes() const { return drained_bytes_; }
  // The file system's free space plus the used and preallocated bytes, when it was last measured.
  uint64_t get_file_system_bytes() const { return file_system_bytes_; }
  uint64_t get_capacity_bytes() const {
    return options_.capacity_bytes == 0 ? file_system_bytes_
                                        : std::min(options_.capacity_bytes, file_system_bytes_);
  }
  // The largest capacity that was measured.
  uint64_t get_max_capacity_bytes() const { return max_capacity_bytes_; }
  uint64_t get_free_bytes() const { return subtract_saturating(get_capacity_bytes(), used_bytes_); }
  // The reserve lets deletions, aggregation and the manifest proceed on a full disk.
  uint64_t get_reserve_bytes() const {
    constexpr uint64_t kMinReserveBytes = 16 * kDiskBlockBytes;
    return std::max(kMinReserveBytes,
                    std::min(get_capacity_bytes() / 8, 2 * options_.segment_bytes));
  }
  // The free bytes that are not planned, and the capacity, each without the reserve.
  uint64_t get_available_bytes() const {
    return subtract_saturating(get_free_bytes(), get_reserve_bytes() + planned_bytes_);
  }
  uint64_t get_usable_bytes() const {
    return subtract_saturating(get_capacity_bytes(), get_reserve_bytes());
  }
  // What the open files may preallocate in addition.
  uint64_t get_preallocatable_bytes() const {
    return subtract_saturating(get_available_bytes() / 16, preallocated_bytes_);
  }

 private:
  // The other half of the available bytes takes the writes until the files are truncated.
  void reclaim_preallocations() {
    if (preallocated_bytes_ <= get_available_bytes() / 2) return;
    for (Preallocation* const preallocation : preallocations_) {
      if (preallocation->byte_count_ != 0) preallocation->on_shortage_();
    }
  }

  Disk& disk_;
  const StoreOptions& options_;
  uint64_t used_bytes_ = 0;
  uint64_t planned_bytes_ = 0;
  std::list<Preallocation*> preallocations_;
  uint64_t preallocated_bytes_ = 0;  // Their sum.
  uint64_t file_system_bytes_ = 0;
  uint64_t max_capacity_bytes_ = 0;
  size_t buffered_bytes_ = 0;
  size_t buffered_batch_bytes_ = 0;
  uint64_t drained_bytes_ = 0;
};

}  // namespace epochstore::storage
