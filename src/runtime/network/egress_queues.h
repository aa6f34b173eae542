#pragma once

#include <cstdint>

namespace epochstore {

// Returns the bytes that wait in the queueing disciplines of this network namespace for their link,
// or 0 if the kernel does not tell. `fq` is left out, since it also holds the packets of a paced
// connection on an idle link.
uint64_t count_egress_queue_bytes();

}  // namespace epochstore
