#pragma once

#include <array>
#include <deque>

#include "runtime/disk/disk.h"
#include "runtime/runtime.h"

namespace epochstore {

enum class IoClass : uint8_t {
  kRead,        // Of clients.
  kWrite,       // Of pending batches.
  kRepair,      // Restores redundancy or, on a full disk, space.
  kBackground,  // Aggregation and scrubbing.
};

// Shares a disk between the classes by weight. A device serves its requests about in order, so a
// class's share of the bandwidth is its share of the bytes in flight. The classes that were active
// recently divide the queue's depth, and each can always run one request, so none starves. The
// depth shrinks while the device is slow, because more requests then only wait longer. See
// journal/design/disk-queue.md.
class DiskQueue {
 public:
  DiskQueue(Runtime& runtime, Disk& disk, size_t max_depth_bytes)
      : runtime_(runtime), disk_(disk), max_depth_bytes_(max_depth_bytes) {}

  // As in Disk, except that a cancelled operation may not start.
  Task<Result<Buffer>> read_file(IoClass io_class, std::string name, uint64_t offset, size_t size);
  Task<Status> write_file(IoClass io_class, std::string name, uint64_t offset, BufferList data);

 private:
  static constexpr size_t kMaxDepthRatio = 4;  // Of the largest depth to the smallest.

  // Counts a request as running until its destruction.
  class Permit {
   public:
    Permit(DiskQueue& queue, size_t class_index, size_t cost);
    Permit(Permit&& other) noexcept;
    Permit& operator=(Permit&&) = delete;
    ~Permit();

   private:
    DiskQueue* queue_;
    size_t class_index_;
    size_t cost_;
    Time start_time_;
  };
  struct Waiter {
    size_t cost = 0;
    Callback<Permit> on_permit;
  };
  struct ClassState {
    size_t running_cost = 0;
    Time last_completion_time = Time::min();
    std::deque<Waiter> waiters;  // The memory budgets of the callers bound it.
  };

  Completion<Permit> acquire_permit(IoClass io_class, size_t byte_count);
  bool can_start(size_t class_index, size_t cost) const;
  void adjust_depth(size_t cost, Duration latency);
  void start_waiters();

  Runtime& runtime_;
  Disk& disk_;
  const size_t max_depth_bytes_;
  size_t depth_bytes_ = max_depth_bytes_ / kMaxDepthRatio;
  std::array<ClassState, 4> classes_;
  std::unique_ptr<Timer> start_timer_;
};

}  // namespace epochstore
