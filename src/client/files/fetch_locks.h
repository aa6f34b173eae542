#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "common/file.h"
#include "epochstore/client.h"
#include "runtime/runtime.h"

namespace epochstore::files {

// Locks by which the processes of one user and host agree on who fetches a file into a directory.
// They end with this object or its process. They only save transfers, so if the host cannot provide
// them, every attempt succeeds, and the locks of a paused process are given up.
class FetchLocks {
 public:
  // Only processes with the same `owner_generation` share locks.
  FetchLocks(int directory_descriptor, uint64_t owner_generation);

  bool try_lock(std::string_view path) const;
  void unlock(std::string_view path) const;
  // Shows the waiting processes that this one runs, until the result is destroyed.
  std::shared_ptr<void> start_heartbeats(const Client::State& client) const;
  // Sleeps briefly. After some seconds without any holder's heartbeat, it changes to another set of
  // locks, as the other waiting processes do. The caller must hold no lock of a file.
  void wait_for_holders();

 private:
  bool set_lock(std::string_view path, int16_t type) const;

  std::shared_ptr<const ScopedDescriptor> file_ = std::make_shared<ScopedDescriptor>();
  uint64_t lock_seed_ = 0;
  off_t heartbeat_offset_ = 0;
  uint64_t last_heartbeat_ = 0;
  std::optional<Time> silence_start_;
};

}  // namespace epochstore::files
