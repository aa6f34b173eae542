#pragma once

#include <span>

#include "epochstore/checkpointer.h"

namespace epochstore::client {

Status validate_communicator(const Communicator& communicator);

// A reduced status has, from the highest bits: the priority, size - rank, and the error code.
inline constexpr int kPriorityShift = 40;

// Whether these arguments of reduce_max() report an interrupt of this rank. The library then needs
// no result, since it knows that the call fails on all ranks.
inline bool is_interrupt_reduction(std::span<const int64_t> values) {
  return !values.empty() && values.back() >> kPriorityShift == UINT8_MAX;
}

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
