#pragma once

#include <memory>
#include <optional>

#include "epochstore/client.h"

namespace epochstore::client {

// The result of a takeover. All ranks agree on it, apart from the pin.
struct Restart {
  EpochNumber epoch = 0;
  EpochNumber next_epoch = 0;
  uint64_t owner_generation = 0;
  std::optional<Snapshot> pin;  // Of `epoch`; only on rank 0.
};

// Collective. Takes the container over, and chooses the epoch to restart from.
//
// After an accepted loss, that is the newest candidate of which every object can be read. If it is
// not the highest committed epoch, a copy of it is committed first. A checkpoint replaces only what
// it writes, so it would otherwise keep the arrays and keys of the epochs that the job abandons.
Result<Restart> start_run(const std::shared_ptr<Container::State>& container,
                          const TakeoverOptions& options, const Communicator& communicator);

}  // namespace epochstore::client
