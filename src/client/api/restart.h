#pragma once

#include <memory>
#include <optional>
#include <span>

#include "epochstore/client.h"

namespace epochstore::client {

// For a takeover whose caller does not read its snapshot, so that a kill leaks no pin.
inline constexpr std::chrono::seconds kUnusedPinTimeToLive(1);

// The result of a takeover. All ranks agree on it, apart from the pin.
struct Restart {
  EpochNumber epoch = 0;
  EpochNumber next_epoch = 0;
  uint64_t owner_generation = 0;
  std::optional<Snapshot> pin;  // Of `epoch`; only on rank 0.
};

// Collective. Takes the container over, and restarts from its highest committed epoch.
//
// If an operator has chosen a restart epoch, a copy of that one is committed first. The job cannot
// just read the chosen epoch: a checkpoint replaces only what it writes, so the next one would keep
// the arrays and keys of the abandoned epochs. See wire::TakeOverRequest for `calling_openers`.
Result<Restart> start_run(const std::shared_ptr<Container::State>& container,
                          const TakeoverOptions& options, const Communicator& communicator,
                          std::span<const uint64_t> calling_openers = {});

}  // namespace epochstore::client
