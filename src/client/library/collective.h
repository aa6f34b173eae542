#pragma once

#include <span>

#include "epochstore/checkpointer.h"

namespace epochstore::client {

Status validate_communicator(const Communicator& communicator);

// Collective. Returns the `status` of the lowest rank among those with the highest `priority`, and
// replaces each of `values` by its maximum over all ranks. kInterrupted has the highest priority.
Status reduce_status(const Communicator& communicator, const Status& status, uint8_t priority,
                     std::span<int64_t> values = {});

// As above, and an error has priority over success.
inline Status share_error(const Communicator& communicator, const Status& status,
                          std::span<int64_t> values = {}) {
  return reduce_status(communicator, status, status.is_ok() ? 0 : 1, values);
}

}  // namespace epochstore::client
