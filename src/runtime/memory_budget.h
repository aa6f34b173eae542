#pragma once

#include <memory>
#include <utility>

#include "runtime/runtime.h"

namespace epochstore {

// The memory that all queues and buffers of a node share (journal/design/memory-budget.md). A
// charge always succeeds: a queue asks can_admit() before it starts more work, and caches give way
// through the peak handler. The budget outlives its charges.
class MemoryBudget {
 public:
  class Charge {
   public:
    Charge() = default;  // Charges no budget.
    explicit Charge(MemoryBudget* budget, size_t byte_count = 0) : budget_(budget) {
      set_size(byte_count);
    }
    Charge(Charge&& other) noexcept
        : budget_(other.budget_), byte_count_(std::exchange(other.byte_count_, 0)) {}
    Charge& operator=(Charge&&) = delete;
    ~Charge() { set_size(0); }

    size_t get_size() const { return byte_count_; }
    void set_size(size_t byte_count) {
      const size_t old_bytes = std::exchange(byte_count_, byte_count);
      if (budget_ != nullptr) budget_->record_resize(old_bytes, byte_count);
    }

   private:
    MemoryBudget* budget_ = nullptr;
    size_t byte_count_ = 0;
  };

  MemoryBudget(Runtime& runtime, size_t capacity_bytes)
      : runtime_(runtime), capacity_bytes_(capacity_bytes) {}

  // Whether a queue that holds `held_bytes` of its `queue_bytes` may take `byte_count` more. An
  // empty queue always may, so queues that depend on each other cannot deadlock. So may one that
  // stays within a quarter of its size, since its only holder can be a slow peer.
  bool can_admit(size_t byte_count, size_t held_bytes, size_t queue_bytes) const {
    return held_bytes == 0 || held_bytes + byte_count <= queue_bytes / 4 ||
           used_bytes_ + byte_count <= capacity_bytes_;
  }
  size_t get_capacity_bytes() const { return capacity_bytes_; }
  // `on_peak` runs from the event loop with the highest use of the last 20 to 40 s, if that has
  // changed and exceeds `min_bytes`, or no longer does. Allocators keep freed memory for so long.
  void set_peak_handler(size_t min_bytes, Callback<size_t> on_peak);

 private:
  void record_resize(size_t old_bytes, size_t new_bytes) {
    used_bytes_ += new_bytes - old_bytes;
    if (used_bytes_ > period_peak_bytes_) raise_peak();
  }
  void raise_peak();
  void end_period();

  Runtime& runtime_;
  const size_t capacity_bytes_;
  size_t used_bytes_ = 0;
  size_t min_peak_bytes_ = SIZE_MAX;
  size_t period_peak_bytes_ = SIZE_MAX;  // At least `min_peak_bytes_`.
  size_t reported_peak_bytes_ = 0;
  Callback<size_t> on_peak_;
  std::unique_ptr<Timer> report_timer_;
  std::unique_ptr<Timer> period_timer_;
};

}  // namespace epochstore
