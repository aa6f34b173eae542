#pragma once

#include <chrono>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "client/write/host_budget.h"
#include "common/file.h"
#include "config/config.h"

namespace epochstore::agent {

// What the agent's threads share. The public fields are set before the threads start.
class HostState {
 public:
  Config config;
  std::chrono::milliseconds unreachable_timeout{};
  std::string token;
  uint32_t thread_count = 1;
  ScopedDescriptor counter_descriptor;
  Buffer counter_mapping;

  client::HostBudgetCounters& get_counters() const {
    return *reinterpret_cast<client::HostBudgetCounters*>(counter_mapping.data());
  }

  // Returns an unused slot of the counters, if there is one.
  std::optional<uint32_t> allocate_slot() {
    const std::scoped_lock lock(mutex_);
    if (free_slots_.empty()) {
      if (slot_count_ == client::HostBudgetCounters::kSlotCount) return std::nullopt;
      return slot_count_++;
    }
    const uint32_t slot = free_slots_.back();
    free_slots_.pop_back();
    return slot;
  }

  void free_slot(uint32_t slot) {
    get_counters().set_used_bytes(slot, 0);
    const std::scoped_lock lock(mutex_);
    free_slots_.push_back(slot);
  }

 private:
  std::mutex mutex_;
  uint32_t slot_count_ = 0;
  std::vector<uint32_t> free_slots_;
};

}  // namespace epochstore::agent
