#pragma once

#include <array>
#include <atomic>
#include <mutex>

#include "common/buffer.h"

namespace epochstore::client {

// In memory that an agent shares with all its processes. It starts as zeros.
struct HostBudgetCounters {
  static constexpr uint32_t kSlotCount = 65'536;

  void set_used_bytes(uint32_t slot, int64_t byte_count) {
    total_bytes += byte_count - slot_bytes[slot].exchange(byte_count);
  }

  std::atomic<int64_t> total_bytes;
  std::atomic<uint32_t> process_count;
  // Per process, so that the agent can subtract the bytes of one that has exited.
  std::array<std::atomic<int64_t>, kSlotCount> slot_bytes;
};

// One process's part in a write buffer budget that the processes of a host share. Thread-safe.
class HostBudget {
 public:
  // Bounds the address space that an agent maps per process.
  static constexpr size_t kMaxProcessBytes = size_t{64} << 30;

  // `detached_bytes` is the limit of a process that has never had an agent.
  HostBudget(size_t budget_bytes, size_t detached_bytes);

  // Records that this process buffers `used_bytes`, and returns whether it must wait.
  bool check_full(size_t used_bytes);
  // Returns the budget divided by the number of processes.
  size_t get_share_bytes() const;
  // A process may always use this much, so that a paused one cannot starve it, and may keep as much
  // free memory.
  size_t get_reserved_bytes() const;

  // The process buffers as little as possible until attach_counters() or detach_counters().
  void expect_counters();
  void attach_counters(Buffer mapping, uint32_t slot);
  // The process keeps its last share.
  void detach_counters();

 private:
  // These two need `mutex_`.
  HostBudgetCounters* get_counters() const;
  size_t compute_share_bytes() const;

  const size_t budget_bytes_;
  mutable std::mutex mutex_;
  size_t detached_bytes_;
  bool is_expecting_counters_ = false;
  Buffer mapping_;
  uint32_t slot_ = 0;
  size_t reported_bytes_ = 0;
};

}  // namespace epochstore::client
